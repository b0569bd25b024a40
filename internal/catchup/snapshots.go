package catchup

import (
	"context"
	"errors"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/store"
)

// errNoSnapshot means that a peer supplied no snapshot that could be restored.
var errNoSnapshot = errors.New("no usable snapshot")

// replacePrunedBlocks restores a snapshot of a random peer that has pruned the next block.
func (syncer *Syncer) replacePrunedBlocks(ctx context.Context) error {
	height := syncer.getHeight()
	peer, candidateCount := syncer.peers.selectPeer(hasPruned(height + 1))
	if candidateCount == 0 {
		return nil
	}
	err := syncer.syncSnapshot(ctx, peer, height+1)
	if !errors.Is(err, errNoSnapshot) {
		return err
	}
	if ctx.Err() == nil {
		syncer.problem.Store(fmt.Sprintf("peers have pruned block %d: %v", height+1, err))
		syncer.config.Logger.Warn("peer has pruned the next block", "peer", peer, "height", height, "error", err)
	}
	syncer.peers.suspend(peer, longSuspension)
	return nil
}

// skipBacklog restores a snapshot if the blocks before it, at blockBytes each, exceed MaxBacklogBytes.
// Otherwise the time to return from an old backup would grow with the peers' retained window.
func (syncer *Syncer) skipBacklog(ctx context.Context, blockBytes int64) error {
	if syncer.config.MaxBacklogBytes == 0 || time.Now().Before(syncer.nextSkipTime) {
		return nil
	}
	minHeight := syncer.getHeight() + 1 + syncer.config.MaxBacklogBytes/blockBytes
	peer, candidateCount := syncer.peers.selectPeer(hasBlock(minHeight + 1))
	if candidateCount == 0 {
		return nil
	}
	err := syncer.syncSnapshot(ctx, peer, minHeight)
	syncer.nextSkipTime = time.Now().Add(longSuspension)
	if !errors.Is(err, errNoSnapshot) {
		return err
	}
	syncer.config.Logger.Debug("continuing with blocks", "peer", peer, "error", err)
	return nil
}

// syncSnapshot tries the peer's snapshots at or above minHeight. All chunks come from that peer, so a
// bad one has a known source, and many nodes that restore at once still spread over all servers.
func (syncer *Syncer) syncSnapshot(ctx context.Context, peer p2p.ID, minHeight int64) error {
	startTime := time.Now()
	snapshots, err := syncer.fetchSnapshotList(ctx, peer, minHeight)
	for _, description := range snapshots {
		var checkpoint store.Checkpoint
		if checkpoint, err = syncer.fetchCheckpoint(ctx, peer, int64(description.Height)); err != nil {
			continue
		}
		syncer.isCatchingUp.Store(true)
		switch err = syncer.restoreSnapshot(ctx, peer, description, checkpoint); {
		case err == nil:
			syncer.config.Logger.Info("restored a snapshot", "height", description.Height, "chunks", description.Chunks, "peer", peer, "duration", time.Since(startTime))
			return nil
		case errors.Is(err, execution.ErrStaleHeight):
			return nil
		case !errors.Is(err, execution.ErrSnapshotRejected):
			return err
		}
	}
	return fmt.Errorf("%w: %w", errNoSnapshot, err)
}

// fetchSnapshotList returns the peer's snapshots at or above minHeight, and an error if there are none.
func (syncer *Syncer) fetchSnapshotList(ctx context.Context, peer p2p.ID, minHeight int64) ([]*abci.Snapshot, error) {
	response, err := syncer.client.sendRequest(ctx, peer, &catchuppb.Request{Kind: catchuppb.Request_SNAPSHOT_LIST})
	if err != nil {
		return nil, err
	}
	var snapshots []*abci.Snapshot
	for _, encoded := range response.Snapshots[:min(len(response.Snapshots), maxListedSnapshots)] {
		snapshot := &abci.Snapshot{}
		if err := snapshot.Unmarshal(encoded); err != nil {
			return nil, fmt.Errorf("decode snapshot description: %w", err)
		}
		if int64(snapshot.Height) >= minHeight && int64(snapshot.Height) <= syncer.config.HaltHeight {
			snapshots = append(snapshots, snapshot)
		}
	}
	if len(snapshots) == 0 {
		return nil, fmt.Errorf("the peer's application offers no snapshot at or above height %d", minHeight)
	}
	return snapshots, nil
}

// fetchCheckpoint returns the engine state of height if it satisfies the trust rule.
func (syncer *Syncer) fetchCheckpoint(ctx context.Context, peer p2p.ID, height int64) (store.Checkpoint, error) {
	trusted, err := syncer.fetchTrustedState(ctx, peer)
	if err != nil {
		return store.Checkpoint{}, err
	}
	proof, err := syncer.fetchStateProof(ctx, peer, height)
	if err != nil {
		return store.Checkpoint{}, err
	}
	return store.Checkpoint{State: proof.state, Commit: proof.nextBlock.LastCommit}, checkTrust(proof, trusted, syncer.config.Now())
}

// fetchTrustedState returns the state before the operator's trusted block if the node has not reached it, or else its own.
func (syncer *Syncer) fetchTrustedState(ctx context.Context, peer p2p.ID) (*chain.State, error) {
	own, height := syncer.config.Executor.State(), syncer.config.TrustedHeight
	if height <= own.Height+1 {
		return own, nil
	}
	proof, err := syncer.fetchStateProof(ctx, peer, height-1)
	if err != nil {
		return nil, fmt.Errorf("fetch the block of trusted_height %d, which peers must still hold: %w", height, err)
	}
	if hash := proof.nextCommit.Block.Hash; hash != syncer.config.TrustedHash {
		return nil, fmt.Errorf("peer has block %v at trusted_height %d, but trusted_hash is %v", hash, height, syncer.config.TrustedHash)
	}
	return proof.state, nil
}

func (syncer *Syncer) fetchStateProof(ctx context.Context, peer p2p.ID, height int64) (*stateProof, error) {
	response, err := syncer.client.sendRequest(ctx, peer, &catchuppb.Request{Kind: catchuppb.Request_STATE_PROOF, Height: height})
	if err != nil {
		return nil, err
	}
	proof, err := decodeStateProof(response, syncer.config.Executor.State(), height)
	if err != nil {
		syncer.rejectPeer(peer, err)
	}
	return proof, err
}

func (syncer *Syncer) restoreSnapshot(ctx context.Context, peer p2p.ID, description *abci.Snapshot, checkpoint store.Checkpoint) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fetches := map[uint32]*future[*catchuppb.Response]{}
	fetchChunk := func(ctx context.Context, index uint32) ([]byte, error) {
		for ahead := index; ahead < description.Chunks && ahead-index < requestsPerPeer; ahead++ {
			if fetches[ahead] == nil {
				fetches[ahead] = startFuture(func() (*catchuppb.Response, error) {
					return syncer.client.sendRequest(ctx, peer, &catchuppb.Request{
						Kind: catchuppb.Request_SNAPSHOT_CHUNK, Height: checkpoint.State.Height, SnapshotFormat: description.Format, ChunkIndex: ahead,
					})
				})
			}
		}
		response, err := fetches[index].waitForValue(ctx)
		delete(fetches, index)
		return response.GetChunk(), err
	}
	return syncer.config.Executor.RestoreSnapshot(ctx, execution.Snapshot{
		Checkpoint: checkpoint, Description: description, Sender: peer.String(), FetchChunk: fetchChunk,
	})
}
