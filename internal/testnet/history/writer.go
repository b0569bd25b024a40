package history

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
)

// Extension ends the name of each history file.
const Extension = ".jsonl"

// Writer appends records to one file. It is safe for concurrent use, and a nil Writer discards everything.
type Writer struct {
	mutex sync.Mutex
	file  *os.File
}

// NewWriter creates a new file for the named process in directory. Each run of a process has its
// own file, so that a line which a kill left incomplete can only be the last one.
func NewWriter(directory, processName string) (*Writer, error) {
	file, err := os.CreateTemp(directory, processName+".*"+Extension)
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	return &Writer{file: file}, nil
}

// Append hands records to the kernel in one write, after which they survive a kill of the process.
func (w *Writer) Append(records ...Record) error {
	if w == nil {
		return nil
	}
	var lines []byte
	for _, record := range records {
		var err error
		if lines, err = appendLine(lines, record); err != nil {
			return err
		}
	}
	return w.write(lines)
}

func appendLine(lines []byte, record Record) ([]byte, error) {
	object, err := json.Marshal(record)
	if err != nil {
		return nil, fmt.Errorf("encode %s record: %w", record.GetType(), err)
	}
	lines = append(append(append(lines, `{"type":"`...), record.GetType()...), `",`...)
	return append(append(lines, object[1:]...), '\n'), nil
}

// AppendObject appends a value that encodes its own "type" field.
func (w *Writer) AppendObject(value any) error {
	if w == nil {
		return nil
	}
	line, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode history record: %w", err)
	}
	return w.write(append(line, '\n'))
}

func (w *Writer) write(lines []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, err := w.file.Write(lines)
	return err
}

// Close closes the file.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	return w.file.Close()
}
