package node

import (
	"errors"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/store"
)

// gossipHandler routes what the network delivers. It implements gossip.Handler.
type gossipHandler struct{ *node }

func (node gossipHandler) OnProposal(proposal chain.SignedMessage) {
	node.dispatchEvent(consensus.Proposal{Proposal: proposal})
}

func (node gossipHandler) OnBlock(height int64, id chain.BlockID, encoded []byte) {
	node.runAtHeight(height, func() { node.receiveBlock(id, encoded) })
}

func (node gossipHandler) OnVotes(group *chain.VoteGroup) {
	node.runLocked(func() {
		node.observeOwnVote(group)
		node.enqueueEvent(consensus.Votes{Group: group})
	})
}

func (node gossipHandler) OnConflict(validatorIndex int, first, second chain.SignedMessage) {
	if err := node.submitConflict(validatorIndex, first, second); err != nil {
		node.env.Logger.Debug("conflicting votes are not usable as evidence", "position", first.Position, "error", err)
	}
}

func (node *node) submitConflict(validatorIndex int, first, second chain.SignedMessage) error {
	validators, err := node.store.LoadValidators(first.Height)
	if err != nil {
		return err
	}
	node.env.Logger.Warn("validator signed conflicting votes", "validator", validators.At(validatorIndex).Address, "first", first.Message, "second", second.Message)
	// The proposer that includes the evidence sets its time.
	evidence, err := chain.NewEvidence(validators, validatorIndex, first, second, time.Unix(0, 0))
	if err != nil {
		return err
	}
	return node.executor.SubmitEvidence(evidence)
}

func (node gossipHandler) OnRecovery(payload []byte) {
	if node.signer != nil {
		node.signer.HandleRecovery(payload)
	}
}

func (node gossipHandler) OnPeerHeight(peer p2p.ID, height int64) {
	node.syncer.SetPeerHeight(peer, height)
}

func (node gossipHandler) OnReachability(height int64, reachable chain.Bitmap) {
	node.runAtHeight(height, func() {
		node.height.reachable = reachable
		node.publishView()
		node.enqueueEvent(consensus.Reachability{Reachable: reachable})
	})
}

func (node gossipHandler) LoadBlock(height int64, id chain.BlockID) []byte {
	encoded, err := node.store.LoadEncodedBlock(height, id)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		node.env.Logger.Warn("cannot load a block that a peer requests", "height", height, "block", id, "error", err)
	}
	return encoded
}
