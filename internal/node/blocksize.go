package node

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// minBlockSizeDivisor gives the share of Params.MaxBlockBytes that a proposer may always fill per block interval.
	minBlockSizeDivisor = 3
	// maxFloorIntervals bounds the block intervals that count toward that floor.
	maxFloorIntervals = 2
	// maxBlockGrowth bounds the ratio of a block's size limit to the size of the block before it.
	maxBlockGrowth = 1.25
)

// blockMeasurement describes an executed block. It is zero for one that came from catch-up.
type blockMeasurement struct {
	size int
	// blockDuration runs from the block's arrival, and heightDuration from the start of its height, to the end of its execution.
	blockDuration, heightDuration time.Duration
}

// computeBlockSizeLimit returns the transaction bytes that this node proposes at most after the block
// last. Without the limit, a backlog gives a slow block, which gives a larger backlog. The floor is a
// rate, so that a slow chain still carries it (journal/block-size.md). Growth toward that rate is bounded
// too, because one long height may be a halt. The limit is a proposer's choice, and no rule of validity.
func computeBlockSizeLimit(params chain.Params, last blockMeasurement) int64 {
	interval := float64(params.BlockInterval())
	scaledSize := float64(last.size) * interval / float64(max(last.blockDuration, 1))
	floor := float64(params.MaxBlockBytes / minBlockSizeDivisor)
	scaledFloor := floor * min(float64(last.heightDuration)/interval, maxFloorIntervals)
	limit := min(max(scaledSize, scaledFloor), maxBlockGrowth*float64(last.size))
	return min(int64(max(limit, floor)), params.MaxBlockBytes)
}

// measureBlock describes a block that has just been executed. It requires the mutex.
func (n *node) measureBlock(id chain.BlockID) blockMeasurement {
	held, now := n.height.blocks[id], platform.ReadBootClock()
	if held == nil {
		return blockMeasurement{}
	}
	return blockMeasurement{size: len(held.encoded), blockDuration: now - held.arrivalTime, heightDuration: now - n.height.startTime}
}
