package execution

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// PrepareBlock starts the application's signature checks for block, and returns at once.
func (e *Executor) PrepareBlock(block *chain.Block) {
	if _, supported := e.config.Application.(fastpath.Preverifier); !supported {
		return
	}
	go func() {
		// The application files its verdicts under the header hash. Without this check a proposer
		// could have them computed for transactions other than those that are later committed.
		e.preverifyBlock(e.inspections.getInspection(block))
	}()
}

// preverifyBlock returns once the application has the block, if it matches its header.
func (e *Executor) preverifyBlock(inspected *inspection) {
	hashes, err := inspected.getTransactionHashes()
	if preverifier, supported := e.config.Application.(fastpath.Preverifier); supported && err == nil {
		inspected.preverification.Do(func() {
			areVerified := e.config.FindVerified(hashes)
			virtual.Charge(virtual.TableLookup, 4*len(areVerified)) // Most of them miss the processor's caches.
			preverifier.PreverifyBlock(inspected.block.Header.Hash(), inspected.block.Transactions, areVerified)
		})
	}
}

// ValidateBlock applies every validity rule but timeliness to a proposed block. verified, which may
// be nil, holds precommits of the previous height whose signatures need no second check.
func (e *Executor) ValidateBlock(
	ctx context.Context, block *chain.Block, id chain.BlockID, encodedSize int, verified *chain.VoteGroup,
) error {
	if err := e.waitUntilReady(ctx); err != nil {
		return err
	}
	head := e.State()
	count, limit := len(block.Transactions), head.Params.GetMaxTransactionCount()
	if head.Rules >= chain.RulesV2 && count > limit {
		return fmt.Errorf("%w: it has %d transactions, limit is %d", ErrInvalidBlock, count, limit)
	}
	inspection := e.inspections.getInspection(block)
	_, hashErr := inspection.getTransactionHashes()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	state, err := e.getStateBefore(block.Header.Height)
	if err != nil {
		return err
	}
	if hashErr != nil {
		return hashErr
	}
	if limit := state.Params.MaxBlockBytes; int64(encodedSize) > limit {
		return fmt.Errorf("%w: it has %d bytes, limit is %d", ErrInvalidBlock, encodedSize, limit)
	}
	if err := validateContent(state, block, id, verified); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	inspection.validID = &id
	request := newFinalizeRequest(state, block, id)
	response, err := e.config.Application.ProcessProposal(ctx, &abci.RequestProcessProposal{
		Txs: request.Txs, ProposedLastCommit: request.DecidedLastCommit, Misbehavior: request.Misbehavior, Hash: request.Hash,
		Height: request.Height, Time: request.Time, NextValidatorsHash: request.NextValidatorsHash,
		ProposerAddress: request.ProposerAddress,
	})
	switch {
	case err != nil:
		return fmt.Errorf("ProcessProposal at height %d: %w", request.Height, err)
	case response.IsStatusUnknown():
		return fmt.Errorf("ProcessProposal at height %d returned status %v", request.Height, response.Status)
	case !response.IsAccepted():
		return ErrRejectedProposal
	}
	return nil
}

func validateContent(state *chain.State, block *chain.Block, id chain.BlockID, verified *chain.VoteGroup) error {
	if len(block.Claims) > MaxBlockClaims || len(block.Evidence) > MaxBlockEvidence {
		return fmt.Errorf("block has %d claims and %d items of evidence, limits are %d and %d",
			len(block.Claims), len(block.Evidence), MaxBlockClaims, MaxBlockEvidence)
	}
	if count := len(limitPayload(state, block.Transactions)); count < len(block.Transactions) {
		return fmt.Errorf("block has %d transactions, but block.max_bytes allows the first %d",
			len(block.Transactions), count)
	}
	if parts.HasManifest(id) && state.Rules < chain.RulesV4 {
		return fmt.Errorf("part count %d needs rules version 4, but version %d is in force", id.PartCount, state.Rules)
	}
	if err := CheckHeader(state, block, id); err != nil {
		return err
	}
	if block.LastCommit != nil {
		if err := state.LastValidators.VerifyGroups(state.ChainID, selectUnverified(block.LastCommit, verified)); err != nil {
			return fmt.Errorf("last commit: %w", err)
		}
	}
	return errors.Join(state.CheckClaims(block.Claims), validateEvidence(state, block.Evidence))
}

// selectUnverified returns the votes of commit that verified does not hold with the same signature.
func selectUnverified(commit, verified *chain.VoteGroup) *chain.VoteGroup {
	if verified == nil || verified.Message != commit.Message {
		return commit
	}
	var signers chain.Bitmap
	for index, signature := range commit.All() {
		if known, found := verified.Get(index); !found || known.Signature != signature {
			signers.Set(index)
		}
	}
	return commit.Select(signers)
}

// getMaxEvidencePerKey returns how many offenses of one key a block may hold.
func getMaxEvidencePerKey(rules chain.RulesVersion) int {
	if rules < chain.RulesV4 {
		return 1
	}
	return 2
}

func validateEvidence(state *chain.State, list []*chain.Evidence) error {
	if count := len(limitEvidence(state, list)); count < len(list) {
		return fmt.Errorf("block has %d items of evidence, but evidence.max_bytes allows %d", len(list), count)
	}
	offenseHeights := map[chain.Address][]int64{}
	for _, evidence := range list {
		if err := state.VerifyEvidence(evidence); err != nil {
			return err
		}
		offender := chain.GetOffender(evidence)
		switch {
		case slices.Contains(offenseHeights[offender], evidence.Height()):
			return fmt.Errorf("block has two items of evidence against %v for height %d", offender, evidence.Height())
		case len(offenseHeights[offender]) == getMaxEvidencePerKey(state.Rules):
			return fmt.Errorf("block has over %d items of evidence against %v", len(offenseHeights[offender]), offender)
		case evidence.Height() > state.Height:
			return fmt.Errorf("evidence against %v has height %d, expected at most %d", offender, evidence.Height(),
				state.Height)
		case !bytes.Equal(evidence.Bytes(), state.StampEvidence(evidence).Bytes()):
			return fmt.Errorf("evidence against %v states powers or a time that differ from the state's", offender)
		}
		offenseHeights[offender] = append(offenseHeights[offender], evidence.Height())
	}
	return nil
}
