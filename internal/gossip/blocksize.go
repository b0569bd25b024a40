package gossip

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// minSizeWindow crosses any link in one round trip.
	minSizeWindow    = 8 << 10
	sizeWindowGrowth = 8
	// A block may take one part in uplinkShareDivisor of what the uplink carries in a block interval.
	uplinkShareDivisor  = 3
	congestedBlockBytes = 128 << 10
	// A height is slow after slowHeightIntervals block intervals plus slowHeightMargin.
	slowHeightIntervals = 3
	slowHeightMargin    = 3 * time.Second
)

// sizeWindow is slow start for blocks. A halt leaves a backlog, and the links of the quorum that ends it may be too
// slow to carry a full block before the round times out.
type sizeWindow struct {
	limit           int64
	heightStartedAt time.Duration
}

func (w *sizeWindow) isHeightSlow(now, interval time.Duration) bool {
	return now-w.heightStartedAt > slowHeightIntervals*interval+slowHeightMargin
}

// startHeight takes the size of the last block, or zero if that is unknown.
func (w *sizeWindow) startHeight(now, interval time.Duration, lastBlockBytes int) {
	if w.isHeightSlow(now, interval) {
		w.limit = max(minSizeWindow, int64(lastBlockBytes))
	}
	w.limit = min(chain.MaxBlockBytesLimit, sizeWindowGrowth*w.limit)
	w.heightStartedAt = now
}

func (w *sizeWindow) getLimit(now, interval time.Duration) int64 {
	if w.isHeightSlow(now, interval) {
		return minSizeWindow
	}
	return w.limit
}

// GetBlockSizeLimit returns the transaction bytes that a block which this node proposes now can be expected to
// spread in time.
func (g *Gossip) GetBlockSizeLimit() (limit int64) {
	g.runLocked(func() {
		interval := g.params.BlockInterval()
		// Once the data chunks have left, the block can be restored.
		uplinkLimit := max(minSizeWindow, int64(g.host.GetUplinkRate()*interval.Seconds()/uplinkShareDivisor))
		limit = min(g.sizeWindow.getLimit(g.now(), interval), uplinkLimit)
		if g.congestion.isCongested {
			limit = min(limit, congestedBlockBytes)
		}
	})
	return limit
}
