package node

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// minBlockSizeDivisor gives the share of Params.MaxBlockBytes that a proposer may always fill.
	minBlockSizeDivisor = 3
	// maxBlockGrowth bounds the ratio of a block's size limit to the size of the block before it.
	maxBlockGrowth = 1.25
)

// computeBlockSizeLimit returns the transaction bytes that this node proposes at most, after a block
// of lastSize bytes that took lastDuration from its arrival to the end of its execution. Without the
// limit, a backlog gives a slow block, which gives a larger backlog (journal/block-size.md). It is
// a proposer's choice, and no rule of validity.
func computeBlockSizeLimit(params chain.Params, lastSize int, lastDuration time.Duration) int64 {
	growth := min(maxBlockGrowth, float64(params.BlockInterval())/float64(max(lastDuration, 1)))
	return min(max(int64(float64(lastSize)*growth), params.MaxBlockBytes/minBlockSizeDivisor), params.MaxBlockBytes)
}

// measureBlock returns the size and duration of a block that has just been executed, or zeros if it
// came from catch-up. It requires the mutex.
func (node *node) measureBlock(id chain.BlockID) (size int, duration time.Duration) {
	if held := node.height.blocks[id]; held != nil {
		return len(held.encoded), node.getUptime() - held.arrivalTime
	}
	return 0, 0
}
