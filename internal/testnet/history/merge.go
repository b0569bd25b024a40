package history

import (
	"bufio"
	"compress/gzip"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	compactTimeUnit      = Time(100 * time.Microsecond)
	compactAppHashDigits = 16
)

// Merge writes the records in paths to one file, compressed if its name ends in .gz.
func Merge(paths []string, outputPath string) error {
	return writeFile(outputPath, func(output io.Writer) error {
		return ReadLines(paths, func(line Line) error {
			_, err := output.Write(append(line.Text, '\n'))
			return err
		})
	})
}

// MergeCompact is Merge for a small file. It keeps each signature's sign bytes but not its value, each commit's power
// but its signers only with keepsSigners, and the start of each application hash. Grouping by type compresses better.
func MergeCompact(paths []string, outputPath string, keepsSigners bool) error {
	groups, handlers := map[string][]byte{}, Handlers{}
	addEditor(handlers, groups, func(record *Signature) {
		clear(record.Signature[:])
		record.Time -= record.Time % compactTimeUnit
	})
	addEditor(handlers, groups, func(record *Commit) {
		record.Time -= record.Time % compactTimeUnit
		if !keepsSigners {
			record.Signers = nil
		}
	})
	addEditor(handlers, groups, func(record *Answer) { record.Time -= record.Time % compactTimeUnit })
	addEditor(handlers, groups, func(record *State) {
		record.AppHash = record.AppHash[:min(len(record.AppHash), compactAppHashDigits)]
	})
	return writeFile(outputPath, func(output io.Writer) error {
		err := ReadLines(paths, func(line Line) error {
			if handle, found := handlers[line.Type]; found {
				return handle(line.Text)
			}
			_, err := output.Write(append(line.Text, '\n'))
			return err
		})
		for _, recordType := range slices.Sorted(maps.Keys(groups)) {
			_, writeErr := output.Write(groups[recordType])
			err = errors.Join(err, writeErr)
		}
		return err
	})
}

func addEditor[R Record](handlers Handlers, groups map[string][]byte, edit func(*R)) {
	AddHandler(handlers, func(record R) (err error) {
		edit(&record)
		groups[record.GetType()], err = appendLine(groups[record.GetType()], record)
		return err
	})
}

func writeFile(path string, write func(io.Writer) error) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var output io.Writer = file
	if strings.HasSuffix(path, gzipExtension) {
		compressor := gzip.NewWriter(file)
		defer func() { err = errors.Join(err, compressor.Close()) }()
		output = compressor
	}
	buffered := bufio.NewWriter(output)
	return errors.Join(write(buffered), buffered.Flush())
}

// TakeInventory counts the records in a host's history directory.
func TakeInventory(host, directory string) (Inventory, error) {
	inventory, handlers := Inventory{Host: host, RecordCounts: map[string]int{}}, Handlers{}
	AddConsumer(handlers, func(record Signature) { inventory.RecordCounts[record.Signer]++ })
	AddConsumer(handlers, func(record Commit) { inventory.RecordCounts[record.Node]++ })
	return inventory, ReadLines([]string{directory}, handlers.Dispatch)
}
