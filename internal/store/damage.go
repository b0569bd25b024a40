package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// ErrDamaged means that a retained height cannot be read until it is repaired. It does not match ErrNotFound.
var ErrDamaged = errors.New("block store is damaged")

// Damage is a range of retained heights that cannot be read. As an error it matches ErrDamaged.
type Damage struct {
	FirstHeight, LastHeight int64
	Cause                   error
}

func (d Damage) Error() string {
	return fmt.Sprintf("%v: blocks %d to %d are missing or unreadable: %v", ErrDamaged, d.FirstHeight, d.LastHeight,
		d.Cause)
}

func (d Damage) Unwrap() error { return ErrDamaged }

// isDamage distinguishes lost bytes from a passing failure, such as a lack of descriptors.
func isDamage(err error) bool {
	return errors.Is(err, errInvalidRecord) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

// subtractHeights returns ranges without the heights from firstHeight to lastHeight.
func subtractHeights(ranges []Damage, firstHeight, lastHeight int64) (remainder []Damage) {
	for _, item := range ranges {
		if item.FirstHeight < firstHeight {
			remainder = append(remainder, Damage{item.FirstHeight, min(item.LastHeight, firstHeight-1), item.Cause})
		}
		if item.LastHeight > lastHeight {
			remainder = append(remainder, Damage{max(item.FirstHeight, lastHeight+1), item.LastHeight, item.Cause})
		}
	}
	return remainder
}

// ListDamage returns the damage found so far, in ascending order. It is found at Open, by reads and by CheckHeight.
func (s *Store) ListDamage() []Damage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return subtractHeights(s.damage, 0, s.base-1)
}

// FindIntactRange returns the highest run of heights without known damage at or below maxHeight. If there is none,
// lastHeight is below firstHeight.
func (s *Store) FindIntactRange(maxHeight int64) (firstHeight, lastHeight int64) {
	lastHeight = min(maxHeight, s.Height())
	for _, damage := range slices.Backward(s.ListDamage()) {
		if damage.LastHeight < lastHeight {
			return damage.LastHeight + 1, lastHeight
		}
		lastHeight = min(lastHeight, damage.FirstHeight-1)
	}
	return s.Base(), lastHeight
}

func (s *Store) recordDamage(source *segment, found Damage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damage = s.addHeights(s.damage, source, found)
}

// addHeights returns known with the heights of found that no repair newer than source, which may be nil, has replaced.
// It requires mutex.
func (s *Store) addHeights(known []Damage, source *segment, found Damage) (merged []Damage) {
	found.LastHeight = min(found.LastHeight, s.head.getHeight())
	if found.FirstHeight > found.LastHeight {
		return known
	}
	ranges := []Damage{found}
	for _, item := range s.repairs[slices.Index(s.repairs, source)+1:] {
		ranges = subtractHeights(ranges, item.firstHeight, item.lastHeight.Load())
	}
	ranges = subtractHeights(append(known, ranges...), 0, s.base-1)
	slices.SortStableFunc(ranges, func(a, b Damage) int { return cmp.Compare(a.FirstHeight, b.FirstHeight) })
	for _, item := range ranges {
		if last := len(merged) - 1; last >= 0 && item.FirstHeight <= merged[last].LastHeight+1 {
			merged[last].LastHeight = max(merged[last].LastHeight, item.LastHeight)
		} else {
			merged = append(merged, item)
		}
	}
	return merged
}

// handleReadError records damage of height in source, unless it was pruned during the read.
func (s *Store) handleReadError(source *segment, height int64, err error) error {
	if !isDamage(err) {
		return err
	}
	found := Damage{FirstHeight: height, LastHeight: height, Cause: err}
	s.recordDamage(source, found)
	return cmp.Or[error](s.checkRetained(height), found)
}

// CheckHeight reads every record of height, and returns about how many bytes they have.
func (s *Store) CheckHeight(height int64) (int, error) {
	commit, err := s.readCommitRecord(height)
	if err != nil {
		return 0, err
	}
	encoded, _, err := s.readEncodedBlock(commit)
	if err == nil && commit.source.firstHeight == height {
		_, err = s.readSegmentRecord(commit.source, 0)
		err = s.handleReadError(commit.source, height, err)
	}
	return commit.SizeVT() + len(encoded), err
}

// Repair durably stores consecutive, verified entries of committed heights, which follow the state
// before. They go to a file of their own, so the damaged segment stays as it is.
func (s *Store) Repair(before *chain.State, entries []Entry) error {
	firstHeight, lastHeight := before.Height+1, before.Height+int64(len(entries))
	return s.runWrite(fmt.Sprintf("repair blocks %d to %d", firstHeight, lastHeight), func() error {
		sequence := uint64(1)
		if len(s.repairs) > 0 {
			sequence += s.repairs[len(s.repairs)-1].sequence
		}
		item := newRepairSegment(sequence, firstHeight, lastHeight)
		content := Checkpoint{State: before}.encodeRecord(segmentFormatVersion, 0, nil)
		var blockBytes int
		for _, entry := range entries {
			blockBytes += len(entry.Encoded)
		}
		content = slices.Grow(content, blockBytes+blockBytes/8) // The commit records are usually much smaller.
		for _, entry := range entries {
			reference := blockReference{height: entry.State.Height, id: entry.State.LastBlockID,
				offset: int64(len(content))}
			commit, err := newCommitRecord(entry, reference)
			if err != nil {
				return err
			}
			block := &storepb.Record{Block: reference.toProto()}
			content = append(content, encodeRecord(segmentFormatVersion, block, entry.Encoded)...)
			content = append(content, encodeRecord(segmentFormatVersion, &storepb.Record{Commit: commit}, nil)...)
		}
		if err := s.directory.removeFile(item.indexName); err != nil {
			return err
		}
		if err := s.directory.writeFileDurably(item.name, content); err != nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.repairs = append(s.repairs, item)
		s.damage = subtractHeights(s.damage, firstHeight, lastHeight)
		s.unconfirmedEvents = subtractHeights(s.unconfirmedEvents, firstHeight, lastHeight)
		for _, entry := range entries {
			if entry.EventStatus.IsUnconfirmed {
				s.recordUnconfirmedEvents(item, entry.State.Height)
			}
		}
		return nil
	})
}
