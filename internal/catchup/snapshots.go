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

// syncSnapshot tries the snapshots of one random peer. All chunks come from that peer, so a bad one
// has a known source, and many nodes that restore at once still spread over all servers.
func (syncer *Syncer) syncSnapshot(ctx context.Context) error {
	startTime := time.Now()
	peer, candidateCount := syncer.peers.selectPeer(hasPruned(syncer.getHeight() + 1))
	if candidateCount == 0 {
		return nil
	}
	snapshots, err := syncer.fetchSnapshotList(ctx, peer)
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
	if ctx.Err() == nil {
		syncer.config.Logger.Warn("peer has pruned the next block and supplied no usable snapshot", "peer", peer, "height", syncer.getHeight(), "error", err)
	}
	syncer.peers.suspend(peer, longSuspension)
	return nil
}

// fetchSnapshotList returns the peer's snapshots above the node's height, and an error if there are none.
func (syncer *Syncer) fetchSnapshotList(ctx context.Context, peer p2p.ID) ([]*abci.Snapshot, error) {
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
		if int64(snapshot.Height) > syncer.getHeight() {
			snapshots = append(snapshots, snapshot)
		}
	}
	if len(snapshots) == 0 {
		return nil, errors.New("the peer's application offers no snapshot above this height")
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
