package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// ErrSkipped is the cause of the Damage that SkipTo leaves.
var ErrSkipped = errors.New("the node continued from a later state")

// Reset durably continues the log from checkpoint, the genesis state or that of a snapshot, and prunes
// every block up to it.
func (s *Store) Reset(checkpoint Checkpoint) error {
	return s.continueFrom(checkpoint, checkpoint.getHeight()+1)
}

// SkipTo is Reset without the pruning. The skipped heights count as damaged until they are repaired.
func (s *Store) SkipTo(checkpoint Checkpoint) error { return s.continueFrom(checkpoint, s.Base()) }

func (s *Store) continueFrom(checkpoint Checkpoint, base int64) error {
	height := checkpoint.getHeight()
	return s.runWrite(fmt.Sprintf("continue from height %d", height), func() error {
		skipped := Damage{FirstHeight: s.head.getHeight() + 1, LastHeight: height, Cause: ErrSkipped}
		if err := s.startSegment(2, checkpoint, base, nil); err != nil {
			return err
		}
		s.stateCache.Store(nil)
		s.positionCache.Purge()
		s.recordDamage(nil, skipped)
		if !checkpoint.State.IsGenesis() && base > height {
			if err := s.removeOldestSegments(len(s.segments) - 1); err != nil {
				return err
			}
		}
		return s.directory.removeFile(restoreName)
	})
}

// LowerBase durably retains the heights from base on again. Those that are gone count as damaged until their repair.
func (s *Store) LowerBase(base int64) error {
	return s.runWrite(fmt.Sprintf("lower the base to height %d", base), func() error {
		if err := s.startSegment(1, s.head, min(base, s.base), s.pending); err != nil {
			return err
		}
		return s.detectMissingSegments()
	})
}

// Prune raises Base to retainHeight, but not above Height, and removes the segments that only lower heights need.
func (s *Store) Prune(retainHeight int64) error {
	return s.runWrite(fmt.Sprintf("prune below height %d", retainHeight), func() error {
		s.mutex.Lock()
		s.base = max(s.base, min(retainHeight, s.head.getHeight()))
		s.mutex.Unlock()
		// The first block of a segment may lie in an earlier one, where it was pending.
		obsoleteCount := 0
		for obsoleteCount+1 < len(s.segments) && s.segments[obsoleteCount].lastHeight.Load()+1 < s.base {
			obsoleteCount++
		}
		if obsoleteCount == 0 {
			return nil
		}
		// The durable base is what distinguishes a pruned segment from a lost one.
		if _, err := s.appendRecord(&storepb.Record{Base: s.base}, nil); err != nil {
			return err
		}
		if err := s.syncLog(); err != nil {
			return err
		}
		return s.removeOldestSegments(obsoleteCount)
	})
}

// FindHeightBefore returns the height that lies about size bytes of log before height, or zero if the log is shorter.
func (s *Store) FindHeightBefore(height, size int64) int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, item := range slices.Backward(s.segments) {
		if item.firstHeight > height {
			continue
		}
		if size <= 0 {
			return item.firstHeight
		}
		size -= s.segmentSize
	}
	return 0
}

// removeOldestSegments also removes the repairs of their heights.
func (s *Store) removeOldestSegments(count int) error {
	s.mutex.Lock()
	removed := slices.Clone(s.segments[:count])
	s.segments = slices.Clone(s.segments[count:])
	s.repairs = slices.DeleteFunc(s.repairs, func(item *segment) bool {
		isObsolete := item.lastHeight.Load() < min(s.base, s.segments[0].firstHeight)
		if isObsolete {
			removed = append(removed, item)
		}
		return isObsolete
	})
	s.mutex.Unlock()
	return s.directory.removeSegments(removed)
}

func (s *Store) rotateSegment() error { return s.startSegment(1, s.head, s.base, s.pending) }

// startSegment ends the active segment, and durably starts one that begins with head.
func (s *Store) startSegment(sequenceStep uint64, head Checkpoint, base int64, pending []blockReference) error {
	if err := errors.Join(s.syncLog(), s.closeFile()); err != nil {
		return err
	}
	sealed, sequence := &segment{}, uint64(1)
	if len(s.segments) > 0 {
		sealed = s.getActiveSegment()
		sequence = sealed.sequence + sequenceStep
	}
	next := newSegment(sequence, head.getHeight()+1)
	if err := s.createSegment(next, head.encodeRecord(segmentFormatVersion, base, pending)); err != nil {
		return err
	}
	s.mutex.Lock()
	s.segments = appendSegment(s.segments, next)
	s.head = head
	s.base = base
	s.pending = pending
	s.mutex.Unlock()

	sealed.mutex.Lock()
	defer sealed.mutex.Unlock()
	if sealed.index == nil || sealed.index.bucketOffsets != nil {
		return nil
	}
	var err error
	sealed.index, err = s.writeIndexFile(sealed, sealed.index)
	return err
}

// createSegment makes item durable with its first record, and directs later appends to it.
func (s *Store) createSegment(item *segment, firstRecord []byte) error {
	s.fileSize = int64(len(firstRecord))
	s.syncedSize = s.fileSize
	// A lost segment with the same sequence number may have left its index.
	if err := s.directory.removeFile(item.indexName); err != nil {
		return err
	}
	if err := s.directory.writeFileDurably(item.name, firstRecord); err != nil {
		return err
	}
	item.index = &segmentIndex{}
	return s.openFile(item)
}

func (s *Store) openFile(item *segment) error {
	file, err := s.directory.fs.OpenReadWrite(s.directory.getPath(item.name), vfs.WriteCategoryUnspecified)
	if err == nil {
		s.file = file
	}
	return err
}
