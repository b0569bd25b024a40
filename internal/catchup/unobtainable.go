package catchup

import (
	"context"
	"slices"

	"github.com/haltsafe/haltsafe/internal/store"
)

// Each poll asks only some peers, so blocks are unobtainable after unobtainablePollCount consecutive ones.
const unobtainablePollCount = 3

// GetUnobtainableHeight returns a height up to which no peer supplies any block that the store lacks, or zero.
func (s *Syncer) GetUnobtainableHeight() int64 { return s.unobtainableHeight.Load() }

// updateUnobtainableHeight follows each attempt to repair ranges.
func (s *Syncer) updateUnobtainableHeight(ctx context.Context, ranges []store.Damage, hasProgressed bool) {
	mayBeObtainable := func(damage store.Damage) bool {
		isPast := func(answer *reply) bool { return answer.Height > damage.LastHeight }
		replies := s.client.pollPeers(ctx, isAbove(damage.LastHeight), newRangeRequest(damage), isPast)
		return len(replies) == 0 || slices.ContainsFunc(replies, func(answer *reply) bool {
			_, _, isUsable := getHeldRange(answer, damage)
			return isUsable
		})
	}
	if hasProgressed || len(ranges) == 0 || slices.ContainsFunc(ranges, mayBeObtainable) {
		s.emptyPollCount = 0
		s.unobtainableHeight.Store(0)
	} else if s.emptyPollCount++; s.emptyPollCount >= unobtainablePollCount {
		s.unobtainableHeight.Store(ranges[len(ranges)-1].LastHeight)
	}
}
