package execution

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

// Decision is a block with its commit, which the caller has verified.
type Decision struct {
	Block   *chain.Block
	ID      chain.BlockID
	Encoded []byte
	Commit  *chain.VoteGroup
	// NextHeader, if set, is the committed header of the next block. Only an execution that matches it is committed.
	NextHeader *cmttypes.Header
	// CertifiedCodes, if set, are result codes that CheckResultCodes matched with the committed next
	// header. An application that supports it then skips its signature checks.
	CertifiedCodes []uint32
	// TransactionHashes may be set if Encoded matches the parts hash of ID. The quorum has then
	// compared exactly these transactions with the header, and their Merkle tree is not built again.
	TransactionHashes []chain.Hash
	// CatchingUp is copied to Committed.
	CatchingUp bool
}

// ApplyBlock executes a decided block, makes it durable and commits the application. It returns
// ErrInvalidBlock, with no effect, if the block is not the one that the commit names.
func (e *Executor) ApplyBlock(ctx context.Context, decision Decision) error {
	if err := e.waitUntilReady(ctx); err != nil {
		return err
	}
	block, inspection := decision.Block, e.inspections.getInspection(decision.Block)
	hashes, hashErr := decision.TransactionHashes, error(nil)
	if hashes == nil {
		hashes, hashErr = inspection.getTransactionHashes()
		if decision.CertifiedCodes == nil {
			e.preverifyBlock(inspection)
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.collectOutcome(ctx, decision); err != nil {
		return err
	}
	state, err := e.getStateBefore(block.Header.Height)
	if err != nil {
		return err
	}
	if hashErr != nil {
		return hashErr
	}
	if decision.Commit.Height != block.Header.Height || decision.Commit.Block != decision.ID {
		return fmt.Errorf("%w: commit is %v, expected height %d and block %v", ErrInvalidBlock, decision.Commit.Message,
			block.Header.Height, decision.ID)
	}
	if e.failure = e.config.Trusted.CheckBlock(block.Header.Height, decision.ID.Hash); e.failure != nil {
		return e.failure
	}
	if err := chain.GetNextRules(&block.Header).Validate(); err != nil && block.Hash() == decision.ID.Hash {
		e.failure = fmt.Errorf("committed block %d activates %w", block.Header.Height, err)
		return e.failure
	}
	// The quorum that signed the header has verified the signatures inside the block.
	if err := inspection.checkHeader(state, decision.ID); err != nil {
		if block.Hash() == decision.ID.Hash && contradictsResults(&block.Header, state) {
			e.failure = fmt.Errorf("this node's state at height %d differs from the network's: %w", state.Height, err)
			return e.failure
		}
		return fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	// Cancellation between FinalizeBlock and Commit would leave the application in mid-block.
	if err := e.commitBlock(context.WithoutCancel(ctx), state, decision, hashes); err != nil {
		e.failure = fmt.Errorf("apply block %d: %w", block.Header.Height, err)
		if errors.Is(err, ErrBlockRefused) && e.config.OnRefusedBlock != nil {
			e.config.OnRefusedBlock(decision, err)
		}
		return e.failure
	}
	return nil
}

// contradictsResults reports whether header, that of the block after state, has other results than state's last block.
func contradictsResults(header *cmttypes.Header, state *chain.State) bool {
	nextValidatorsHash := state.NextValidators.Hash()
	return !bytes.Equal(header.AppHash, state.AppHash) || !bytes.Equal(header.LastResultsHash, state.LastResultsHash[:]) ||
		!bytes.Equal(header.NextValidatorsHash, nextValidatorsHash[:])
}

// commitBlock makes the block durable before the application's state is, so that the application is
// never ahead of the store and a restart can always replay.
func (e *Executor) commitBlock(ctx context.Context, state *chain.State, decision Decision, hashes []chain.Hash) error {
	if err := e.collectExtensions(ctx, state, decision); err != nil {
		return err
	}
	response, next, err := e.finalizeNewBlock(ctx, state, decision)
	if err != nil {
		return err
	}
	if err := e.saveLinks(state, decision.Block); err != nil {
		return err
	}
	err = e.config.Store.CommitBlock(store.Entry{
		Block: decision.Block, Encoded: decision.Encoded, Commit: decision.Commit, TransactionHashes: hashes,
		Results: response, State: next, DeferSync: decision.CatchingUp && e.hasCheckpointBarrier,
	})
	if err == nil && next.Height == e.config.Trusted.Height {
		err = e.updateConfirmedHead()
	}
	if err != nil {
		return err
	}
	unlockMempool := e.config.LockMempool()
	defer unlockMempool()
	commitResponse, err := e.config.Application.Commit(ctx, &abci.RequestCommit{})
	if err != nil {
		return fmt.Errorf("application's Commit: %w", err)
	}
	if err := e.pruneBlocks(next.Height, commitResponse.RetainHeight); err != nil {
		return err
	}
	e.publishCommit(&Committed{
		State: next, Commit: decision.Commit, ID: decision.ID, Block: decision.Block, Results: response,
		PreviousState: state, TransactionHashes: hashes, CatchingUp: decision.CatchingUp,
	})
	return nil
}

func (e *Executor) setApplicationRules(rules chain.RulesVersion) {
	if application, supported := e.config.Application.(fastpath.RulesFollower); supported {
		application.SetRulesVersion(rules)
	}
}

// executeDecision returns the application's uncommitted results, and the state after them.
func (e *Executor) executeDecision(
	ctx context.Context, state *chain.State, decision Decision,
) (*abci.ResponseFinalizeBlock, *chain.State, error) {
	response, err := e.finalizeBlock(ctx, state, decision.Block, decision.ID, decision.CertifiedCodes)
	if err != nil {
		return nil, nil, err
	}
	next, err := state.Advance(decision.Block, decision.ID, response, computeResultsHash(response.TxResults))
	return response, next, err
}

func (e *Executor) finalizeBlock(
	ctx context.Context, state *chain.State, block *chain.Block, id chain.BlockID, certifiedCodes []uint32,
) (response *abci.ResponseFinalizeBlock, err error) {
	e.setApplicationRules(state.Rules)
	request := newFinalizeRequest(state, block, id)
	if application, supported := e.config.Application.(fastpath.CertifiedExecutor); supported &&
		len(certifiedCodes) == len(request.Txs) {
		response, err = application.FinalizeCertifiedBlock(ctx, request, certifiedCodes)
	} else {
		response, err = e.config.Application.FinalizeBlock(ctx, request)
	}
	if err != nil {
		return nil, fmt.Errorf("FinalizeBlock: %w", err)
	}
	if len(response.TxResults) != len(request.Txs) {
		return nil, fmt.Errorf("FinalizeBlock returned %d results, expected %d", len(response.TxResults), len(request.Txs))
	}
	return response, nil
}
