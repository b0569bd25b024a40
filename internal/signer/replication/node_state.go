package replication

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// A block is recent for recentIntervalCount block intervals plus recentBlockMargin, which is a node's halt timeout.
	recentIntervalCount = 3
	recentBlockMargin   = time.Second
	// minAdvanceCount exceeds the advances of a node that only decides the last blocks of a halted chain.
	minAdvanceCount = 3
)

// requestProgress counts how often a node's requests have advanced to the next height.
type requestProgress struct {
	height       int64
	advanceCount int
	history      requestHistory
}

func (p *requestProgress) observeRequest(height int64) {
	if p.height > 0 && height == p.height+1 {
		p.advanceCount++
	}
	p.height = max(p.height, height)
}

// hasRecentBlock also holds at a chain's first height, which has no block to date.
func (s *chainState) hasRecentBlock(wallTime time.Time) bool {
	if s.highest == nil {
		return false
	}
	maxAge := recentIntervalCount*s.highest.Params().BlockInterval() + recentBlockMargin
	return s.highest.Commit() == nil || wallTime.Sub(s.highest.Commit().Block.Timestamp()) <= maxAge
}

// getNodeState returns the state of the most advanced Haltsafe node. A silent one may be sending its requests to
// another replica, so only one that reports a halt at an old height is known to be behind.
//
// A node that has started, or fetched a block, in a halt reports none until its halt timeout. So a node is current only
// if it reports a halt at the key's height, its requests have advanced, or the last block is recent.
func (k *keyState) getNodeState(wallTime time.Time) protocol.NodeState {
	minHeight := max(k.getHeight(), k.chain.GetProvenHeight()) - protocol.MaxNodeLag
	var hasLaggingNode, hasUnknownNode bool
	for _, node := range k.nodes {
		isNearHeight := node.height >= max(minHeight, 1)
		showsHalt := node.reportsHalt() && node.height >= k.getHeight()
		switch {
		case !node.isNode:
		case isNearHeight && (showsHalt || node.progress.advanceCount >= minAdvanceCount || k.chain.hasRecentBlock(wallTime)):
			return protocol.NodeCurrent
		case !isNearHeight && node.report != nil && node.report.Halted:
			hasLaggingNode = true
		default:
			hasUnknownNode = true
		}
	}
	if hasLaggingNode && !hasUnknownNode {
		return protocol.NodeBehind
	}
	return protocol.NodeUnknown
}
