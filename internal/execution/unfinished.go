package execution

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

// An external application can outlive the node's connection between FinalizeBlock and Commit. It then reports the
// previous height, as a restarted one does, but a second FinalizeBlock may run on top of the uncommitted first. So the
// executor commits a repeated execution only if it matches proven results or, where none exist, if it passes
// checkRepetition. See journal/decisions/unfinished-block.md.

// ErrUnfinishedBlock means that the store lacks the results of a block that the application may still hold uncommitted.
var ErrUnfinishedBlock = errors.New("the node stopped during the next block, which the application may hold " +
	"uncommitted")

const restartAdvice = "nothing was committed; restart the application, which may hold an uncommitted block from " +
	"before the node's restart. If this error persists, " + resynchronizationAdvice

var errDifferentResults = errors.New("results differ from the committed ones: " + restartAdvice)

// Process is implemented by an application that can outlive the node. Each method may describe a proxy instead.
type Process interface {
	// GetListenerID returns a value that changes when the application restarts, or an empty string.
	GetListenerID() string
	// HasStartedAfterNode reports whether the application refused a connection before it accepted one.
	HasStartedAfterNode() bool
	// HasExited reports whether the application has closed its connections.
	HasExited(context.Context) bool
}

// unfinishedBlock is what an executor knows about the block that an earlier one has started.
type unfinishedBlock struct {
	store.StartedBlock
	// isReleased is set by RepeatUnfinishedBlock. That or collectOutcome sets KnownOutcome.
	isReleased bool
	KnownOutcome
	// collectAgain is set by collectOutcome, and ends with the context of its ApplyBlock.
	collectAgain func() (KnownOutcome, error)
}

// KnownOutcome is what other nodes say about the state after an unfinished block. Any field may be zero.
type KnownOutcome struct {
	ProvenState *chain.State
	// SumReports returns the power of the validators that have reported state, and that of those that report another.
	SumReports func(state *chain.State) (agreeingPower, dissentingPower int64)
	// HasSuccessor is set if a peer claims a later block, so that the chain does not seem to wait for this node.
	HasSuccessor bool
}

// OutcomeCollector waits for what other nodes say about the decided block of height. ErrStaleHeight means that
// they have pruned it.
type OutcomeCollector func(ctx context.Context, height int64) (KnownOutcome, error)

// SetOutcomeCollector sets what ApplyBlock calls before a block whose record is lost, unless it has the next header.
// It may also be called while the executor is locked.
func (e *Executor) SetOutcomeCollector(collect OutcomeCollector) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.collector = collect
}

// collectOutcome requires mutex, and releases it while it waits.
func (e *Executor) collectOutcome(ctx context.Context, decision Decision) error {
	collect, height := e.collector, decision.Block.Header.Height
	if !e.unfinished.IsRecordLost || e.unfinished.Height != height || decision.NextHeader != nil || collect == nil {
		return nil
	}
	e.mutex.Unlock()
	known, err := collect(ctx, height)
	e.mutex.Lock()
	// Most such applications hold nothing, and executing the block twice would make them need a restart.
	e.unfinished.KnownOutcome, e.unfinished.SeemsRestarted = known, !known.HasSuccessor
	e.unfinished.collectAgain = func() (KnownOutcome, error) { return collect(ctx, height) }
	return err
}

// finalizeNewBlock executes a block whose results the store lacks, and returns them with the state after it.
func (e *Executor) finalizeNewBlock(
	ctx context.Context, state *chain.State, decision Decision,
) (*abci.ResponseFinalizeBlock, *chain.State, error) {
	started := store.StartedBlock{Height: state.Height + 1, VersionChecksum: e.versionChecksum}
	if process, isExternal := e.config.Application.(Process); isExternal {
		started.ListenerID = process.GetListenerID()
		if err := e.config.Store.SaveStartedBlock(started); err != nil {
			return nil, nil, err
		}
	}
	response, next, err := e.executeDecision(ctx, state, decision)
	if started.IsRefused = errors.Is(err, ErrBlockRefused); started.IsRefused {
		err = errors.Join(err, e.config.Store.SaveStartedBlock(started))
	}
	isRepeated := started.Height == e.unfinished.Height
	if err == nil && isRepeated && decision.NextHeader == nil && e.unfinished.collectAgain != nil {
		err = e.waitUntilConfirmed(response, next, started)
	}
	switch {
	case err != nil:
	case isRepeated && e.unfinished.ProvenState != nil:
		if !IsSameState(next, e.unfinished.ProvenState) {
			err = errDifferentResults
		}
	case decision.NextHeader != nil:
		err = checkAppHash(next.AppHash, decision.NextHeader.AppHash)
		if err == nil && contradictsResults(decision.NextHeader, next) {
			err = errDifferentResults
		}
	case isRepeated:
		err = e.checkRepetition(ctx, state, decision, response, next, started)
	}
	return response, next, err
}

// waitUntilConfirmed holds a doubtful execution uncommitted until peers prove a state or dispel the doubt, since they
// may still be executing the block. checkRepetition could only reject it, and its probes spoil a healthy application.
func (e *Executor) waitUntilConfirmed(
	response *abci.ResponseFinalizeBlock, next *chain.State, started store.StartedBlock,
) (err error) {
	for err == nil && e.unfinished.ProvenState == nil && e.findDoubt(response, next) != "" {
		if started.RejectedFingerprint == nil { // One restart of the application then ends the wait.
			started.RejectedFingerprint = computeFingerprint(next)
			err = e.config.Store.SaveStartedBlock(started)
		}
		if err == nil {
			e.unfinished.KnownOutcome, err = e.unfinished.collectAgain()
		}
	}
	if errors.Is(err, ErrStaleHeight) { // The application holds the block, so only a new executor may restore a snapshot.
		return fmt.Errorf("peers have pruned the proof: %w", ErrRepetitionRejected)
	}
	return err
}

// RepeatUnfinishedBlock ends ErrUnfinishedBlock without the block's results. Its execution must lead to
// known.ProvenState. If that is nil, it must pass checkRepetition, and the call does nothing if that has just failed.
func (e *Executor) RepeatUnfinishedBlock(ctx context.Context, known KnownOutcome) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if known.ProvenState == nil && e.config.HasRejectedRepetition && !e.unfinished.SeemsRestarted {
		return nil
	}
	e.unfinished.isReleased, e.unfinished.KnownOutcome = true, known
	return e.runHandshake(ctx, true)
}

// checkUnfinishedBlock returns ErrUnfinishedBlock unless an application at appHeight may execute new blocks.
func (e *Executor) checkUnfinishedBlock(appHeight int64) error {
	process, isExternal := e.config.Application.(Process)
	if !isExternal || e.unfinished.isReleased {
		return nil
	}
	started, err := e.config.Store.LoadStartedBlock()
	if err != nil || started.Height <= e.config.Store.Height() {
		return err
	}
	if appHeight+1 != started.Height {
		return e.config.Store.SaveStartedBlock(store.StartedBlock{})
	}
	started.SeemsRestarted = started.SeemsRestarted || started.VersionChecksum != e.versionChecksum
	// A firewall can refuse a connection too, so a known listener outweighs that sign.
	if listenerID := process.GetListenerID(); listenerID != "" && started.ListenerID != "" {
		started.SeemsRestarted = started.SeemsRestarted || listenerID != started.ListenerID
	} else {
		started.SeemsRestarted = started.SeemsRestarted || process.HasStartedAfterNode()
	}
	if started.IsRefused && started.SeemsRestarted { // This is an upgrade, and the new process holds nothing.
		return e.config.Store.SaveStartedBlock(store.StartedBlock{})
	}
	switch e.unfinished.StartedBlock = started; {
	case started.IsRefused:
		// Cosmovisor waits for the status that follows a refusal, so the block executes at once, but as a repetition.
		return nil
	case started.IsRecordLost:
		// No node may have the block yet, so this one must vote on it first.
		return nil
	case started.SeemsRestarted:
		return cmp.Or(e.config.Store.SaveStartedBlock(started), ErrUnfinishedBlock)
	}
	return fmt.Errorf("%w; restart the application while the node runs, unless peers prove its results",
		ErrUnfinishedBlock)
}

// RecordApplicationExit tells the next start if the application has closed its connections inside a block. It must
// follow the executor's last use.
func (e *Executor) RecordApplicationExit(ctx context.Context) error {
	process, isExternal := e.config.Application.(Process)
	if !isExternal {
		return nil
	}
	started, err := e.config.Store.LoadStartedBlock()
	if err != nil || started.Height <= e.config.Store.Height() || !process.HasExited(ctx) {
		return err
	}
	started.SeemsRestarted = true
	return e.config.Store.SaveStartedBlock(started)
}

func checkAppHash(appHash, expected []byte) error {
	if !bytes.Equal(appHash, expected) {
		return fmt.Errorf("application hash is %X, expected %X: %s", appHash, expected, restartAdvice)
	}
	return nil
}

// checkReplay compares response with the stored one of its block. It ignores gas, which the application's caches can
// change without any effect on its state.
func checkReplay(response, stored *abci.ResponseFinalizeBlock) error {
	err := checkAppHash(response.AppHash, stored.AppHash)
	if err == nil && !slices.EqualFunc(response.TxResults, stored.TxResults, func(first, second *abci.ExecTxResult) bool {
		return first.Code == second.Code && bytes.Equal(first.Data, second.Data)
	}) {
		err = errDifferentResults
	}
	return err
}
