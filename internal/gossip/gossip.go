// Package gossip spreads proposals, blocks and votes over the relays of package p2p.
//
// A proposer sends one erasure-coded shard of its block to each relay, which forwards it to every
// node. A voter sends its vote to a few aggregators, which rotate among the relays. An aggregator
// that completes a threshold sends the bundle to all relays, and each relay passes it to the nodes
// that subscribe to it. None of this is reliable: a node whose round stalls exchanges inventories
// with its peers, which delivers every vote over any path that exists.
//
// A node sends only votes that it has verified, so an invalid signature always convicts the peer
// that it came from.
package gossip

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	voteChannel    p2p.Channel = 1
	shardChannel   p2p.Channel = 2
	routingChannel p2p.Channel = 3

	maxEnvelopeBytes = 4 << 20
)

// Handler receives what the network delivers. Except for LoadBlock, its methods are called in order
// from one goroutine, and may block briefly.
type Handler interface {
	// OnProposal delivers a verified proposal of the current height.
	OnProposal(proposal chain.SignedMessage)
	// OnBlock delivers the bytes that match id.PartsHash. They must not be modified.
	OnBlock(height int64, id chain.BlockID, encoded []byte)
	// OnVotes delivers verified votes of the current height, and late precommits of the previous one.
	OnVotes(group *chain.VoteGroup)
	// OnConflict delivers two verified votes of one validator in one slot.
	OnConflict(validatorIndex int, first, second chain.SignedMessage)
	// OnRecovery delivers a payload of SendRecovery.
	OnRecovery(payload []byte)
	// OnPeerHeight reports that peer claims to have committed height, which this node has not.
	OnPeerHeight(peer p2p.ID, height int64)
	// OnReachability reports the reachable validators after each SetState and on each change.
	OnReachability(height int64, reachable chain.Bitmap)
	// LoadBlock returns a stored encoded block, or nil.
	LoadBlock(height int64, id chain.BlockID) []byte
}

// Options configures a Gossip.
type Options struct {
	ChainID string
	// Validator is the consensus address that this node votes for, or zero.
	Validator chain.Address
	Handler   Handler
	Logger    *slog.Logger
}

// Gossip is one node's part in dissemination. Its methods are safe for concurrent use, do no I/O,
// and never call the Handler on the caller's stack.
type Gossip struct {
	Options
	host      *p2p.Host
	startedAt time.Time
	events    eventQueue
	loads     chan blockLoad
	// The timers are stopped while nothing waits for them, so an idle node wakes only for heartbeats.
	heartbeatTimer, resendTimer, forwardTimer, fetchTimer *time.Timer

	mutex sync.Mutex
	// The heights are nil before the first SetState, and previous also at genesis. The next height
	// is tracked because a relay must serve it while still executing the current block.
	previous, current, next *heightState
	params                  chain.Params
	peers                   map[p2p.ID]*peerState
	aggregation
	confirmation
	heartbeats
	pace
	repair
	presence
	routing
}

// peerState is what this node knows of a connected peer.
type peerState struct {
	p2p.Peer
	peerHeartbeats
	peerRouting
	// height is the height that the peer last said it was deciding, or zero.
	height int64
}

// New registers the gossip channels with host, which must not be running yet.
func New(host *p2p.Host, options Options) *Gossip {
	gossip := newGossip(host, options)
	register := func(channel p2p.Channel, limits p2p.Limits, handle func(*peerState, []byte) error) {
		limits.ReusePayload = true
		host.Register(channel, limits, func(from p2p.ID, payload []byte) error {
			gossip.mutex.Lock()
			defer gossip.mutex.Unlock()
			if peer := gossip.peers[from]; peer != nil && gossip.current != nil {
				return handle(peer, payload)
			}
			return nil
		})
	}
	register(voteChannel, p2p.Limits{
		Name: "votes", Priority: p2p.PriorityHigh, MaxMessageBytes: maxEnvelopeBytes, MaxQueueBytes: 1 << 20,
	}, gossip.handleEnvelope)
	register(shardChannel, p2p.Limits{
		Name: "shards", Priority: p2p.PriorityNormal, MaxMessageBytes: maxShardMessageBytes, MaxQueueBytes: maxShardCount * maxShardMessageBytes,
	}, gossip.handleShard)
	register(routingChannel, p2p.Limits{
		Name: "routed", Priority: p2p.PriorityNormal, MaxMessageBytes: MaxRoutedPayloadBytes + 128, MaxQueueBytes: 4 << 20,
	}, gossip.handleRouted)
	host.OnPeerChange(gossip.handlePeerChange)
	return gossip
}

func newGossip(host *p2p.Host, options Options) *Gossip {
	return &Gossip{
		Options: options, host: host, startedAt: time.Now(), presence: presence{isVoting: true}, peers: map[p2p.ID]*peerState{},
		events: eventQueue{queued: make(chan struct{}, 1)}, loads: make(chan blockLoad, maxQueuedLoads),
		heartbeatTimer: time.NewTimer(0), resendTimer: newStoppedTimer(), forwardTimer: newStoppedTimer(), fetchTimer: newStoppedTimer(),
		repair:  repair{answerLimiter: rate.NewLimiter(repairBytesPerSecond, repairBurstBytes)},
		routing: newRouting(options.Handler), heartbeats: heartbeats{subscribers: map[p2p.ID]time.Duration{}},
	}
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
	goroutines.Go(func() { g.events.dispatch(ctx) })
	goroutines.Go(func() { g.serveStoredBlocks(ctx) })
	for {
		var action func()
		select {
		case <-ctx.Done():
			return nil
		case <-g.heartbeatTimer.C:
			action = g.sendHeartbeats
		case <-g.resendTimer.C:
			action = g.resendOwnVotes
		case <-g.forwardTimer.C:
			action = g.forwardCollectedVotes
		case <-g.fetchTimer.C:
			action = g.requestMissingBlocks
		}
		g.runLocked(action)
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
		delete(g.subscribers, peer.ID)
		g.replaceFeeder(peer.ID)
		return
	}
	state := &peerState{Peer: peer}
	g.peers[peer.ID] = state
	if g.current != nil && peer.Outbound {
		g.exchangeHeights(state)
	}
}

// SetState moves to the height after state. lastCommit is nil at genesis.
func (g *Gossip) SetState(state *chain.State, lastCommit *chain.VoteGroup) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.current != nil && g.current.height > state.Height {
		return
	}
	g.host.SetValidators(state.Validators)
	g.params = state.Params
	g.previous, g.current, g.next = g.getOrCreateHeight(state.Height, state.LastValidators),
		g.getOrCreateHeight(state.Height+1, state.Validators), newHeightState(state.Height+2, state.NextValidators)
	g.trackValidators(state.Validators, state.NextValidators)
	g.confirmation = confirmation{}
	g.scheduleRepair()
	if lastCommit != nil && g.previous != nil {
		g.adoptCommit(g.previous, lastCommit)
	}
	g.replayHeight(g.current)
	g.updateReachability(true)
	g.completeLastCommit()
	if g.isStalled() || g.heartbeatCount == 0 {
		g.heartbeatTimer.Reset(0)
	}
}

// SetRound records that consensus has entered round at the current height.
func (g *Gossip) SetRound(round int32) {
	g.runLocked(func() {
		if round > g.current.enteredRound {
			g.current.enterRound(round)
			g.completeLastCommit()
		}
	})
}

// getHeight returns the tracked state of height, or nil.
func (g *Gossip) getHeight(height int64) *heightState {
	for _, state := range [...]*heightState{g.current, g.next, g.previous} {
		if state != nil && state.height == height {
			return state
		}
	}
	return nil
}

func (g *Gossip) getOrCreateHeight(height int64, validators *chain.ValidatorSet) *heightState {
	if state := g.getHeight(height); state != nil || validators == nil {
		return state
	}
	return newHeightState(height, validators)
}

// replayHeight delivers what arrived while state was the next height.
func (g *Gossip) replayHeight(state *heightState) {
	for _, round := range state.listRounds() {
		for _, proposal := range round.proposals {
			g.deliverProposal(state, proposal.SignedMessage)
		}
		for _, tally := range round.tallies {
			g.deliverVotes(state, tally, tally.verified)
		}
	}
	for _, block := range state.blocks {
		g.deliverBlock(state, block)
	}
	g.scheduleFetch()
}
