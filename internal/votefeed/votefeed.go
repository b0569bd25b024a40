// Package votefeed floods votes over the feeds of a mesh. It is a pure state machine.
//
// A node sends its own votes to eight peers or more. It verifies others in batches, and sends them to its subscribers.
// Prevotes stop at a quorum, and precommits reach every node, also after the decision, since any node may propose
// next. Each status lists the node's votes, so that package feed repairs whatever the flood has missed.
//
// A node sends only votes that it has verified, so an invalid signature convicts the peer that it came from.
package votefeed

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/votefeed/votestore"
)

// Listener receives the results, within the event loop.
type Listener interface {
	// OnVotes delivers verified votes of the current height, and the late precommits and skips of the previous one. It
	// delivers each polka and commit again as a whole, with this node's own votes.
	OnVotes(group *chain.VoteGroup)
	// OnConflict delivers two verified votes of one validator for different blocks in one slot, up to the current height.
	OnConflict(validatorIndex int, first, second chain.SignedMessage)
	// OnPeerHeight reports that peer claims to have committed height, which this node has not.
	OnPeerHeight(peer mesh.NodeID, height int64)
}

// Votes is one node's state. It ignores peers' votes until the first SetState.
type Votes struct {
	mesh     *mesh.Mesh
	feeds    *feed.Feeds
	listener Listener

	// The heights are nil before the first SetState, and previous also at genesis. The next height is tracked because
	// a node must serve it while it still executes the current block.
	previous, current, next *heightState
	appliedHeight           int64
	// peers is indexed by mesh.Peer.Index.
	peers []peerState

	// arrivals and unforwarded are the votes that were received, and verified, since flushedAt.
	arrivals    []arrival
	unforwarded []*chain.VoteGroup
	flushedAt   time.Duration
	flushTimer  *mesh.Timer
	// unechoed holds the own precommits that go to all peers when echoTimer fires.
	unechoed  []*chain.VoteGroup
	echoTimer *mesh.Timer
}

type heightState struct {
	*votestore.Store
	// earlyConflicts wait until the height begins, since evidence of a later height is refused.
	earlyConflicts []votestore.Conflict
	// decidedAt is mesh.Never until a commit is verified.
	decidedAt time.Duration
}

type peerState struct {
	// isFarBehind is set if the peer's last status showed that it discards this node's votes.
	isFarBehind bool
	// wasteLimiter bounds the signatures that are verified and then not stored.
	wasteLimiter *rate.Limiter
}

// New registers the protocol with feeds.
func New(m *mesh.Mesh, feeds *feed.Feeds, listener Listener) *Votes {
	v := &Votes{mesh: m, feeds: feeds, listener: listener}
	v.flushTimer, v.echoTimer = m.NewTimer(v.flushVotes), m.NewTimer(v.broadcastUnechoedVotes)
	feeds.Register(mesh.ProtocolVotes, topic{v})
	return v
}

// SetState moves to the height after state, which must be higher with each call. lastCommit is nil at genesis.
func (v *Votes) SetState(state *chain.State, lastCommit *chain.VoteGroup) {
	if v.next != nil {
		v.deliverConflicts(v.next.earlyConflicts)
	}
	if v.current == nil || v.current.Height < state.Height {
		// After a start or a catch-up, peers must not go on taking this node for one that is far behind.
		for _, peer := range v.mesh.GetPeers() {
			v.mesh.SendStatus(peer, flushInterval)
		}
	}
	v.previous, v.current, v.next = v.getOrCreateHeight(state.Height, state.LastValidators),
		v.getOrCreateHeight(state.Height+1, state.Validators), v.getOrCreateHeight(state.Height+2, state.NextValidators)
	v.SetAppliedHeight(state.Height)
	if lastCommit != nil && v.previous != nil {
		v.previous.AdoptCommit(lastCommit)
		v.applyUpdates(v.previous)
	}
	// Consensus has not seen what arrived before this height began, and after a catch-up not the last commit's rest.
	for _, height := range []*heightState{v.previous, v.current} {
		if height != nil {
			v.deliverVotes(height, height.ListVotes())
		}
	}
}

// SetRound records that consensus has entered round at the current height.
func (v *Votes) SetRound(round int32) {
	if v.current != nil && round > v.current.GetRound() {
		v.current.EnterRound(round)
	}
}

// SetAppliedHeight records the last applied block. Catch-up passes heights without a SetState.
func (v *Votes) SetAppliedHeight(height int64) { v.appliedHeight = max(v.appliedHeight, height) }

// GetCommit returns every known precommit for the decided block of a tracked height, or nil.
func (v *Votes) GetCommit(height int64) *chain.VoteGroup {
	state := v.getHeight(height)
	if state == nil {
		return nil
	}
	state.RequireCommit()
	v.verifyVotes(state)
	return state.GetCommit()
}

func (v *Votes) iterateHeights(yield func(*heightState) bool) {
	for _, state := range [...]*heightState{v.previous, v.current, v.next} {
		if state != nil && !yield(state) {
			return
		}
	}
}

// getHeight returns nil unless height is tracked.
func (v *Votes) getHeight(height int64) *heightState {
	for state := range v.iterateHeights {
		if state.Height == height {
			return state
		}
	}
	return nil
}

func (v *Votes) getOrCreateHeight(height int64, validators *chain.ValidatorSet) *heightState {
	if state := v.getHeight(height); state != nil || validators == nil {
		return state
	}
	return &heightState{Store: votestore.New(v.mesh.Self.ChainID, height, validators), decidedAt: mesh.Never}
}

// deliverVotes hands verified votes to consensus, if it can use them now.
func (v *Votes) deliverVotes(state *heightState, groups []*chain.VoteGroup) {
	for _, group := range groups {
		if state == v.current || state == v.previous && state.EndsCommitRound(group.Message) {
			v.listener.OnVotes(group)
		}
	}
}

func (v *Votes) deliverConflicts(conflicts []votestore.Conflict) {
	for _, conflict := range conflicts {
		v.listener.OnConflict(conflict.ValidatorIndex, conflict.First, conflict.Second)
	}
}

// topic implements feed.Topic.
type topic struct{ *Votes }

func (t topic) AddPeer(peer *mesh.Peer) {
	for len(t.peers) <= peer.Index {
		t.peers = append(t.peers, peerState{})
	}
	t.peers[peer.Index] = peerState{wasteLimiter: rate.NewLimiter(wastedVotesPerSecond, wastedVotesBurst)}
}

func (topic) RemovePeer(*mesh.Peer)    {}
func (topic) ResumeSending(*mesh.Peer) {}
