// Package catchup brings a node with an old or empty disk to the network's height, from blocks or,
// where those are pruned, from a verified snapshot. It also serves both to peers. It works beside
// consensus: whichever obtains a block first applies it. docs/storage.md states the trust rule.
package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	protocolVersion             = 1
	requestChannel  p2p.Channel = 16
	responseChannel p2p.Channel = 17
	maxRequestBytes             = 64
	// maxResponseBytes holds the largest block with a result code per two bytes, or a 16 MiB chunk.
	maxResponseBytes = 2 * chain.MaxBlockBytesLimit
	// gossipGracePeriod is how long a node that is one block behind leaves the repair to gossip.
	gossipGracePeriod = 2 * time.Second
	// retryInterval separates attempts while peers are ahead but none delivers.
	retryInterval = 250 * time.Millisecond
)

// DefaultMaxBacklogBytes takes about two seconds to execute, and ten to download at 100 Mbit/s.
const DefaultMaxBacklogBytes = 128 << 20

// Config holds what a Syncer works on.
type Config struct {
	Host        *p2p.Host
	Executor    *execution.Executor
	Store       *store.Store
	Application abci.Application
	Logger      *slog.Logger
	Now         func() time.Time
	// TrustedHeight, if not zero, and TrustedHash name a block that the operator vouches for. Its
	// validators replace the node's own last ones as the root of trust for a snapshot.
	TrustedHeight int64
	TrustedHash   chain.Hash
	// MaxBacklogBytes, if not zero, lets the node restore a snapshot although peers still hold the next
	// block, when that saves more than this many bytes of blocks. The node then lacks those blocks.
	MaxBacklogBytes int64
	// Standby makes the node yield busy peers to other nodes, since its key's primary may be catching up too.
	Standby bool
	// HaltHeight, if not zero, is the last height to fetch.
	HaltHeight int64
	// MayCommit, if set, must allow a block that has no known successor. It must not block.
	MayCommit func(height int64) bool
}

// Syncer fetches and serves blocks and snapshots.
type Syncer struct {
	config       Config
	peers        *peerTable
	client       *client
	server       *server
	isCatchingUp atomic.Bool
	problem      atomic.Value
	// nextSkipTime is the earliest time of the next attempt to skip a backlog.
	nextSkipTime time.Time
}

// New registers the catch-up channels, so it must precede the host's Run.
func New(config Config) *Syncer {
	config.HaltHeight = cmp.Or(config.HaltHeight, math.MaxInt64)
	if config.MayCommit == nil {
		config.MayCommit = func(int64) bool { return true }
	}
	peers := newPeerTable()
	syncer := &Syncer{config: config, peers: peers, client: newClient(config.Host, peers), server: newServer(config)}
	config.Host.Register(requestChannel, p2p.Limits{
		Name: "catchup_request", Priority: p2p.PriorityNormal, MaxMessageBytes: maxRequestBytes, MaxQueueBytes: 64 * maxRequestBytes,
	}, syncer.server.handleRequest)
	config.Host.Register(responseChannel, p2p.Limits{
		Name: "catchup_response", Priority: p2p.PriorityLow, MaxMessageBytes: maxResponseBytes,
		MaxQueueBytes: (requestsPerPeer + 1) * max(int(config.Executor.State().Params.MaxBlockBytes), typicalChunkBytes),
	}, syncer.client.handleResponse)
	config.Host.OnPeerChange(func(peer p2p.Peer, connected bool) {
		if !connected {
			syncer.client.handleDisconnection(peer.ID)
		}
	})
	return syncer
}

// SetPeerHeight records a peer's unverified claim to have committed height. It does not block.
func (syncer *Syncer) SetPeerHeight(peer p2p.ID, height int64) { syncer.peers.setHeight(peer, height) }

// IsCatchingUp reports whether the node holds proof of a commit that it has not applied yet.
func (syncer *Syncer) IsCatchingUp() bool { return syncer.isCatchingUp.Load() }

// GetProblem returns why the node cannot advance, with the remedy, or an empty string.
func (syncer *Syncer) GetProblem() string {
	problem, _ := syncer.problem.Load().(string)
	return problem
}

// Run works until ctx ends. It returns an error only if the node cannot continue.
func (syncer *Syncer) Run(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return syncer.server.serveRequests(groupContext) })
	group.Go(func() error { return syncer.followPeers(groupContext) })
	if err := group.Wait(); !errors.Is(err, ctx.Err()) {
		return fmt.Errorf("catch-up: %w", err)
	}
	return nil
}

func (syncer *Syncer) getHeight() int64 { return syncer.config.Executor.State().Height }

func (syncer *Syncer) followPeers(ctx context.Context) error {
	for {
		if err := syncer.waitUntilBehind(ctx); err != nil {
			return err
		}
		startHeight := syncer.getHeight()
		err := syncer.syncBlocks(ctx)
		if err == nil && syncer.peers.needsSnapshot(syncer.getHeight()+1) {
			err = syncer.replacePrunedBlocks(ctx)
		}
		syncer.isCatchingUp.Store(false)
		if err != nil {
			return err
		}
		if syncer.getHeight() == startHeight {
			select {
			case <-ctx.Done():
			case <-time.After(retryInterval):
			}
		} else {
			syncer.problem.Store("")
		}
	}
}

// waitUntilBehind returns once a peer claims two more blocks, or one more for gossipGracePeriod.
func (syncer *Syncer) waitUntilBehind(ctx context.Context) error {
	var graceExpiry <-chan time.Time
	var graceHeight int64
	for ctx.Err() == nil {
		height := syncer.getHeight()
		switch lag := min(syncer.peers.getMaxHeight(), syncer.config.HaltHeight) - height; {
		case lag >= 2:
			return nil
		case lag < 1:
			graceExpiry = nil
		case graceExpiry == nil || graceHeight != height:
			graceExpiry, graceHeight = time.After(gossipGracePeriod), height
		}
		select {
		case <-ctx.Done():
		case <-syncer.peers.heightSignal:
		case <-graceExpiry:
			if syncer.getHeight() == graceHeight {
				return nil
			}
		}
	}
	return ctx.Err()
}

// rejectPeer disconnects a peer that sent provably wrong data.
func (syncer *Syncer) rejectPeer(peer p2p.ID, reason error) {
	syncer.config.Logger.Warn("peer sent invalid catch-up data", "peer", peer, "error", reason)
	syncer.peers.suspend(peer, longSuspension)
	syncer.config.Host.Disconnect(peer, reason)
}
