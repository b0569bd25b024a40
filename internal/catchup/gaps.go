package catchup

import (
	"context"
	"time"

	"github.com/haltsafe/haltsafe/internal/store"
)

// gapSearchTimeout bounds what false ranges can add to the start of an empty application.
const gapSearchTimeout = 5 * time.Second

// findProvenGap returns a height from firstHeight on that the chain has passed and whose block no peer supplies, or
// zero.
func (s *Syncer) findProvenGap(ctx context.Context, firstHeight int64) int64 {
	ctx, cancel := context.WithTimeout(ctx, gapSearchTimeout)
	defer cancel()
	needed := store.Damage{FirstHeight: firstHeight, LastHeight: s.config.HaltHeight}
	for _, answer := range s.client.pollPeers(ctx, isAbove(firstHeight), newRangeRequest(needed), isAnyReply) {
		heldFirstHeight, heldLastHeight, _ := getHeldRange(answer, needed)
		gapHeight := s.findMissingBlock(ctx, needed.FirstHeight, min(heldFirstHeight-1, needed.LastHeight))
		if gapHeight == 0 {
			needed.FirstHeight = heldFirstHeight
		} else if answer.Height > gapHeight {
			if _, err := s.obtainCheckpoint(ctx, isPeer(answer.peer), max(gapHeight, heldLastHeight-1)); err == nil {
				return gapHeight
			}
		}
	}
	return 0
}

// findMissingBlock returns the highest height from firstHeight to lastHeight that no peer holds, or zero.
func (s *Syncer) findMissingBlock(ctx context.Context, firstHeight, lastHeight int64) int64 {
	for height := lastHeight; height >= firstHeight && ctx.Err() == nil; height-- {
		needed := store.Damage{FirstHeight: firstHeight, LastHeight: height}
		holders := s.client.pollPeers(ctx, hasBlock(height), newRangeRequest(needed), func(answer *reply) bool {
			_, heldLastHeight, isUsable := getHeldRange(answer, needed)
			return isUsable && heldLastHeight == height
		})
		// A poll asks only some peers.
		if len(holders) == 0 && !s.canFetchBlock(ctx, height) {
			return height
		}
		for _, answer := range holders {
			heldFirstHeight, _, _ := getHeldRange(answer, needed)
			height = min(height, heldFirstHeight)
		}
	}
	return 0
}
