package catchup

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/store"
)

// maxProbedRanges bounds the ranges of unconfirmed events that the node asks for in one repairInterval.
const maxProbedRanges = 4

// confirmStoredEvents compares the unconfirmed events in the store with those of peers, until ctx ends.
func (s *Syncer) confirmStoredEvents(ctx context.Context) error {
	for sleep(ctx, repairInterval) == nil {
		ranges := s.config.Store.ListUnconfirmedEvents()
		if len(ranges) > 0 {
			s.client.refreshPeers(ctx)
		}
		for _, index := range rand.Perm(len(ranges))[:min(len(ranges), maxProbedRanges)] {
			// Pruning peers hold the highest blocks. The random height keeps one that stays unconfirmed from hiding the others.
			firstHeight, lastHeight := ranges[index].FirstHeight, ranges[index].LastHeight
			for _, height := range []int64{lastHeight, firstHeight + rand.Int64N(lastHeight-firstHeight+1)} {
				if err := s.confirmRange(ctx, firstHeight, height); isFatal(err) {
					return err
				} else if err != nil {
					s.config.Logger.Debug("cannot confirm events yet", "last_height", height, "error", err)
				}
			}
		}
	}
	return ctx.Err()
}

// confirmRange works downward from lastHeight, and stops at the first height that it cannot or need not confirm.
func (s *Syncer) confirmRange(ctx context.Context, firstHeight, lastHeight int64) (err error) {
	batch := s.config.Store.NewEventBatch()
	for height := lastHeight; height >= firstHeight && err == nil; height-- {
		var results *abci.ResponseFinalizeBlock
		if results, err = s.confirmHeight(ctx, height); results == nil {
			break
		}
		if err = batch.AddResults(height, results); err == nil && s.hasKey() {
			err = sleep(ctx, time.Duration(results.Size())*time.Second/repairBytesPerSecond)
		}
	}
	return cmp.Or(batch.Flush(), err)
}

// confirmHeight returns the stored results of height with confirmed events, or nil if the store already has those.
func (s *Syncer) confirmHeight(ctx context.Context, height int64) (*abci.ResponseFinalizeBlock, error) {
	results, status, err := s.config.Store.LoadResultsWithStatus(height)
	if err != nil || !status.IsUnconfirmed {
		return nil, err
	}
	block, _, err := s.config.Store.LoadBlock(height)
	if err != nil {
		return nil, err
	}
	stored := resultsReport{results: results, lacksEvents: len(status.Source) == 0}
	copy(stored.peer[:], status.Source)
	status, err = s.confirmEvents(ctx, block, stored)
	if err != nil && !stored.lacksEvents {
		// The source may have corrected its events since.
		status, err = s.confirmEvents(ctx, block, resultsReport{results: results, lacksEvents: true})
	}
	if err != nil || status.IsUnconfirmed {
		return nil, cmp.Or(err, store.ErrUnconfirmedEvents)
	}
	return results, nil
}

func (s *Syncer) getEventProblem() string {
	ranges := s.config.Store.ListUnconfirmedEvents()
	if len(ranges) == 0 {
		return ""
	}
	return fmt.Sprintf("blocks %d to %d: %v", ranges[0].FirstHeight, ranges[0].LastHeight, ranges[0].Cause)
}
