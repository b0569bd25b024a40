package replication

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// precommitTimes records when a key's precommits for blocks were accepted. It affects no signing decision.
type precommitTimes struct {
	latest     chain.Position
	latestTime time.Duration
	// intervals are the last ones between consecutive heights, newest first, and interval is their median.
	intervals [5]time.Duration
	interval  time.Duration
}

func isBlockPrecommit(message chain.Message) bool {
	return message.Step == chain.StepPrecommit && !message.Block.IsNil()
}

// observeEntry takes a message that this replica has accepted from a node or a peer.
func (t *precommitTimes) observeEntry(now time.Duration, message chain.Message) {
	if !isBlockPrecommit(message) || message.Compare(t.latest) <= 0 {
		return
	}
	if t.latest.Height > 0 && message.Height == t.latest.Height+1 {
		copy(t.intervals[1:], t.intervals[:])
		t.intervals[0] = now - t.latestTime
		sorted := t.intervals
		slices.Sort(sorted[:])
		firstKnown, _ := slices.BinarySearch(sorted[:], 1)
		t.interval = sorted[(firstKnown+len(sorted)-1)/2]
	}
	t.latest, t.latestTime = message.Position, now
}

// requestHistory records at which heights one node has requested the key's precommit in time: within half a block
// interval of the first node that did. The other half is left for the signature and its way to the next proposer.
type requestHistory struct {
	// firstHeight is that of the node's first request for a precommit, or zero.
	firstHeight int64
	// Bit n of timelyMask is set if the request at timelyHeight-n was in time.
	timelyHeight int64
	timelyMask   uint64
}

func (h *requestHistory) observeRequest(now time.Duration, message chain.Message, times *precommitTimes) {
	if message.Step != chain.StepPrecommit {
		return
	}
	h.firstHeight = cmp.Or(h.firstHeight, message.Height)
	order := message.Compare(times.latest)
	isTimely := order > 0 || order == 0 && now-times.latestTime <= times.interval/2
	if isTimely && isBlockPrecommit(message) && message.Height > h.timelyHeight {
		h.timelyHeight, h.timelyMask = message.Height, h.timelyMask<<(message.Height-h.timelyHeight)|1
	}
}

// summarizeRequests returns nil before the node's first request. The key's latest height counts only once the node has
// requested it in time, because the request may be in transit.
func (h *requestHistory) summarizeRequests(times *precommitTimes) *protocol.Timeliness {
	if h.firstHeight == 0 {
		return nil
	}
	lastHeight := max(h.timelyHeight, times.latest.Height-1)
	heightCount := max(0, min(protocol.TimelinessWindow, lastHeight-h.firstHeight+1))
	mask := h.timelyMask << (lastHeight - h.timelyHeight) & (1<<heightCount - 1)
	return &protocol.Timeliness{
		TimelyCount: bits.TrailingZeros64(^mask), LateCount: int(heightCount) - bits.OnesCount64(mask),
		BlockIntervalMs: times.interval.Milliseconds(),
	}
}
