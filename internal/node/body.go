package node

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip"
	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// The transactions that missed a block reach the next proposer within resendTime of its arrival.
	resendTime = 200 * time.Millisecond
	// A proposal that is bodyDelay late sends its body ahead.
	bodyDelay = 20 * time.Millisecond
	// A body below minBodyBytes spreads as fast within its block.
	minBodyBytes = 64 << 10
)

// earlyBody holds the transactions that this node has spread for the block after parent.
type earlyBody struct {
	parent       chain.BlockID
	transactions [][]byte
}

// scheduleBody overlaps the dissemination of the next block with the votes, the execution and the late precommits of
// parent, if these outlast the interval (journal/early-body.md). It requires the mutex.
func (n *node) scheduleBody(parent *candidate) {
	validators, height := n.height.State.NextValidators, n.height.getNumber()+1
	if n.signing.keys[validators.At(validators.ProposerAt(0)).PublicKey] == nil {
		return
	}
	n.executor.PrepareBlock(parent.block) // Only this node's execution delays the next proposal.
	delay := n.driver.GetConsensusStatus().NextDueAt + bodyDelay - platform.ReadBootClock()
	time.AfterFunc(max(delay, resendTime), func() {
		n.runLocked(func() {
			if n.isBodyDue(height, parent.id) {
				sizeLimit := n.height.blockSizeLimit
				n.startTask(func() error {
					n.publishBody(height, parent, sizeLimit)
					return nil
				})
			}
		})
	})
}

func (n *node) isBodyDue(height int64, parent chain.BlockID) bool {
	switch status := n.driver.GetConsensusStatus(); {
	case status.YieldsProposal:
		return false
	case status.Height == height:
		return status.Round == 0 && !n.height.hasBuilt && n.height.State.LastBlockID == parent
	default:
		return status.Proposal == parent
	}
}

func (n *node) publishBody(height int64, parent *candidate, sizeLimit int64) {
	n.bodyMutex.Lock()
	defer n.bodyMutex.Unlock()
	transactions := n.mempool.ReapAfter(parent.block.Transactions, min(sizeLimit, n.gossip.GetBlockSizeLimit()))
	if encoded := chain.EncodeBody(transactions); len(encoded) >= minBodyBytes {
		n.body = earlyBody{parent.id, transactions}
		n.gossip.PublishBody(height, encoded)
	}
}

// takeTransactions returns those of a new block after parent.
func (n *node) takeTransactions(parent chain.BlockID, sizeLimit int64) [][]byte {
	n.bodyMutex.Lock()
	defer n.bodyMutex.Unlock()
	body := n.body
	n.body = earlyBody{}
	if body.transactions != nil && body.parent == parent {
		return body.transactions
	}
	return n.pool.Reap(min(sizeLimit, n.gossip.GetBlockSizeLimit()))
}

// splitCandidate sets the ID and the parts of a block that this node has built.
func (n *node) splitCandidate(built *candidate) {
	header := &built.block.Header
	built.parts = n.gossip.SplitBlock(header.Height, built.encoded)
	built.id = chain.BlockID{
		Hash: built.block.Hash(), PartsHash: built.parts.Hash, PartCount: built.parts.Count, Time: header.Time.UnixNano(),
	}
}

// publishChunks spreads a proposal through the relays. held is its block, or nil.
func (n *node) publishChunks(proposal chain.SignedMessage, held *candidate) {
	switch {
	case held == nil:
		n.gossip.PublishProposal(proposal, nil)
	case held.parts != nil:
		n.gossip.PublishProposal(proposal, held.parts)
		n.pool.ObserveProposal(chain.Address(held.block.Header.ProposerAddress), held.block.Transactions)
		n.scheduleBody(held)
	default:
		n.startTask(func() error {
			n.gossip.PublishProposal(proposal, gossip.SplitBlock(held.encoded))
			return nil
		})
	}
}
