package history

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const gzipExtension = ".gz"

// Line is one undecoded record.
type Line struct {
	Type string
	Text []byte
}

// ReadLines calls visit for each record in paths. A directory stands for all *.jsonl and *.jsonl.gz files below it.
func ReadLines(paths []string, visit func(Line) error) error {
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() ||
				(path != root && !strings.HasSuffix(strings.TrimSuffix(path, gzipExtension), Extension)) {
				return err
			}
			return readFile(path, visit)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func readFile(path string, visit func(Line) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var input io.Reader = file
	if strings.HasSuffix(path, gzipExtension) {
		if input, err = gzip.NewReader(file); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	if err := readStream(input, visit); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func readStream(input io.Reader, visit func(Line) error) error {
	reader := bufio.NewReader(transform.NewReader(input, unicode.BOMOverride(encoding.Nop.NewDecoder())))
	for number := 1; ; number++ {
		text, err := reader.ReadBytes('\n')
		isLast := errors.Is(err, io.EOF)
		if err != nil && !isLast {
			return err
		}
		text = bytes.TrimSpace(text)
		// A kill can interrupt the last write. What that record describes never left the process.
		if isLast && !json.Valid(text) {
			return nil
		}
		if len(text) == 0 {
			continue
		}
		var header struct {
			Type string `json:"type"`
		}
		if err = json.Unmarshal(text, &header); err == nil {
			err = visit(Line{Type: header.Type, Text: text})
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
}

// Handlers maps record types to the functions that consume them.
type Handlers map[string]func(text []byte) error

// AddHandler makes handlers pass each record of type R to handle.
func AddHandler[R Record](handlers Handlers, handle func(R) error) {
	var zero R
	handlers[zero.GetType()] = func(text []byte) error {
		var record R
		if err := json.Unmarshal(text, &record); err != nil {
			return fmt.Errorf("decode %s record: %w", zero.GetType(), err)
		}
		return handle(record)
	}
}

// AddConsumer is AddHandler for a function that cannot fail.
func AddConsumer[R Record](handlers Handlers, consume func(R)) {
	AddHandler(handlers, func(record R) error {
		consume(record)
		return nil
	})
}

// Dispatch passes line to its handler. It ignores other types, which the format allows.
func (h Handlers) Dispatch(line Line) error {
	if handle, found := h[line.Type]; found {
		return handle(line.Text)
	}
	return nil
}
