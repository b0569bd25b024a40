// Package catchup brings a node with an old or empty disk to the network's height, from blocks or,
// where those are pruned, from a verified snapshot. It also repairs damaged blocks, and serves peers.
// It works beside consensus: whichever obtains a block first applies it. docs/design/storage.md states the trust rule.
package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	protocolVersion             = 2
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

// ArchiveSnapshotDelay is ample for connecting to the known peers, and short of the 30 s in which a halt must end.
const ArchiveSnapshotDelay = 10 * time.Second

// Assembler builds recent blocks from the transactions that a node already holds.
type Assembler interface {
	// FindHint returns what another node's AssembleBlock needs, or nil.
	FindHint(height int64, id chain.BlockID) []byte
	// CanAssemble reports whether the node receives the transactions of new blocks.
	CanAssemble() bool
	// AssembleBlock returns the block's encoding, or nil once no part of it arrives.
	AssembleBlock(ctx context.Context, height int64, id chain.BlockID, hint []byte) []byte
}

// Config holds what a Syncer works on.
type Config struct {
	Host        *p2p.Host
	Executor    *execution.Executor
	Store       *store.Store
	Application abci.Application
	Logger      *slog.Logger
	Now         func() time.Time
	// Assembler may be nil.
	Assembler Assembler
	// GenesisState, if set, has the validators from which the links start.
	GenesisState *chain.State
	// GenesisValidatorsHash is that of the set in the genesis file, before InitChain.
	GenesisValidatorsHash chain.Hash
	// PollTrustRoot is that of the signer's client, or nil on a node without a key.
	PollTrustRoot func() (root *proof.TrustRoot, isConnected bool)
	// ExpectsPeers is set if the configuration names any peer.
	ExpectsPeers bool
	// Trusted replaces the node's own last block as the root of trust, until the node reaches it.
	Trusted execution.TrustedBlock
	// TrustedProofPath, if set, keeps the proof of Trusted for a sync after peers have pruned it.
	TrustedProofPath string
	// MaxBacklogBytes, if not zero, lets the node restore a snapshot although peers still hold the next
	// block, when that saves more than this many bytes of blocks. The node fetches those later.
	MaxBacklogBytes int64
	// SnapshotDelay is how long the node waits for a peer with the next block, once all others have pruned it.
	SnapshotDelay time.Duration
	// Standby makes the node yield busy peers to other nodes, since its key's primary may be catching up too.
	Standby bool
	// HaltHeight, if not zero, is the last height to fetch.
	HaltHeight int64
	// MayCommit, if set, must allow a block that has no known successor. It must not block.
	MayCommit func(height int64) bool
	// HasRespondingQuorum, if set, reports whether nodes of over two thirds of the power answer, voting or not.
	HasRespondingQuorum func() bool
	// GetLoad, if set, returns the utilization of the node's processor or uplink, from 0 to 1.
	GetLoad func() float64
	// RunInBackground, if set, is that of platform.Environment.
	RunInBackground func(work func())
	// SendToValidator passes payload to HandleRoutedMessage at the nodes of a validator, if it can.
	SendToValidator func(to chain.Address, payload []byte)
}

// Syncer fetches and serves blocks and snapshots.
type Syncer struct {
	config  Config
	peers   *peerTable
	client  *client
	server  *server
	reports stateReports
	// hasSkippedBlocks is set until maintainLinks has seen it.
	hasSkippedBlocks       atomic.Bool
	isCatchingUp           atomic.Bool
	problem, repairProblem atomic.Value
	// hintCount counts the fetches that have a hint, and so no outstanding request.
	hintCount atomic.Int64
	// recentBlockBytes is a maximum that decays with each fetched block.
	recentBlockBytes atomic.Int64
	// backfillTime, of platform.ReadBootClock, is the earliest time at which skipped blocks are fetched.
	backfillTime atomic.Int64
	// snapshotTime is the earliest time at which a snapshot may replace the block of prunedHeight.
	prunedHeight int64
	snapshotTime time.Time
	// gapHeight is the last result of findProvenGap.
	gapHeight int64
	// fetchTimes holds when canFetchBlock last obtained each block. Only a mismatch adds heights, a few for each gap.
	fetchTimes map[int64]time.Time
}

// New registers the catch-up channels, so it must precede the host's Run.
func New(config Config) *Syncer {
	config.HaltHeight = cmp.Or(config.HaltHeight, math.MaxInt64)
	if config.MayCommit == nil {
		config.MayCommit = func(int64) bool { return true }
	}
	if config.HasRespondingQuorum == nil {
		config.HasRespondingQuorum = func() bool { return false }
	}
	if config.GetLoad == nil {
		config.GetLoad = func() float64 { return 0 }
	}
	if config.RunInBackground == nil {
		config.RunInBackground = func(work func()) { work() }
	}
	peers := newPeerTable(config.Host.EstimateRoundTrip)
	syncer := &Syncer{config: config, peers: peers, client: newClient(config.Host, peers), server: newServer(config),
		fetchTimes: map[int64]time.Time{}}
	config.Executor.SetOutcomeCollector(syncer.collectOutcome)
	config.Host.Register(requestChannel, p2p.Limits{
		Name: "catchup_request", Priority: p2p.PriorityNormal, MaxMessageBytes: maxRequestBytes,
		MaxQueueBytes: 64 * maxRequestBytes,
	}, syncer.server.handleRequest)
	config.Host.Register(responseChannel, p2p.Limits{
		Name: "catchup_response", Priority: p2p.PriorityLow, MaxMessageBytes: maxResponseBytes,
		MaxQueueBytes: (requestsPerPeer + 1) * chain.MaxBlockBytesLimit,
	}, syncer.client.handleResponse)
	config.Host.OnPeerChange(func(peer p2p.Peer, connected bool) {
		if connected {
			peers.setHeight(peer.ID, 0)
			return
		}
		peers.removePeer(peer.ID)
		syncer.client.failCalls(peer.ID)
	})
	return syncer
}

// SetPeerHeight records a peer's unverified claim to have committed height. It does not block.
func (s *Syncer) SetPeerHeight(peer p2p.ID, height int64) { s.peers.setHeight(peer, height) }

// IsCatchingUp reports whether the node knows of a commit that its application has not applied yet.
func (s *Syncer) IsCatchingUp() bool {
	return s.isCatchingUp.Load() || s.getApplicationProblem() != "" || s.isBelowTrustedBlock()
}

// GetProblem returns why the node cannot advance or lacks blocks, with the remedy, or an empty string.
func (s *Syncer) GetProblem() string {
	syncProblem, _ := s.problem.Load().(string)
	problems := []string{s.GetTrustProblem(), s.getApplicationProblem(), syncProblem}
	if damage := s.config.Store.ListDamage(); len(damage) > 0 {
		problems = append(problems, fmt.Sprintf(
			"blocks %d to %d are damaged or missing, until a peer supplies them or storage.retain_blocks prunes them",
			damage[0].FirstHeight, damage[0].LastHeight))
	}
	repairProblem, _ := s.repairProblem.Load().(string)
	problems = append(problems, repairProblem, s.getEventProblem(), s.getLinkProblem())
	return strings.Join(slices.DeleteFunc(problems, func(problem string) bool { return problem == "" }), "; ")
}

// setProblem logs problem unless it is the current one.
func (s *Syncer) setProblem(problem string) {
	if s.problem.Swap(problem) != problem && problem != "" {
		s.config.Logger.Warn("cannot catch up", "height", s.getHeight(), "problem", problem)
	}
}

// Run works until ctx ends. It returns an error only if the node cannot continue.
func (s *Syncer) Run(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return s.server.serveRequests(groupContext) })
	group.Go(func() error { return s.followPeers(groupContext) })
	group.Go(func() error { return s.repairDamage(groupContext) })
	group.Go(func() error { return s.confirmStoredEvents(groupContext) })
	group.Go(func() error { return s.saveTrustedProof(groupContext) })
	group.Go(func() error { return s.maintainLinks(groupContext) })
	group.Go(func() error { return s.scrubStore(groupContext) })
	if err := group.Wait(); !errors.Is(err, ctx.Err()) {
		return fmt.Errorf("catch-up: %w", err)
	}
	return nil
}

func (s *Syncer) getHeight() int64 { return s.config.Executor.State().Height }

func (s *Syncer) hasKey() bool { return s.config.Host.GetValidator() != chain.Address{} }

func (s *Syncer) hasBuiltInApplication() bool {
	_, isBuiltIn := s.config.Application.(fastpath.Checkpointer)
	return isBuiltIn
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

func (s *Syncer) followPeers(ctx context.Context) error {
	pipeline := &blockPipeline{
		Syncer: s, fetches: map[int64]*future[*fetchedBlock]{}, backlog: backlogSkipper{Syncer: s},
	}
	err := s.resolveMismatch(ctx)
	for err == nil {
		if err := s.waitUntilBehind(ctx); err != nil {
			return err
		}
		startHeight := s.getHeight()
		err = pipeline.syncBlocks(ctx)
		if err == nil && s.peers.needsSnapshot(s.getHeight()+1) {
			err = s.replacePrunedBlocks(ctx, s.getHeight()+1)
		}
		s.isCatchingUp.Store(false)
		if s.getHeight() > startHeight {
			s.setProblem("")
		} else if err == nil {
			err = sleep(ctx, retryInterval)
		}
	}
	return err
}

// waitUntilBehind returns once a peer claims two more blocks, or one more for gossipGracePeriod.
func (s *Syncer) waitUntilBehind(ctx context.Context) error {
	var graceExpiry <-chan time.Time
	var graceHeight int64
	for ctx.Err() == nil {
		height := s.getHeight()
		switch lag := min(s.peers.getMaxHeight(), s.config.HaltHeight) - height; {
		case lag >= 2:
			return nil
		case lag < 1:
			graceExpiry = nil
		case graceExpiry == nil || graceHeight != height:
			graceExpiry, graceHeight = time.After(gossipGracePeriod), height
		}
		select {
		case <-ctx.Done():
		case <-s.peers.heightSignal:
		case <-graceExpiry:
			if s.getHeight() == graceHeight {
				return nil
			}
		}
	}
	return ctx.Err()
}

// rejectPeer disconnects a peer that sent provably wrong data.
func (s *Syncer) rejectPeer(peer p2p.ID, reason error) {
	s.config.Logger.Warn("peer sent invalid catch-up data", "peer", peer, "error", reason)
	s.peers.suspend(peer, longSuspension)
	s.config.Host.Disconnect(peer, reason)
}
