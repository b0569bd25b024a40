package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/gossip"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	// maxClockLead is how far a block's time may be ahead of this node's clock and still get its prevote.
	maxClockLead = time.Minute
	// maxCandidates bounds the blocks of one height in memory. Valid ones can be reloaded from the store.
	maxCandidates = 8
	// prepareDelay keeps signature checks from competing with votes that are about to decide, on
	// cores that nodes share, and still overlaps them with a slow network (journal/decision-latency.md).
	prepareDelay = 100 * time.Millisecond
)

// candidate is a complete block of the current height. Its methods on node require the mutex.
type candidate struct {
	id      chain.BlockID
	encoded []byte
	block   *chain.Block
	// parts is set for a block that this node built.
	parts       *gossip.Parts
	arrivalTime time.Duration

	validated, valid, stored bool
}

// startTask runs work outside the mutex. An error ends the node, unless the height has moved on.
func (node *node) startTask(work func() error) {
	node.tasks.Go(func() error {
		if err := work(); !errors.Is(err, execution.ErrStaleHeight) {
			return err
		}
		return nil
	})
}

// runAtHeight is runLocked for the result of a task, which is void once its height has ended.
func (node *node) runAtHeight(height int64, action func()) {
	node.runLocked(func() {
		if node.height.getNumber() == height {
			action()
		}
	})
}

func (node *node) addCandidate(added *candidate) {
	var oldest *candidate
	for _, held := range node.height.blocks {
		// A block that a task still works on stays, so that its events are not lost.
		if held.validated && held.valid == held.stored && (oldest == nil || held.arrivalTime < oldest.arrivalTime) {
			oldest = held
		}
	}
	if len(node.height.blocks) >= maxCandidates && oldest != nil {
		delete(node.height.blocks, oldest.id)
	}
	added.arrivalTime = node.getUptime()
	node.height.blocks[added.id] = added
}

// reportCandidate tells the machine all that is known about a block so far.
func (node *node) reportCandidate(held *candidate) {
	if held.validated {
		// The earliest valid time is always timely, or a last block ahead of the clocks would halt the chain.
		isTimely := held.id.Time == node.height.state.LastBlockID.Time+1 || !held.id.Timestamp().After(node.env.Now().Add(maxClockLead))
		node.enqueueEvent(consensus.BlockValidated{Height: node.height.getNumber(), Block: held.id, Valid: held.valid, Timely: isTimely})
	}
	if held.stored {
		node.enqueueEvent(consensus.BlockStored{Height: node.height.getNumber(), Block: held.id})
	}
}

func (node *node) receiveBlock(id chain.BlockID, encoded []byte) {
	if held := node.height.blocks[id]; held != nil {
		node.reportCandidate(held)
		return
	}
	height, received := node.height.getNumber(), &candidate{id: id, encoded: encoded}
	node.addCandidate(received)
	node.startTask(func() error {
		block, err := chain.DecodeBlock(encoded)
		if err == nil && block.Header.Height != height {
			// The executor would take an earlier height for a sign that this task is obsolete.
			err = fmt.Errorf("header has height %d, expected %d", block.Header.Height, height)
		}
		if err == nil {
			err = node.executor.ValidateBlock(node.ctx, block, id, len(encoded), node.gossip.GetCommit(height-1))
			if err != nil && !errors.Is(err, execution.ErrInvalidBlock) {
				return err
			}
		}
		if err != nil {
			node.env.Logger.Warn("refused a proposed block", "height", height, "block", id, "error", err)
		}
		node.runAtHeight(height, func() {
			received.block, received.validated, received.valid = block, true, err == nil
			node.reportCandidate(received)
			node.applyDecision()
		})
		if err != nil {
			return nil
		}
		return node.storeCandidate(height, received)
	})
}

// storeCandidate runs outside the mutex.
func (node *node) storeCandidate(height int64, held *candidate) error {
	if err := node.store.SaveBlock(height, held.id, held.encoded); err != nil {
		return err
	}
	node.runAtHeight(height, func() {
		held.stored = true
		node.enqueueEvent(consensus.BlockStored{Height: height, Block: held.id})
	})
	return nil
}

func (node *node) fetchBlock(id chain.BlockID) {
	if held := node.height.blocks[id]; held != nil {
		node.reportCandidate(held)
		return
	}
	height := node.height.getNumber()
	node.startTask(func() error {
		encoded, err := node.store.LoadEncodedBlock(height, id)
		switch {
		case errors.Is(err, store.ErrNotFound):
			node.gossip.FetchBlock(height, id)
		case err != nil:
			return err
		default:
			node.runAtHeight(height, func() { node.receiveBlock(id, encoded) })
		}
		return nil
	})
}

func (node *node) buildBlock(round int32) {
	height, sizeLimit, decidedCommit := node.height.getNumber(), node.height.blockSizeLimit, node.height.lastCommit
	node.startTask(func() error {
		lastCommit := node.gossip.GetCommit(height - 1)
		if lastCommit == nil {
			lastCommit = decidedCommit
		}
		block, err := node.executor.BuildBlock(node.ctx, execution.BuildRequest{
			Height: height, Now: node.env.Now(), Proposer: node.address, LastCommit: lastCommit,
			Transactions: node.mempool.Reap(sizeLimit),
		})
		if err != nil {
			return err
		}
		if node.hooks.EditTransactions != nil {
			block.Transactions = node.hooks.EditTransactions(block.Transactions)
			_, dataHash := chain.HashTransactions(block.Transactions)
			block.Header.DataHash = dataHash[:]
		}
		encoded, err := block.Encode()
		if err != nil {
			return err
		}
		parts := gossip.SplitBlock(encoded)
		built := &candidate{
			id:      chain.BlockID{Hash: block.Hash(), PartsHash: parts.Hash, PartCount: parts.Count, Time: block.Header.Time.UnixNano()},
			encoded: encoded, block: block, parts: parts, validated: true, valid: true,
		}
		node.runAtHeight(height, func() {
			node.addCandidate(built)
			node.enqueueEvent(consensus.BlockBuilt{Height: height, Round: round, Block: built.id})
		})
		return node.storeCandidate(height, built)
	})
}

func (node *node) publishProposal(proposal chain.SignedMessage) {
	switch held := node.height.blocks[proposal.Block]; {
	case held == nil:
		node.gossip.PublishProposal(proposal, nil)
	case held.parts != nil:
		node.gossip.PublishProposal(proposal, held.parts)
	default:
		node.startTask(func() error {
			node.gossip.PublishProposal(proposal, gossip.SplitBlock(held.encoded))
			return nil
		})
	}
}

// prepareBlock starts the transaction signature checks of a block that this node has precommitted,
// if the decision has not followed within prepareDelay.
func (node *node) prepareBlock(vote chain.Message) {
	if vote.Step != chain.StepPrecommit || vote.Block.IsNil() {
		return
	}
	time.AfterFunc(prepareDelay, func() {
		node.runAtHeight(vote.Height, func() {
			if held := node.height.blocks[vote.Block]; held != nil && held.valid && !node.height.applying {
				node.executor.PrepareBlock(held.block)
			}
		})
	})
}
