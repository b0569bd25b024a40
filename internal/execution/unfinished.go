package execution

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

// An external application can outlive the node between FinalizeBlock and Commit. It then reports the previous height,
// as a restarted one does, but a second FinalizeBlock may run on top of the uncommitted first. So the executor commits
// a repeated execution only if the application is known to have restarted, if it matches known results, or as a last
// resort if it passes checkRepetition. See journal/decisions/unfinished-block.md.

// ErrUnfinishedBlock means that the store lacks the results of a block that the application may still hold uncommitted.
var ErrUnfinishedBlock = errors.New("the node stopped during the next block, which the application may hold " +
	"uncommitted; restart the application while the node runs, unless peers have that block")

const restartAdvice = "nothing was committed; restart the application, which may hold an uncommitted block from " +
	"before the node's restart. If this error persists, " + resynchronizationAdvice

// Process is implemented by an application that can outlive the node.
type Process interface {
	// GetListenerID returns a value that changes when the application restarts, or an empty string.
	GetListenerID() string
	// HasStartedAfterNode reports whether the application refused a connection before it accepted one.
	HasStartedAfterNode() bool
	// HasExited reports whether the application has closed its connections.
	HasExited(context.Context) bool
}

// finalizeNewBlock executes a block whose results the store lacks.
func (e *Executor) finalizeNewBlock(
	ctx context.Context, state *chain.State, decision Decision,
) (*abci.ResponseFinalizeBlock, error) {
	isRepeated := state.Height+1 == e.repeatedHeight
	if process, isExternal := e.config.Application.(Process); isExternal {
		started := store.StartedBlock{Height: state.Height + 1, ListenerID: process.GetListenerID(), IsRepeated: isRepeated}
		if err := e.config.Store.SaveStartedBlock(started); err != nil {
			return nil, err
		}
	}
	response, err := e.finalizeBlock(ctx, state, decision.Block, decision.ID, decision.CertifiedCodes)
	switch {
	case err != nil:
	case decision.NextHeader != nil:
		err = checkExecution(response, decision.NextHeader.AppHash, decision.CertifiedCodes)
	case isRepeated:
		err = e.checkRepetition(ctx, state, decision, response)
	}
	if errors.Is(err, ErrBlockRefused) {
		// A restarted node must get the refusal again, since Cosmovisor waits for the status that follows it.
		err = errors.Join(err, e.config.Store.SaveStartedBlock(store.StartedBlock{}))
	}
	return response, err
}

// checkRepetition executes the block once more. An application that keeps uncommitted state either refuses the
// transactions that it has already executed, or applies them again and so changes its hash.
func (e *Executor) checkRepetition(
	ctx context.Context, state *chain.State, decision Decision, first *abci.ResponseFinalizeBlock,
) error {
	if slices.ContainsFunc(first.TxResults, (*abci.ExecTxResult).IsErr) {
		return errors.New("a transaction has failed, possibly because it was executed before: " + restartAdvice)
	}
	second, err := e.finalizeBlock(ctx, state, decision.Block, decision.ID, nil)
	if err != nil {
		return err
	}
	return checkExecution(second, first.AppHash, GetResultCodes(first))
}

// RepeatUnfinishedBlock ends ErrUnfinishedBlock without known results, unless that has been tried before. The next
// block must then pass checkRepetition.
func (e *Executor) RepeatUnfinishedBlock(ctx context.Context) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	started, err := e.config.Store.LoadStartedBlock()
	if err != nil || started.IsRepeated {
		return err
	}
	e.repeatedHeight = started.Height
	return e.runHandshake(ctx, true)
}

// checkUnfinishedBlock returns ErrUnfinishedBlock unless an application at appHeight may execute new blocks.
func (e *Executor) checkUnfinishedBlock(appHeight int64) error {
	process, isExternal := e.config.Application.(Process)
	if !isExternal {
		return nil
	}
	started, err := e.config.Store.LoadStartedBlock()
	if err != nil || started.Height <= max(e.config.Store.Height(), e.repeatedHeight) {
		return err
	}
	listenerID := process.GetListenerID()
	hasNewListener := listenerID != "" && started.ListenerID != "" && listenerID != started.ListenerID
	if appHeight+1 != started.Height || hasNewListener || process.HasStartedAfterNode() {
		return e.config.Store.SaveStartedBlock(store.StartedBlock{})
	}
	return ErrUnfinishedBlock
}

// RecordApplicationExit spares the next start an ErrUnfinishedBlock if the application has exited. It must follow the
// executor's last use.
func (e *Executor) RecordApplicationExit(ctx context.Context) error {
	process, isExternal := e.config.Application.(Process)
	if !isExternal {
		return nil
	}
	started, err := e.config.Store.LoadStartedBlock()
	if err != nil || started.Height <= e.config.Store.Height() || !process.HasExited(ctx) {
		return err
	}
	return e.config.Store.SaveStartedBlock(store.StartedBlock{})
}

// checkExecution compares response with the known outcome of its block. expectedCodes is nil if they are unknown.
func checkExecution(response *abci.ResponseFinalizeBlock, expectedAppHash []byte, expectedCodes []uint32) error {
	if !bytes.Equal(response.AppHash, expectedAppHash) {
		return fmt.Errorf("application hash is %X, expected %X: %s", response.AppHash, expectedAppHash, restartAdvice)
	}
	if expectedCodes != nil && !slices.Equal(GetResultCodes(response), expectedCodes) {
		return errors.New("result codes differ from the committed ones: " + restartAdvice)
	}
	return nil
}
