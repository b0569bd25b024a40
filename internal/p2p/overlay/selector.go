// Package overlay selects a node's peers in a mesh of bounded degree: whom to dial, accept and evict. Nodes need not
// agree on membership. It is a pure state machine: time and randomness are inputs, and dials and closures are results.
// See journal/decisions/mesh-topology.md.
package overlay

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// MaxDegree bounds a node's peers, apart from persistent peers and the validator nodes behind a sentry.
const MaxDegree = regularSlotCount + spareSlotCount + maxInboundCount

// ID is a node's public key.
type ID = [32]byte

// Outcome says how a dial or a connection has ended.
type Outcome uint8

// The outcomes.
const (
	// OutcomeFailed means that the node was unreachable or silent, or has broken the connection.
	OutcomeFailed Outcome = iota
	// OutcomeTimedOut means that the node accepted the socket, and did not finish the handshake.
	OutcomeTimedOut
	// OutcomeDeclined means that either end chose not to keep the connection.
	OutcomeDeclined
	// OutcomeDistant means that the round trip exceeded Dial.MaxRoundTrip.
	OutcomeDistant
)

// Peer describes an authenticated connection.
type Peer struct {
	ID ID
	// Validators are the distinct keys whose power the peer has proved.
	Validators []chain.Address
	// Subnet is equal for peers whose sockets come from one network.
	Subnet string
	// IsGuarded is set if the peer has appointed this node as its sentry.
	IsGuarded  bool
	IsOutbound bool
}

type peer struct {
	Peer
	isPersistent bool
}

// Selector holds one node's address book and peers. Each now is the time since the node's start.
type Selector struct {
	self          ID
	ownValidators []chain.Address
	random        *rand.Rand
	validators    *chain.ValidatorSet
	hasKeys       bool

	book addressBook
	// peers is in order of admission.
	peers      []*peer
	peerShares shareTable
	// guardedRanks caches rankGuardedPeers for peers. It is nil after a change of any input.
	guardedRanks map[ID]int
	churn        churnLimiter
	slots        [regularSlotCount + spareSlotCount]slot

	nextRetryAt, nextRotationAt, seedDialedAt time.Duration
	nextTurnoverAt                            [poolCount]time.Duration
	requestedAt, requestInterval              time.Duration
	// lacksCandidates is set if the last Plan found no working address for a regular slot.
	lacksCandidates bool
}

// NewSelector returns a selector that knows no address.
func NewSelector(self ID, random *rand.Rand) *Selector {
	s := &Selector{
		self: self, random: random, peerShares: shareTable{},
		churn: churnLimiter{expiryTimes: map[string]time.Duration{}},
		book:  addressBook{byID: map[ID]*entry{}, shares: shareTable{}},
	}
	s.nextRotationAt = s.addJitter(rotationInterval)
	return s
}

// addJitter returns 0.5 to 1.5 times interval.
func (s *Selector) addJitter(interval time.Duration) time.Duration {
	return interval/2 + time.Duration(s.random.Int64N(int64(interval)))
}

// SetValidators sets the powers by which nodes rank. validators may be nil.
func (s *Selector) SetValidators(validators *chain.ValidatorSet) {
	if validators != s.validators {
		s.validators, s.book.hasCurrentShares, s.guardedRanks = validators, false, nil
	}
}

// SetOwnValidators sets the keys whose power this node can prove.
func (s *Selector) SetOwnValidators(validators []chain.Address) { s.ownValidators = validators }

// SetPeerValidators replaces Peer.Validators of a connected peer.
func (s *Selector) SetPeerValidators(id ID, validators []chain.Address) {
	if connected := s.findPeer(id); connected != nil {
		s.peerShares.replace(id, connected.Validators, validators)
		connected.Validators, s.guardedRanks = validators, nil
	}
}

// GetPeerPower returns a peer's share of the power of its validators, or zero if id is no peer.
func (s *Selector) GetPeerPower(id ID) int64 {
	if connected := s.findPeer(id); connected != nil {
		return s.peerShares.computeShare(id, connected.Validators, s.validators).power
	}
	return 0
}

func (s *Selector) findPeer(id ID) *peer {
	for _, connected := range s.peers {
		if connected.ID == id {
			return connected
		}
	}
	return nil
}

// AddPeer decides on a connection, which replaces any other to the same node. The caller closes those of evicted.
func (s *Selector) AddPeer(now time.Duration, description Peer) (evicted []ID, isAdmitted bool) {
	known := s.book.byID[description.ID]
	added := &peer{Peer: description, isPersistent: known != nil && known.isPersistent}
	if known != nil {
		known.recordContact(now, added.IsOutbound)
	}
	isLimited := !added.IsOutbound && !added.isPersistent && s.rankPeer(added).power == 0
	if isLimited && !s.churn.canAdmit(now, added.Subnet) {
		return nil, false
	}
	victim, isAdmitted := s.decideAdmission(now, added)
	if !isAdmitted {
		return nil, false
	}
	if isLimited {
		s.churn.recordAdmission(now, added.Subnet)
	}
	if victim != nil {
		s.RemovePeer(now, victim.ID, OutcomeDeclined)
		evicted = append(evicted, victim.ID)
	}
	if replaced := s.findPeer(added.ID); replaced != nil {
		s.deletePeer(replaced)
	}
	s.peers, s.guardedRanks = append(s.peers, added), nil
	s.peerShares.replace(added.ID, nil, added.Validators)
	if known != nil {
		known.isConnected = true
		if added.IsOutbound {
			s.completeDial(now, known)
		}
	}
	return evicted, true
}

// RemovePeer records the end of a connection. It ignores a peer that the selector has evicted or closed.
func (s *Selector) RemovePeer(now time.Duration, id ID, outcome Outcome) {
	removed := s.findPeer(id)
	if removed == nil {
		return
	}
	s.deletePeer(removed)
	switch known := s.book.byID[id]; {
	case known == nil:
	case removed.IsOutbound || outcome == OutcomeDeclined:
		s.recordOutcome(now, known, outcome)
	default: // Only the dialer retries a lost connection, so that each is restored once.
		known.sharedUntil = 0
	}
}

func (s *Selector) deletePeer(removed *peer) {
	s.peers = slices.DeleteFunc(s.peers, func(other *peer) bool { return other == removed })
	s.peerShares.replace(removed.ID, removed.Validators, nil)
	s.guardedRanks = nil
	if known := s.book.byID[removed.ID]; known != nil {
		known.isConnected = false
		if removed.IsOutbound {
			s.releaseSlot(known)
		}
	}
}
