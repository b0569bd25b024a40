package node

import (
	"errors"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/recipe"
	"github.com/haltsafe/haltsafe/internal/routing"
	"github.com/haltsafe/haltsafe/internal/store"
)

// networkHandler routes what the network delivers. It implements meshnet.Handler.
type networkHandler struct{ *node }

func (h networkHandler) OnProposal(proposal chain.SignedMessage) {
	h.dispatchEvent(consensus.Proposal{Proposal: proposal})
}

func (h networkHandler) OnAssembledBlock(block *recipe.Block, lastCommit *chain.VoteGroup) {
	hints := validationHints{block.HashTransactions, lastCommit}
	h.runAtHeight(block.Height, func() { h.receiveBlock(block.ID, block.Encoded, hints) })
}

func (h networkHandler) OnVotes(group *chain.VoteGroup) {
	h.runLocked(func() {
		h.observeOwnVotes(group)
		h.enqueueEvent(consensus.Votes{Group: group})
	})
}

func (h networkHandler) OnConflict(validatorIndex int, first, second chain.SignedMessage) {
	if err := h.submitConflict(validatorIndex, first, second); err != nil {
		h.env.Logger.Debug("conflicting votes are not usable as evidence", "position", first.Position, "error", err)
	}
}

func (n *node) submitConflict(validatorIndex int, first, second chain.SignedMessage) error {
	validators, err := n.store.LoadValidators(first.Height)
	if err != nil {
		return err
	}
	n.env.Logger.Warn("validator signed conflicting votes", "validator", validators.At(validatorIndex).Address, "first",
		first.Message, "second", second.Message)
	// The proposer that includes the evidence sets its time.
	evidence, err := chain.NewEvidence(validators, validatorIndex, first, second, time.Unix(0, 0))
	if err != nil {
		return err
	}
	return n.executor.SubmitEvidence(evidence)
}

func (h networkHandler) handleRecovery(message routing.Message) error {
	// The session decodes the payload under the lock that signing needs, and anyone can endorse a node of its own.
	origins := append([]chain.Address{message.From}, message.Origins...)
	if includesValidator(h.executor.State(), origins) {
		h.signer.HandleRecovery(origins, message.Payload)
	}
	return nil
}

// includesValidator reports whether any of addresses is in the last, current or next validator set.
func includesValidator(state *chain.State, addresses []chain.Address) bool {
	for _, validators := range []*chain.ValidatorSet{state.LastValidators, state.Validators, state.NextValidators} {
		hasPower := func(address chain.Address) bool { return validators.GetPower(address) > 0 }
		if validators != nil && slices.ContainsFunc(addresses, hasPower) {
			return true
		}
	}
	return false
}

func (h networkHandler) OnStatements(statements []core.Statement) {
	h.dispatchEvent(core.Statements{Statements: statements})
}

func (h networkHandler) OnBadBlock(height int64, id chain.BlockID) {
	h.dispatchEvent(consensus.BlockUnavailable{Height: height, Block: id})
}

func (h networkHandler) OnBlockProgress(height int64, round int32) {
	h.dispatchEvent(consensus.BlockProgress{Height: height, Round: round})
}

func (h networkHandler) OnPeerHeight(peer p2p.ID, height int64) {
	h.syncer.SetPeerHeight(peer, height)
}

func (h networkHandler) OnReachability(height int64, reachable chain.Bitmap) {
	h.runAtHeight(height, func() {
		h.height.Reachable = reachable
		h.publishView()
		h.enqueueEvent(consensus.Reachability{Reachable: reachable})
	})
}

func (h networkHandler) LoadBlock(height int64, id chain.BlockID) []byte {
	encoded, err := h.store.LoadEncodedBlock(height, id)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		h.env.Logger.Warn("cannot load a block that a peer requests", "height", height, "block", id, "error", err)
	}
	return encoded
}
