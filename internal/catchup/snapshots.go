package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/store"
)

// errNoSnapshot means that the peers that were asked supplied no snapshot that could be restored.
var errNoSnapshot = errors.New("no usable snapshot")

// isFatal reports whether an error that occurred with one peer would occur with all.
func isFatal(err error) bool {
	return errors.Is(err, chain.ErrUnknownRules) || errors.Is(err, store.ErrWriteFailed)
}

// replacePrunedBlocks restores a snapshot at or above minHeight, or reports why it cannot.
func (s *Syncer) replacePrunedBlocks(ctx context.Context, minHeight int64) error {
	if s.prunedHeight != minHeight {
		s.prunedHeight = minHeight
		s.snapshotTime = time.Now().Add(s.config.SnapshotDelay)
	}
	if time.Now().Before(s.snapshotTime) {
		s.client.refreshPeers(ctx)
		return nil
	}
	err := s.restoreAnyOffer(ctx, minHeight)
	if !errors.Is(err, errNoSnapshot) {
		return err
	}
	switch mismatch := s.config.Executor.GetMismatch(); {
	case ctx.Err() != nil:
	case mismatch != nil && errors.Is(mismatch.Cause, store.ErrPruned):
		s.setProblem(fmt.Sprintf("this node has pruned block %d: %v; if peers hold every block, empty the data of node "+
			"and application", minHeight, err))
	default:
		s.setProblem(fmt.Sprintf("peers have pruned block %d: %v", minHeight, err))
	}
	if errors.Is(err, errUntrusted) {
		return sleep(ctx, longSuspension)
	}
	return sleep(ctx, shortSuspension)
}

// watchForNextBlock returns a context that ends once the node has a verified block after its current height. One
// peer's word suffices to start the search for a snapshot, and must not keep the node from the blocks of another.
func (s *Syncer) watchForNextBlock(ctx context.Context, minHeight int64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	state, mismatch := s.config.Executor.State(), s.config.Executor.GetMismatch()
	if minHeight > state.Height+1 || mismatch != nil && mismatch.ApplicationHeight != state.Height {
		return ctx, cancel // That block leads into a gap, or the application cannot execute it.
	}
	go func() {
		defer cancel()
		for height := state.Height + 1; sleep(ctx, retryInterval) == nil && s.getHeight() < height; {
			if s.peers.countPeers(hasBlock(height)) == 0 {
				continue
			}
			fetched, err := s.fetchBlock(ctx, hasBlock(height), height)
			if err != nil {
				continue
			}
			if err = fetched.verifyCommit(state.ChainID, state.Validators); err == nil {
				return
			}
			s.rejectPeer(fetched.peer, err)
		}
	}()
	return ctx, cancel
}

func (s *Syncer) restoreAnyOffer(ctx context.Context, minHeight int64) error {
	searchContext, cancel := s.watchForNextBlock(ctx, minHeight)
	defer cancel()
	if s.hasBuiltInApplication() {
		ctx = searchContext // Only this application can always abandon a restore.
	}
	offers := s.fetchOffers(searchContext, isAbove(minHeight), minHeight, s.config.HaltHeight)
	var firstErr error
	for {
		verified, err := s.verifyAnyOffer(searchContext, offers)
		if err == nil {
			err = s.restoreOffer(ctx, verified)
		}
		firstErr = cmp.Or(firstErr, err)
		switch {
		case !errors.Is(err, errNoSnapshot):
			return err
		case searchContext.Err() != nil:
			return nil
		case verified == nil:
			return firstErr
		}
		offers = slices.DeleteFunc(offers, func(candidate *offer) bool { return candidate == verified.offer })
	}
}

// restoreOffer returns errNoSnapshot if another offer may be tried.
func (s *Syncer) restoreOffer(ctx context.Context, candidate *verifiedOffer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	transfer := s.startDownload(ctx, candidate.offer)
	s.isCatchingUp.Store(true)
	nextHeight := s.getHeight() + 1
	canFillGap := func(status *peerStatus) bool { return status.base > 0 && hasBlock(nextHeight)(status) }
	err := s.config.Executor.RestoreSnapshot(ctx, execution.Snapshot{
		Checkpoint: candidate.checkpoint, Description: candidate.description, Source: transfer,
		KeepsBlocks: s.peers.hasPeer(canFillGap),
	})
	switch {
	case err == nil:
		s.hasSkippedBlocks.Store(true)
		s.config.Logger.Info("restored a snapshot", "height", candidate.description.Height,
			"chunks", candidate.description.Chunks, "duration", time.Since(transfer.startTime))
	case errors.Is(err, execution.ErrStaleHeight):
		return nil
	case errors.Is(err, execution.ErrSnapshotRejected) && !isFatal(err):
		return fmt.Errorf("%w: %w", errNoSnapshot, err)
	}
	return err
}

// obtainCheckpoint returns the engine state of height from the store, or else from a peer that passes filter.
func (s *Syncer) obtainCheckpoint(ctx context.Context, filter peerFilter, height int64) (store.Checkpoint, error) {
	// The stored genesis state may be the one from before InitChain.
	if height > s.config.Executor.GetGenesisHeight() && height <= s.getHeight() {
		state, err := s.config.Store.LoadState(height)
		return store.Checkpoint{State: state}, err
	}
	checkpoint, err := store.Checkpoint{}, errNoPeer
	for _, peer := range s.peers.listPeers(filter) {
		checkpoint, err = s.fetchCheckpoint(ctx, peer, height)
		if err == nil || isFatal(err) {
			break
		}
	}
	return checkpoint, err
}
