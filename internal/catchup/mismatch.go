package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/store"
)

// initChainTimeout ends the wait for a quorum of the genesis validators, which InitChain may be about to replace.
const initChainTimeout = 30 * time.Second

// getApplicationProblem returns an empty string unless the application lacks a state that it once had.
func (s *Syncer) getApplicationProblem() string {
	mismatch := s.config.Executor.GetMismatch()
	if mismatch == nil || errors.Is(mismatch.Cause, execution.ErrUninitialized) {
		return ""
	}
	return mismatch.String() + "; recovering from peers"
}

// resolveMismatch returns once the application holds the store's state.
func (s *Syncer) resolveMismatch(ctx context.Context) error {
	if problem := s.getApplicationProblem(); problem != "" {
		s.config.Logger.Error("application and block store do not match", "problem", problem)
	}
	for startTime := time.Now(); s.config.Executor.GetMismatch() != nil; {
		s.client.refreshPeers(ctx)
		var err error
		var damage store.Damage
		switch mismatch := s.config.Executor.GetMismatch(); {
		case errors.Is(mismatch.Cause, execution.ErrUninitialized):
			err = s.startChain(ctx, time.Since(startTime) > initChainTimeout)
		case errors.Is(mismatch.Cause, execution.ErrApplicationAhead):
			err = s.followApplication(ctx, mismatch.ApplicationHeight)
		case errors.As(mismatch.Cause, &damage):
			err = s.replayAfterRepair(ctx, damage.FirstHeight)
		default:
			err = s.restoreApplication(ctx)
		}
		if err == nil && s.config.Executor.GetMismatch() != nil {
			err = sleep(ctx, retryInterval)
		}
		if err != nil {
			return err
		}
	}
	s.isCatchingUp.Store(false)
	s.setProblem("")
	return nil
}

// startChain runs InitChain if the node will execute block 1, and else restores a snapshot without it.
func (s *Syncer) startChain(ctx context.Context, hasTimedOut bool) error {
	hasFirstBlock := func(status *peerStatus) bool { return status.base == 1 && status.height >= 1 }
	isAtGenesis := s.peers.getMaxHeight() == 0 && (hasTimedOut || s.config.MayCommit(1))
	switch {
	case isAtGenesis || s.peers.countPeers(hasFirstBlock) > 0:
		return s.config.Executor.RepeatHandshake(ctx)
	case s.peers.countPeers(hasPruned(1)) > 0:
		return s.replacePrunedBlocks(ctx, 1)
	}
	return nil
}

// followApplication moves the store up to the application's height, or else replaces the built-in application's state.
func (s *Syncer) followApplication(ctx context.Context, height int64) error {
	checkpoint, err := s.obtainCheckpoint(ctx, hasBlock(height+1), height)
	if err == nil {
		return s.config.Executor.AdoptState(ctx, checkpoint)
	}
	if isFatal(err) {
		return err
	}
	if s.hasBuiltInApplication() {
		return s.restoreApplication(ctx)
	}
	s.setProblem(fmt.Sprintf("no peer proves block %d (%v); if none will, empty the data of node and application",
		height+1, err))
	return nil
}

func (s *Syncer) replayAfterRepair(ctx context.Context, height int64) error {
	isDamaged := func(d store.Damage) bool { return d.FirstHeight <= height && height <= d.LastHeight }
	switch {
	case !slices.ContainsFunc(s.config.Store.ListDamage(), isDamaged):
		return s.config.Executor.RepeatHandshake(ctx)
	case s.peers.needsSnapshot(height):
		return s.replacePrunedBlocks(ctx, height)
	}
	return nil
}

// restoreApplication takes any snapshot from which the stored blocks or those of peers continue.
func (s *Syncer) restoreApplication(ctx context.Context) error {
	return s.replacePrunedBlocks(ctx, max(1, s.config.Store.Base()-1))
}
