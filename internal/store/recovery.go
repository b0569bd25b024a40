package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// recoverLog rebuilds the head and the pending blocks from the last segment that starts with a valid
// record. The log ends at that segment's first invalid record.
func (s *Store) recoverLog() error {
	if err := s.listFiles(); err != nil {
		return err
	}
	if _, err := s.LoadLinkThrough(math.MaxInt64 - 1); err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if len(s.segments) == 0 {
		return nil
	}
	// Only a segment that has a successor has an index.
	if _, err := s.directory.fs.Stat(s.directory.getPath(s.getActiveSegment().indexName)); err == nil {
		s.truncation = fmt.Errorf("the segment after %s is missing", s.directory.getPath(s.getActiveSegment().name))
	}
	for _, item := range slices.Backward(s.segments) {
		if err := s.recoverSegment(item); err != nil {
			return err
		}
		if s.head.State != nil {
			return s.head.State.Rules.Validate()
		}
	}
	return nil
}

// ResumeLog directs appends to a segment without later records, so that no old byte can ever follow a new one.
func (s *Store) ResumeLog() error {
	return s.runWrite("resume the log in "+s.directory.path, func() error {
		if err := s.saveTruncation(); err != nil {
			return err
		}
		switch {
		case s.head.State == nil:
			return nil
		case s.hasUnusedSegment:
			s.getActiveSegment().index = &segmentIndex{}
			// A killed process may have left its name visible but not durable.
			return errors.Join(durable.SyncDirectory(s.directory.fs, s.directory.path), s.detectMissingSegments())
		}
		return errors.Join(s.rotateSegment(), s.detectMissingSegments())
	})
}

func (s *Store) listFiles() error {
	names, err := s.directory.fs.List(s.directory.path)
	// Numbers are padded, so names sort by sequence.
	slices.Sort(names)
	for _, name := range names {
		switch item := parseSegmentName(name); {
		case item == nil:
			if height, isLink := parseLinkName(name); isLink {
				s.linkHeights = append(s.linkHeights, height)
			}
		case item.isRepair:
			s.repairs = append(s.repairs, item)
		default:
			s.segments = appendSegment(s.segments, item)
		}
	}
	return err
}

func (s *Store) recoverSegment(source *segment) error {
	var content []byte
	path := s.directory.getPath(source.name)
	err := durable.ReadFile(s.directory.fs, path, func(file *io.SectionReader) error {
		content = make([]byte, file.Size())
		_, err := io.ReadFull(file, content)
		return err
	})
	if err != nil {
		return err
	}
	var base, syncedSize, lastOffset int64
	file := io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	validSize, err := scanRecords(file, func(offset int64, item record) error {
		base, lastOffset = max(base, item.GetBase()), offset
		syncedSize = max(syncedSize, min(item.GetSyncedSize(), offset))
		return s.replayRecord(source, offset, item)
	})
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if validSize < max(1, file.Size()) {
		s.truncation = errors.Join(s.truncation,
			fmt.Errorf("%s has %d bytes, and no valid record at offset %d", path, file.Size(), validSize))
	}
	if s.head.State == nil {
		return nil
	}
	s.hasUnusedSegment = lastOffset == 0 && base > 0 && s.truncation == nil
	s.fileSize, s.syncedSize = validSize, validSize
	if base == 0 {
		base = s.inferBase()
	}
	s.base = min(base, s.head.getHeight()+1)
	return s.rewriteTail(source, syncedSize, content[syncedSize:validSize])
}

// rewriteTail makes bytes durable that an earlier process wrote. A sync alone would not: after a failed
// one, the kernel keeps the pages readable but marks them clean.
func (s *Store) rewriteTail(item *segment, offset int64, tail []byte) error {
	if err := s.openFile(item); err != nil {
		return err
	}
	if _, err := s.file.WriteAt(tail, offset); err != nil {
		return err
	}
	return s.file.SyncData()
}

func (s *Store) replayRecord(source *segment, offset int64, item record) error {
	var err error
	switch {
	case offset == 0:
		s.head, err = checkpointFromProto(item.GetCheckpoint())
		for _, wire := range item.GetCheckpoint().GetPendingBlocks() {
			err = errors.Join(err, s.replayPendingBlock(wire))
		}
	case item.GetBlock() != nil:
		item.Block.Segment = source.sequence
		item.Block.Offset = offset
		err = s.replayPendingBlock(item.GetBlock())
	case item.GetCommit() != nil:
		s.head.State, err = advanceState(s.head.State, item.GetCommit())
		if err != nil {
			return err
		}
		s.head.Commit, err = chain.VoteGroupFromProto(item.GetCommit().GetCommit())
		s.dropPendingBlocks()
	}
	return err
}

func (s *Store) replayPendingBlock(wire *storepb.BlockReference) error {
	reference, err := blockReferenceFromProto(wire)
	s.addPendingBlock(reference)
	return err
}

// inferBase serves format version 1, which records no base. A block that was pending when the oldest
// segment began lay in an earlier one.
func (s *Store) inferBase() int64 {
	base := s.segments[0].firstHeight
	first, _ := s.readSegmentRecord(s.segments[0], 0) // A read of that height reports the error.
	for _, reference := range first.GetCheckpoint().GetPendingBlocks() {
		base = max(base, reference.GetHeight()+1)
	}
	return base
}

// detectMissingSegments records the damage that the file names reveal.
func (s *Store) detectMissingSegments() error {
	s.recordDamage(nil, Damage{
		FirstHeight: s.base, LastHeight: min(s.segments[0].firstHeight-1, s.segments[0].lastHeight.Load()),
		Cause: fmt.Errorf("the segment before %s is missing", s.directory.getPath(s.segments[0].name)),
	})
	for index, item := range s.segments[:len(s.segments)-1] {
		if item.sequence+1 != s.segments[index+1].sequence && item.lastHeight.Load() >= s.base {
			if _, err := s.loadIndex(item, nil); err != nil {
				return err
			}
		}
	}
	return nil
}
