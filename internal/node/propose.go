package node

import (
	"errors"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/recipe"
)

const (
	// minProposalBytes crosses any link in one round trip.
	minProposalBytes = 8 << 10
	// One part in overheadDivisor of a block usually covers all but its transactions.
	overheadDivisor = 16
)

// reapTransactions returns the transactions of a new block, and their hashes.
func (n *node) reapTransactions(params chain.Params, request consensus.BuildBlock) ([][]byte, []chain.Hash) {
	maxBytes := params.GetMaxPayloadBytes()
	if n.config.ProxyApp == "" { // The pool selects by fee, which the executor would ignore in cutting an excess.
		maxBytes -= maxBytes / overheadDivisor
	}
	maxBytes >>= max(request.TimedOutRoundCount, request.ResumptionHalvingCount)
	return n.pool.Reap(max(minProposalBytes, min(maxBytes, n.network.GetBlockLimit())))
}

// truncateAfterTimeouts halves transactions, down to one, for each timed-out round but the first, which an absent
// proposer explains. An external application may need any time per transaction, so no limit on bytes is low enough.
func truncateAfterTimeouts(transactions [][]byte, timedOutRoundCount int) [][]byte {
	count := max(1, len(transactions)>>max(0, timedOutRoundCount-1))
	return transactions[:min(count, len(transactions))]
}

func (n *node) buildBlock(request consensus.BuildBlock) {
	height, state, decidedCommit := n.height.getNumber(), n.height.State, n.height.LastCommit
	startTime := platform.ReadBootClock()
	n.startTask(func() error {
		input := execution.BuildRequest{Height: height, Proposer: request.Proposer}
		input.Transactions, input.TransactionHashes = n.reapTransactions(state.Params, request)
		if n.config.ProxyApp != "" {
			input.Transactions = truncateAfterTimeouts(input.Transactions, request.TimedOutRoundCount)
		}
		// The pool may have taken long, so the commit and the time come last.
		if input.LastCommit = n.network.GetCommit(height - 1); input.LastCommit == nil {
			input.LastCommit = decidedCommit
		}
		if decidedCommit != nil && state.Params.HasVoteExtensions(state.Height) {
			err := n.addLastExtensions(&input, state.LastValidators, decidedCommit, request.Round)
			if errors.Is(err, errMissingExtensions) {
				n.env.Logger.Warn("cannot propose", "height", height, "round", request.Round, "error", err)
				return nil
			} else if err != nil {
				return err
			}
		}
		if input.Now = n.env.Now(); request.UseEarliestTime {
			input.Now = time.Unix(0, 0)
		}
		built, err := n.buildCandidate(state.Rules, input)
		if errors.Is(err, execution.ErrInvalidBlock) {
			n.env.Logger.Warn("refused this node's own block", "height", height, "error", err)
			return nil
		} else if err != nil {
			return err
		}
		n.runAtHeight(height, func() {
			n.addCandidate(built)
			event := consensus.BlockBuilt{
				Height: height, Round: request.Round, Block: built.id,
				Duration: n.height.finishBuild(startTime, platform.ReadBootClock()),
			}
			n.enqueueEvent(event)
			n.announceSlowBuild(event)
			n.storeCandidate(built)
		})
		return nil
	})
}

// finishBuild returns the duration of a build without its wait for earlier ones. Each turn of a hung application leaves
// a build waiting, and all of them would otherwise count as slow once it continues.
func (h *heightState) finishBuild(startTime, now time.Duration) time.Duration {
	duration := now - max(startTime, h.builtAt)
	h.builtAt = now
	return duration
}

// buildCandidate runs outside the mutex.
func (n *node) buildCandidate(rules chain.RulesVersion, input execution.BuildRequest) (*candidate, error) {
	block, err := n.executor.BuildBlock(n.ctx, input)
	if err != nil {
		return nil, err
	}
	if n.hooks.EditTransactions != nil {
		block = new(*block) // The executor remembers the hashes of its own.
		block.Transactions = n.hooks.EditTransactions(block.Transactions)
		_, dataHash := chain.HashTransactions(block.Transactions)
		block.Header.DataHash = dataHash[:]
	}
	built := &candidate{block: block, validated: true, valid: true}
	if built.encoded, err = block.Encode(); err != nil {
		return nil, err
	}
	built.id, built.manifest = parts.ComputeID(rules, block, built.encoded)
	// ABCI gives the proposer's application ProcessProposal too. The built-in one accepts its own blocks.
	if n.config.ProxyApp != "" {
		err = n.executor.ValidateBlock(n.ctx, block, built.id, len(built.encoded), input.LastCommit)
	}
	if err == nil {
		built.transactionHashes, err = n.executor.GetTransactionHashes(block)
	}
	return built, err
}

func (n *node) publishProposal(signed chain.SignedMessage) {
	held, validators := n.height.blocks[signed.Block], n.height.State.Validators
	proposer := validators.At(validators.ProposerAt(signed.Round)).Address
	proposal := recipe.Proposal{SignedMessage: signed, Endorsement: n.endorsements[proposer]}
	if proposal.Endorsement == nil {
		n.env.Logger.Warn("cannot publish a proposal, since its key has not endorsed this node", "validator", proposer)
		return
	}
	if held != nil && held.valid {
		proposal.Content = &recipe.Content{
			Block: held.block, Encoded: held.encoded, Manifest: held.manifest, TransactionHashes: held.transactionHashes,
		}
	}
	n.network.PublishProposal(proposal)
}
