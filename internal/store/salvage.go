package store

import (
	"fmt"
	"io"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

// SalvageResults returns this node's confirmed results of the damaged block id, if their record has survived. It may
// lie after an invalid record, where the log itself ends.
func (s *Store) SalvageResults(height int64, id chain.BlockID) (*abci.ResponseFinalizeBlock, error) {
	if results, lacksEvents, err := s.LoadConfirmedResults(height); err == nil && !lacksEvents {
		return results, nil
	}
	s.mutex.RLock()
	sealed := slices.Clone(s.segments[:len(s.segments)-1])
	s.mutex.RUnlock()
	for _, item := range slices.Backward(sealed) {
		if item.firstHeight > height {
			continue
		}
		offsets, err := s.loadSalvagedOffsets(item)
		if err != nil {
			return nil, err
		}
		if offset, isFound := offsets[height]; isFound {
			found, err := s.readSegmentRecord(item, offset)
			foundID, _ := chain.BlockIDFromProto(found.GetCommit().GetBlock().GetId())
			if err == nil && foundID == id && !found.GetCommit().GetHasUnconfirmedEvents() {
				return resultsFromProto(found.GetCommit().GetResults())
			}
		}
		if len(offsets) > 0 {
			break
		}
	}
	return nil, fmt.Errorf("results of height %d: %w", height, ErrNotFound)
}

// loadSalvagedOffsets steps over an invalid record by its stated size. It never searches for a valid one, which a
// transaction could contain.
func (s *Store) loadSalvagedOffsets(item *segment) (map[int64]int64, error) {
	item.mutex.Lock()
	defer item.mutex.Unlock()
	if item.salvagedOffsets != nil {
		return item.salvagedOffsets, nil
	}
	offsets := map[int64]int64{}
	err := durable.ReadFile(s.directory.fs, s.directory.getPath(item.name), func(file *io.SectionReader) error {
		for offset := int64(0); ; {
			found, err := readRecord(file, segmentFormatVersion, offset)
			if found.size == 0 {
				return err
			}
			if commit := found.GetCommit(); commit != nil {
				offsets[commit.GetBlock().GetHeight()] = offset
			}
			offset += found.size
		}
	})
	if !isDamage(err) {
		return nil, err
	}
	item.salvagedOffsets = offsets
	return offsets, nil
}
