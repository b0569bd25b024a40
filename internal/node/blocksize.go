package node

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// minBlockSizeDivisor gives the share of Params.MaxBlockBytes that a proposer may always fill.
	minBlockSizeDivisor = 3
	// blockTimeShare of the interval leaves time to make up for delays.
	blockTimeShare = 0.95
	// One block changes the limit by a factor between maxLimitDecrease and maxLimitIncrease.
	maxLimitDecrease = 0.85
	maxLimitIncrease = 1.5
	// A chain that keeps up may take backlogHeadroom times its load at once. The following blocks make up the time.
	backlogHeadroom = 2
	// A height of haltIntervals block intervals resets the limit.
	haltIntervals = 5
)

// blockMeasurement describes an executed block. It is zero for one that came from catch-up.
type blockMeasurement struct {
	size int
	// blockDuration runs from when the block was due, and heightDuration from the start of the height, until now.
	blockDuration, heightDuration time.Duration
}

// computeBlockSizeLimit returns the transaction bytes that this node proposes at most after the block last. It
// estimates the size that takes one block interval; without it, a backlog gives a slow block, which gives a larger
// backlog. A fast block never lowers the estimate, so the block after a small one can clear the backlog. The floor
// serves a chain whose latency alone exceeds the interval (journal/block-size.md). The limit is no rule of validity.
func computeBlockSizeLimit(params chain.Params, previousLimit int64, last blockMeasurement) int64 {
	interval, limit := float64(params.BlockInterval()), float64(previousLimit)
	floor := float64(params.MaxBlockBytes / minBlockSizeDivisor)
	speed := blockTimeShare * interval / float64(max(last.blockDuration, 1))
	switch scaledSize := speed * float64(last.size); {
	case float64(last.heightDuration) > haltIntervals*interval:
		return int64(floor)
	case speed >= 1 && float64(last.size) < limit:
		limit = max(limit, backlogHeadroom*float64(last.size))
	case speed >= 1:
		limit = max(limit, min(scaledSize, maxLimitIncrease*max(limit, float64(last.size))))
	default:
		limit = max(scaledSize, maxLimitDecrease*limit)
	}
	return min(int64(max(limit, floor)), params.MaxBlockBytes)
}

// computeReapLimit returns the transaction bytes that PrepareProposal gets after the block last. An external
// application may omit the oldest ones, which would keep every block small and sizeLimit at its floor. So after a small
// block that ended no halt, it chooses among a whole block, as in CometBFT.
func computeReapLimit(params chain.Params, sizeLimit int64, last blockMeasurement, isExternal bool) int64 {
	isSmall := last.size > 0 && int64(last.size) < params.MaxBlockBytes/minBlockSizeDivisor/backlogHeadroom
	if isExternal && isSmall && last.heightDuration <= haltIntervals*params.BlockInterval() {
		return params.MaxBlockBytes
	}
	return sizeLimit
}

// measureBlock describes a block that has just been executed. It requires the mutex.
func (n *node) measureBlock(id chain.BlockID) blockMeasurement {
	held, now := n.height.blocks[id], platform.ReadBootClock()
	if held == nil {
		return blockMeasurement{}
	}
	return blockMeasurement{
		size: len(held.encoded), blockDuration: now - n.driver.GetConsensusStatus().DueAt,
		heightDuration: now - n.height.startTime,
	}
}

// truncateAfterTimeouts halves transactions, down to one, for each timed-out round but the first, which an absent
// proposer explains. An external application may need any time per transaction, so no limit on bytes is low enough.
func truncateAfterTimeouts(transactions [][]byte, timedOutRoundCount int) [][]byte {
	count := max(1, len(transactions)>>max(0, timedOutRoundCount-1))
	return transactions[:min(count, len(transactions))]
}
