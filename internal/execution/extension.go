package execution

import (
	"context"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// VoteExtender makes the application's calls for the vote extensions of one block. It is valid only while the executor
// is locked.
type VoteExtender struct {
	// State precedes the block.
	State     *chain.State
	executor  *Executor
	block     *chain.Block
	precommit chain.Message
}

// OwnExtension is the application's extension of a precommit, and the keys that may sign it.
type OwnExtension struct {
	Data []byte
	// Keys omits those for which the application itself rejects Data. Such an extension would displace a good one
	// from the key's other node.
	Keys []chain.PublicKey
}

// extensionAnswers holds the application's answers for one precommit, so that each is asked for once.
type extensionAnswers struct {
	precommit  chain.Message
	data       []byte
	isAccepted map[chain.PublicKey]bool
}

// ExtendVote is VoteExtender.ExtendVote for a valid block of the next height.
func (e *Executor) ExtendVote(
	ctx context.Context, block *chain.Block, precommit chain.Message, keys []chain.PublicKey,
) (OwnExtension, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	state, err := e.getStateBefore(precommit.Height)
	if err != nil {
		return OwnExtension{}, err
	}
	return VoteExtender{state, e, block, precommit}.ExtendVote(ctx, keys)
}

// ExtendVote returns the extension of the precommit for those of keys that are validators.
func (x VoteExtender) ExtendVote(ctx context.Context, keys []chain.PublicKey) (OwnExtension, error) {
	answers := &x.executor.extensionAnswers
	if answers.precommit != x.precommit {
		data, err := x.requestExtension(ctx)
		if err != nil {
			return OwnExtension{}, err
		}
		*answers = extensionAnswers{x.precommit, data, map[chain.PublicKey]bool{}}
	}
	own := OwnExtension{Data: answers.data}
	for _, key := range keys {
		index, isValidator := x.State.Validators.IndexOf(key.Address())
		if _, isKnown := answers.isAccepted[key]; isValidator && !isKnown {
			isAccepted, err := x.VerifyExtension(ctx, index, own.Data)
			if err != nil {
				return OwnExtension{}, err
			}
			if answers.isAccepted[key] = isAccepted; !isAccepted {
				x.executor.config.Logger.Warn("the application rejects its own vote extension, so this node does not send it",
					"height", x.precommit.Height, "validator", key.Address())
			}
		}
		if answers.isAccepted[key] {
			own.Keys = append(own.Keys, key)
		}
	}
	return own, nil
}

func (x VoteExtender) requestExtension(ctx context.Context) ([]byte, error) {
	request := newFinalizeRequest(x.State, x.block, x.precommit.Block)
	response, err := x.executor.config.Application.ExtendVote(ctx, &abci.RequestExtendVote{
		Hash: request.Hash, Height: request.Height, Time: request.Time, Txs: request.Txs,
		ProposedLastCommit: request.DecidedLastCommit, Misbehavior: request.Misbehavior,
		NextValidatorsHash: request.NextValidatorsHash, ProposerAddress: request.ProposerAddress,
	})
	if err != nil {
		return nil, fmt.Errorf("ExtendVote at height %d: %w", request.Height, err)
	}
	if size := len(response.VoteExtension); size > chain.MaxExtensionBytes {
		return nil, fmt.Errorf("ExtendVote at height %d returned %d bytes, limit is %d", request.Height, size,
			chain.MaxExtensionBytes)
	}
	return response.VoteExtension, nil
}

// VerifyExtension reports whether the application accepts data from the validator at index.
func (x VoteExtender) VerifyExtension(ctx context.Context, index int, data []byte) (bool, error) {
	address, precommit := x.State.Validators.At(index).Address, x.precommit
	response, err := x.executor.config.Application.VerifyVoteExtension(ctx, &abci.RequestVerifyVoteExtension{
		Hash: precommit.Block.Hash[:], ValidatorAddress: address[:], Height: precommit.Height, VoteExtension: data,
	})
	if err != nil {
		return false, fmt.Errorf("VerifyVoteExtension at height %d: %w", precommit.Height, err)
	}
	if response.IsStatusUnknown() {
		return false, fmt.Errorf("VerifyVoteExtension at height %d returned status %v", precommit.Height, response.Status)
	}
	return response.IsAccepted(), nil
}

// collectExtensions precedes FinalizeBlock. A block that a later one follows needs no extensions.
func (e *Executor) collectExtensions(ctx context.Context, state *chain.State, decision Decision) error {
	if decision.CatchingUp || e.config.CollectExtensions == nil || !state.Params.HasVoteExtensions(state.Height+1) {
		return nil
	}
	extender := VoteExtender{state, e, decision.Block, decision.Commit.Message}
	return e.config.CollectExtensions(ctx, extender, decision.Commit)
}
