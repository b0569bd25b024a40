package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/store"
)

// errNoSnapshot means that the peers that were asked supplied no snapshot that could be restored.
var errNoSnapshot = errors.New("no usable snapshot")

// isFatal reports whether an error that occurred with one peer would occur with all.
func isFatal(err error) bool {
	return errors.Is(err, chain.ErrUnknownRules) || errors.Is(err, store.ErrWriteFailed)
}

// offer is a snapshot with the peers that list it.
type offer struct {
	description *abci.Snapshot
	encoded     string
	holders     []p2p.ID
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
	err := s.restoreFirstOffer(ctx, s.fetchOffers(ctx, isAbove(minHeight), minHeight, s.config.HaltHeight))
	if !errors.Is(err, errNoSnapshot) {
		return err
	}
	if ctx.Err() == nil {
		s.setProblem(fmt.Sprintf("peers have pruned block %d: %v", minHeight, err))
	}
	if errors.Is(err, errUntrusted) {
		return sleep(ctx, longSuspension)
	}
	return sleep(ctx, shortSuspension)
}

// fetchOffers returns the snapshots of some peers from minHeight to maxHeight, the newest first. Those that
// several peers list precede the others, since one peer may be lying, slow or about to fail.
func (s *Syncer) fetchOffers(ctx context.Context, filter peerFilter, minHeight, maxHeight int64) []*offer {
	request := &catchuppb.Request{Kind: catchuppb.Request_SNAPSHOT_LIST, Height: minHeight, MaxHeight: maxHeight}
	offers := map[string]*offer{}
	hasSnapshot := func(r *reply) bool { return len(r.Snapshots) > 0 }
	for _, answer := range s.client.pollPeers(ctx, filter, request, hasSnapshot) {
		for _, encoded := range answer.Snapshots[:min(len(answer.Snapshots), maxListedSnapshots)] {
			listed := cmp.Or(offers[string(encoded)], &offer{description: &abci.Snapshot{}, encoded: string(encoded)})
			err := listed.description.Unmarshal(encoded)
			height := int64(listed.description.Height)
			isUsable := err == nil && minHeight <= height && height <= maxHeight
			if isUsable && !slices.Contains(listed.holders, answer.peer) {
				listed.holders = append(listed.holders, answer.peer)
				offers[listed.encoded] = listed
			}
		}
	}
	return slices.SortedFunc(maps.Values(offers), func(a, b *offer) int {
		return cmp.Or(min(2, len(b.holders))-min(2, len(a.holders)),
			cmp.Compare(b.description.Height, a.description.Height))
	})
}

func (s *Syncer) restoreFirstOffer(ctx context.Context, offers []*offer) error {
	// A later offer may fail only because the first failure has suspended its peers.
	var firstErr error
	for _, candidate := range offers {
		startTime := time.Now()
		switch err := s.restoreOffer(ctx, candidate); {
		case err == nil:
			s.config.Logger.Info("restored a snapshot", "height", candidate.description.Height,
				"chunks", candidate.description.Chunks, "duration", time.Since(startTime))
			return nil
		case errors.Is(err, execution.ErrStaleHeight):
			return nil
		case !errors.Is(err, execution.ErrSnapshotRejected) || isFatal(err):
			return err
		case firstErr == nil:
			firstErr = err
		}
	}
	return fmt.Errorf("%w: %w", errNoSnapshot, cmp.Or(firstErr, errors.New("peers offer none")))
}

func (s *Syncer) restoreOffer(ctx context.Context, candidate *offer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	transfer := s.startDownload(ctx, candidate)
	checkpoint, err := s.obtainCheckpoint(ctx, transfer.isHolder, int64(candidate.description.Height))
	if err != nil {
		return fmt.Errorf("%w: %w", execution.ErrSnapshotRejected, err)
	}
	s.isCatchingUp.Store(true)
	nextHeight := s.getHeight() + 1
	canFillGap := func(status *peerStatus) bool { return status.base > 0 && hasBlock(nextHeight)(status) }
	return s.config.Executor.RestoreSnapshot(ctx, execution.Snapshot{
		Checkpoint: checkpoint, Description: candidate.description, Source: transfer,
		KeepsBlocks: s.peers.hasPeer(canFillGap),
	})
}

// obtainCheckpoint returns the engine state of height from the store, or else from a peer that passes filter.
func (s *Syncer) obtainCheckpoint(ctx context.Context, filter peerFilter, height int64) (store.Checkpoint, error) {
	if height <= s.getHeight() {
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
