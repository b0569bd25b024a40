// Package gossip spreads proposals, blocks and votes over the relays of package p2p.
//
// A proposer sends each erasure-coded chunk of its block to one relay, from which it reaches every node through a grid
// of subscriptions. A voter sends its vote to a few aggregators, which pass it to all relays, and each relay sends the
// votes that meet a threshold to its subscribers. None of this is reliable: a node that lacks something asks its peers,
// which delivers every vote and block over any path that exists.
//
// Packages votestore and blockfetch hold the data, router and grid.go choose the recipients, and failureDetector judges
// peers. Gossip connects them to the clock and the network.
//
// A node sends only votes that it has verified, so an invalid signature always convicts the peer
// that it came from.
package gossip

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/blockfetch"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/votefeed/votestore"
)

const (
	voteChannel      p2p.Channel = 1
	chunkChannel     p2p.Channel = 2
	routingChannel   p2p.Channel = 3
	statementChannel p2p.Channel = 5

	maxEnvelopeBytes = 4 << 20
	// maxChunkQueueDelay keeps the chunks of past heights from flooding a link that has just healed.
	maxChunkQueueDelay = 3 * time.Second
)

// Handler receives what the network delivers. Except for LoadBlock, its methods are called in order
// from one goroutine, and may block briefly.
type Handler interface {
	// OnProposal delivers a verified proposal of the current height.
	OnProposal(proposal chain.SignedMessage)
	// OnBlock delivers the bytes that match id.PartsHash. They must not be modified.
	OnBlock(height int64, id chain.BlockID, encoded []byte)
	// OnVotes delivers verified votes of the current height, and late precommits of the previous one. It delivers
	// each polka and commit again as a whole, with this node's own vote.
	OnVotes(group *chain.VoteGroup)
	// OnConflict delivers two verified votes of one validator for different blocks in one slot, up to the current height.
	OnConflict(validatorIndex int, first, second chain.SignedMessage)
	// OnPeerHeight reports that peer claims to have committed height, which this node has not.
	OnPeerHeight(peer p2p.ID, height int64)
	// OnReachability reports the reachable validators after each SetState and on each change. Just after a start
	// it reports nil, which means unknown.
	OnReachability(height int64, reachable chain.Bitmap)
	// LoadBlock returns a stored encoded block, or nil.
	LoadBlock(height int64, id chain.BlockID) []byte
}

// Options configures a Gossip.
type Options struct {
	ChainID string
	Handler Handler
	// The following may be nil, and are called like the methods of Handler.
	// OnStatements delivers verified statements of current and next validators.
	OnStatements func([]Statement)
	// OnRecoveryFrom delivers a payload of SendRecovery. origin has endorsed the node that sent it, or is zero.
	// It runs like a receiver of RegisterTopic.
	OnRecoveryFrom func(origin chain.Address, payload []byte)
	// OnBody reports that the proposer of the current height has started to send a body.
	OnBody func(height int64)
	// OnBlockProgress reports a new chunk of the block or body that the proposer of round has signed.
	OnBlockProgress func(height int64, round int32)
	// OnBadBlock reports that the data which the proposer has sent is not the block id.
	OnBadBlock func(height int64, id chain.BlockID)
	// OnCongestedValidators reports the validators of height that are slower than the quorum, and those that forward no
	// blocks.
	OnCongestedValidators func(height int64, congested, withholders chain.Bitmap)
	// OnPreference reports a change of the node that should propose for this validator.
	OnPreference func(Preference)
	// Signer is nil on a node without a key.
	Signer SignerProbe
	Hooks  Hooks
	Logger *slog.Logger
}

// links is what the parts of Gossip share. It needs no lock.
type links struct {
	sender
	chainID string
	router  *router
	// readBootClock is platform.ReadBootClock, except in tests on a fake clock.
	readBootClock func() time.Duration
	// state is that of the last SetState, or nil.
	state atomic.Pointer[chain.State]
}

// isMember reports whether validator is in the current or the next set.
func isMember(state *chain.State, validator chain.Address) bool {
	_, isCurrent := state.Validators.IndexOf(validator)
	_, isNext := state.NextValidators.IndexOf(validator)
	return isCurrent || isNext
}

// Gossip is one node's part in dissemination. Its methods are safe for concurrent use, do no I/O,
// and never call the Handler on the caller's stack.
type Gossip struct {
	Options
	*links
	messenger     *messenger
	statements    *poller
	topics        map[Topic]func(chain.Address, []byte) error
	isCongested   atomic.Bool
	appliedHeight atomic.Int64
	startedAt     time.Time
	events        eventQueue
	// Routed payloads have their own queues, so that they cannot delay votes, nor those of outsiders a halt proof.
	memberPayloads, outsiderPayloads eventQueue
	loads                            chan blockRequest
	// The timers are stopped while nothing waits for them, so an idle node wakes only for heartbeats.
	heartbeatTimer, resendTimer, forwardTimer, fetchTimer, verificationTimer, childTimer *time.Timer
	// verificationMutex keeps two goroutines from verifying the same votes. It is taken before mutex.
	verificationMutex sync.Mutex

	// mutex guards the fields below. No signature is verified while it is held.
	mutex sync.Mutex
	// The heights are nil before the first SetState, and previous also at genesis. The next height
	// is tracked because a relay must serve it while still executing the current block.
	previous, current, next *heightState
	params                  chain.Params
	peers                   map[p2p.ID]*peerState
	// guardedPeers are the peers whose sentry this node is.
	guardedPeers map[p2p.ID]chain.Address
	detector     *failureDetector
	// A backlog postpones requests for chunks at most until fetchDeadline, since any peer can imitate one.
	fetchDeadline time.Duration
	// Until catchUpUntil, a slow node that has just applied blocks may not know yet how far behind it still is.
	catchUpUntil time.Duration
	// isLeftToCatchUp is isProvablyBehind as of the last updateRoutes.
	isLeftToCatchUp            bool
	heartbeatCount             uint64
	sizeWindow                 sizeWindow
	grid                       grid
	childBatch                 [][]byte
	childBatchHeight           int64
	congestion                 congestionDetector
	siblings                   siblings
	serveLimiter, probeLimiter *rate.Limiter
	aggregation
	pace
	reachability
	repair
}

// heightState holds the proposals, votes and blocks of one height.
type heightState struct {
	*votestore.Store
	blockfetch.Fetcher
	congested, withholders chain.Bitmap
	// earlyConflicts wait until the height begins, since evidence of a later height is refused.
	earlyConflicts []votestore.Conflict
	// decidedAt is zero until a commit is verified.
	decidedAt                              time.Duration
	hasRequestedCommit, hasRequestedChunks bool
	// nextProgressAt is the earliest time of the next OnBlockProgress.
	nextProgressAt time.Duration
	// ownPrecommit is this node's latest for a block, or nil. It has been sent directly to precommitRecipients.
	ownPrecommit        *chain.VoteGroup
	precommitRecipients []p2p.ID
	// bodyIDs lists the bodies that the proposer of round 0 has sent ahead, including ownBodyID.
	bodyIDs   []chain.BlockID
	ownBodyID chain.BlockID
}

// peerState is what this node knows of a connected peer.
type peerState struct {
	p2p.Peer
	gridPeer
	challengeLimiter *rate.Limiter
	floodLimiter     *floodLimiter
	// inventorySentAt is the time of an inventory without an answer, or zero. It requires the mutex.
	inventorySentAt time.Duration
	// height and unusableRelayCount are what the peer last reported. They require the mutex.
	height             int64
	unusableRelayCount int
}

func newPeerState(peer p2p.Peer) *peerState {
	return &peerState{
		Peer: peer, challengeLimiter: rate.NewLimiter(challengesPerSecond, 2*challengesPerSecond),
		floodLimiter: newFloodLimiter(),
	}
}

// New registers the gossip channels with host, which must not be running yet.
func New(host *p2p.Host, options Options) *Gossip {
	gossip := newGossip(host, options)
	register := func(channel p2p.Channel, limits p2p.Limits, handle func(*peerState, []byte) error) {
		limits.ReusePayload = true
		host.Register(channel, limits, func(from p2p.ID, payload []byte) error {
			var peer *peerState
			gossip.runLocked(func() { peer = gossip.peers[from] })
			if peer == nil {
				return nil
			}
			return handle(peer, payload)
		})
	}
	register(voteChannel, p2p.Limits{
		Name: "votes", Priority: p2p.PriorityHigh, MaxMessageBytes: maxEnvelopeBytes, MaxQueueBytes: 1 << 20,
	}, gossip.handleEnvelope)
	register(chunkChannel, p2p.Limits{
		Name: "shards", Priority: p2p.PriorityNormal, MaxMessageBytes: maxChunkMessageBytes,
		MaxQueueBytes: blockfetch.MaxChunkCount * maxChunkMessageBytes, MaxQueueDelay: maxChunkQueueDelay,
	}, gossip.handleChunk)
	register(routingChannel, p2p.Limits{
		Name: "routed", Priority: p2p.PriorityNormal, MaxMessageBytes: MaxRoutedPayloadBytes + 512, MaxQueueBytes: 4 << 20,
	}, gossip.messenger.handleMessage)
	register(statementChannel, p2p.Limits{
		Name: "statements", Priority: p2p.PriorityNormal, MaxMessageBytes: maxEnvelopeBytes, MaxQueueBytes: 1 << 20,
	}, gossip.statements.handleMessage)
	host.OnPeerChange(gossip.handlePeerChange)
	return gossip
}

func newGossip(host *p2p.Host, options Options) *Gossip {
	g := &Gossip{
		Options: options, startedAt: time.Now(), topics: map[Topic]func(chain.Address, []byte) error{},
		links: &links{
			sender: sender{host, options.Hooks}, chainID: options.ChainID, router: newRouter(host),
			readBootClock: platform.ReadBootClock,
		},
		events: eventQueue{queued: make(chan struct{}, 1)}, loads: make(chan blockRequest, maxQueuedLoads),
		memberPayloads:   eventQueue{queued: make(chan struct{}, 1)},
		outsiderPayloads: eventQueue{queued: make(chan struct{}, 1)},
		heartbeatTimer:   newStoppedTimer(), resendTimer: newStoppedTimer(), forwardTimer: newStoppedTimer(),
		fetchTimer: newStoppedTimer(), verificationTimer: newStoppedTimer(), childTimer: newStoppedTimer(),
		peers: map[p2p.ID]*peerState{}, guardedPeers: map[p2p.ID]chain.Address{}, detector: newFailureDetector(),
		sizeWindow: sizeWindow{limit: chain.MaxBlockBytesLimit},
		repair:     repair{answerLimiter: rate.NewLimiter(repairBytesPerSecond, repairBurstBytes)},
	}
	g.grid = grid{host: host, router: g.router, peers: g.peers}
	g.serveLimiter = rate.NewLimiter(servedBytesPerSecond, servedBurstBytes)
	g.probeLimiter = rate.NewLimiter(rate.Every(minProbeInterval), 1)
	g.RegisterTopic(siblingTopic, g.receiveSiblingReport)
	g.messenger = newMessenger(g.links, g.deliverRouted)
	g.statements = newPoller(g.links, g.receiveStatements, options.Signer)
	return g
}

func newStoppedTimer() *time.Timer {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return timer
}

// now returns the monotonic time since New.
func (g *Gossip) now() time.Duration { return time.Since(g.startedAt) }

// Run drives the timers and calls the Handler until ctx ends.
func (g *Gossip) Run(ctx context.Context) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for _, queue := range []*eventQueue{&g.events, &g.memberPayloads, &g.outsiderPayloads} {
		goroutines.Go(func() { queue.dispatch(ctx) })
	}
	goroutines.Go(func() { g.serveStoredBlocks(ctx) })
	goroutines.Go(func() { g.statements.run(ctx) })
	goroutines.Go(func() { g.statements.runSignerCheck(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-g.heartbeatTimer.C:
			g.runLocked(g.sendHeartbeats)
		case <-g.resendTimer.C:
			g.runLocked(g.resendOwnVotes)
		case <-g.fetchTimer.C:
			g.runLocked(g.requestMissingBlocks)
		case <-g.childTimer.C:
			g.runLocked(g.flushChildBatch)
		case <-g.forwardTimer.C:
			g.forwardCollectedVotes()
		case <-g.verificationTimer.C:
			g.verifyVotes()
		}
	}
}

// runLocked runs action under the mutex, unless there is no state yet.
func (g *Gossip) runLocked(action func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.current != nil {
		action()
	}
}

func (g *Gossip) handlePeerChange(peer p2p.Peer, connected bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !connected {
		delete(g.peers, peer.ID)
		delete(g.guardedPeers, peer.ID)
		g.detector.removePeer(peer.ID)
		g.grid.children = excludeID(g.grid.children, peer.ID)
		if g.current != nil && slices.Contains(g.router.listUpstreamRelays(), peer.ID) {
			g.subscribeTo(g.updateUpstreamRelays())
		}
		return
	}
	g.peers[peer.ID] = newPeerState(peer)
	g.peers[peer.ID].lastRootChunk = g.grid.rootChunkCount
	if peer.IsGuarded {
		g.guardedPeers[peer.ID] = peer.Validator
	}
	if g.current != nil && peer.Outbound {
		g.exchangeHeights(peer.ID)
	}
	if g.current != nil && g.router.hasFewPeers() {
		g.updateRoutes()
	}
}

// SetState moves to the height after state. lastCommit is nil at genesis.
func (g *Gossip) SetState(state *chain.State, lastCommit *chain.VoteGroup) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isFirst := g.current == nil
	if !isFirst && g.current.Height > state.Height {
		return
	}
	if !isFirst {
		g.deliverConflicts(g.next.earlyConflicts)
	}
	g.host.SetValidators(state.Validators)
	g.state.Store(state)
	g.params = state.Params
	current := g.getOrCreateHeight(state.Height+1, state.Validators)
	g.previous = g.getOrCreateHeight(state.Height, state.LastValidators)
	g.current = current
	g.next = g.getOrCreateHeight(state.Height+2, state.NextValidators)
	g.scheduleRepair()
	g.sizeWindow.startHeight(g.now(), g.params.BlockInterval(), g.judgeBlock(state.LastBlockID))
	g.congestion.startHeight(g.now())
	g.fetchDeadline = g.now() + catchUpFetchDelay
	g.updateRoutes()
	if lastCommit != nil && g.previous != nil {
		g.previous.AdoptCommit(lastCommit)
		g.flushUpdates(g.previous)
		if !isFirst {
			g.statements.startHeight(g.params.BlockInterval())
		}
	}
	g.replayHeight(g.current)
	g.updateReachability(true)
	g.completeLastCommit()
	g.requestMissedCommit()
	if isFirst || g.isStalled() {
		g.heartbeatTimer.Reset(0)
	}
}

// SetRound records that consensus has entered round at the current height.
func (g *Gossip) SetRound(round int32) {
	g.runLocked(func() {
		if round > g.current.GetRound() {
			g.current.EnterRound(round)
			g.resendLastPrecommit()
			g.completeLastCommit()
		}
	})
}

func (g *Gossip) iterateHeights(yield func(*heightState) bool) {
	for _, state := range [...]*heightState{g.current, g.next, g.previous} {
		if state != nil && !yield(state) {
			return
		}
	}
}

// getHeight returns the tracked state of height, or nil.
func (g *Gossip) getHeight(height int64) *heightState {
	for state := range g.iterateHeights {
		if state.Height == height {
			return state
		}
	}
	return nil
}

func (g *Gossip) getOrCreateHeight(height int64, validators *chain.ValidatorSet) *heightState {
	if state := g.getHeight(height); state != nil || validators == nil {
		return state
	}
	return &heightState{Store: votestore.New(g.ChainID, height, validators)}
}

// replayHeight delivers what arrived while state was the next height.
func (g *Gossip) replayHeight(state *heightState) {
	g.announceBody(state)
	proposals, groups := state.ListMessages()
	for _, proposal := range proposals {
		g.deliverProposal(state, proposal)
	}
	for _, group := range groups {
		g.deliverVotes(state, group)
	}
	for _, block := range state.ListBlocks() {
		g.deliverBlock(state, block)
	}
	g.scheduleFetch()
}
