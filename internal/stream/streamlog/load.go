package streamlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
)

// Load returns the records of earlier runs by ascending key, and the size of what is damaged or was being written in a
// crash. Records whose removal was not durable are among them, with a height below that of their block.
func (l *Log) Load() (records []Record, ignoredBytes int, err error) {
	names, err := l.files.fileSystem.List(l.files.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	}
	if err != nil {
		return nil, 0, err
	}
	slices.Sort(names)
	for _, text := range names {
		name, isValid := parseSegmentName(text)
		if !isValid {
			continue
		}
		byteCount, err := l.loadSegment(name)
		if err != nil {
			return nil, 0, fmt.Errorf("read %s: %w", l.files.getPath(name), err)
		}
		ignoredBytes += byteCount
	}
	compareKeys := func(first, second Record) int { return cmp.Compare(first.Key, second.Key) }
	return slices.SortedFunc(maps.Values(l.records), compareKeys), ignoredBytes, l.files.syncDirectory(l.files.directory)
}

// loadSegment syncs the file: after a crash of the process, it may hold unsynced copies of an older segment's records.
func (l *Log) loadSegment(name segmentName) (ignoredBytes int, err error) {
	file, err := l.files.fileSystem.Open(l.files.getPath(name))
	if err != nil {
		return 0, err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	loaded := segment{segmentName: name, size: len(content)}
	// height applies to the first coveredCount keys.
	height, coveredCount := int64(0), 0
	for len(content) > 0 {
		var body []byte
		size := len(content)
		if body, content = CutFrame(content, name.salt); body == nil {
			ignoredBytes += size - len(content)
			continue
		}
		frame, err := decodeChanges(body)
		if err != nil {
			return 0, err
		}
		for _, added := range frame.added {
			l.insertRecord(added)
			loaded.keys = append(loaded.keys, added.Key)
		}
		// A removal may depend on an ignored addition, and a height on an ignored removal.
		if body[0] == kindProgress && ignoredBytes == 0 {
			for _, key := range frame.removedKeys {
				l.deleteRecord(key)
			}
			if frame.height >= height {
				height, coveredCount = frame.height, len(loaded.keys)
			}
		}
	}
	for _, key := range loaded.keys[:coveredCount] {
		if covered, isPresent := l.records[key]; isPresent {
			covered.Height = max(covered.Height, height)
			l.records[key] = covered
		}
	}
	l.files.segments = append(l.files.segments, loaded)
	return ignoredBytes, nil
}
