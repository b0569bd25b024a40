package gossip

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
)

// confirmationFanout random peers exchange sightings with a waiting node at each heartbeat.
const confirmationFanout = 2

// confirmation is a wait for evidence that the current height may be committed now.
type confirmation struct {
	// onConfirmed is nil while nothing waits.
	onConfirmed func()
	// reportsSince is the time since which new sightings of a quorum have kept arriving, or zero.
	reportsSince time.Duration
}

// ConfirmCommit reports whether more than two thirds of the power is reachable, or a peer has
// committed the current height. If not, it calls onConfirmed on the Handler's goroutine as soon as
// either holds, unless SetState comes first.
func (g *Gossip) ConfirmCommit(onConfirmed func()) (isConfirmed bool) {
	g.runLocked(func() {
		g.confirmation = confirmation{}
		if isConfirmed = g.isQuorumReachable() || g.hasPeerAhead(); !isConfirmed {
			g.onConfirmed = onConfirmed
			g.sendHeartbeat(g.feeders[:], true)
			g.exchangeSightings()
		}
	})
	return isConfirmed
}

func (g *Gossip) hasPeerAhead() bool {
	for _, peer := range g.peers {
		if peer.height > g.current.height {
			return true
		}
	}
	return false
}

// checkConfirmation runs after each envelope of peer.
func (g *Gossip) checkConfirmation(peer *peerState) {
	if g.onConfirmed != nil && (peer.height > g.current.height || g.isQuorumReachable()) {
		g.events.push(g.onConfirmed)
		g.confirmation = confirmation{}
	}
}

// exchangeSightings uses random peers, like the repair of votes, so that sightings cross every path that votes cross.
func (g *Gossip) exchangeSightings() {
	if g.onConfirmed != nil {
		heartbeat := &gossippb.Heartbeat{Clock: int64(g.now()), IsMutual: true}
		g.sendEnvelope(&gossippb.Envelope{Heartbeat: heartbeat}, g.selectRandomPeers(confirmationFanout)...)
	}
}

// isQuorumReachable ignores the presumption after a start or a pause.
func (g *Gossip) isQuorumReachable() bool {
	g.markOwnValidator()
	horizon := g.getPresenceHorizon()
	if g.hasQuorumOf(func(entry sighting) bool { return entry.heardAt >= horizon }) {
		return true
	}
	// Over slow paths every sighting is old when it arrives. It then suffices that they keep arriving
	// until they postdate the first ones, which rules out old reports about validators that have stopped.
	if !g.hasQuorumOf(func(entry sighting) bool { return entry.reportedAt >= horizon }) {
		g.reportsSince = 0
		return false
	}
	if g.reportsSince == 0 {
		g.reportsSince = g.now()
	}
	return g.hasQuorumOf(func(entry sighting) bool { return entry.reportedAt >= horizon && entry.heardAt >= g.reportsSince })
}

// hasQuorumOf also accepts a quorum of the next validator set, which is all that the chain needs in
// order to go on: a validator that leaves the set may stop right after its last precommit.
func (g *Gossip) hasQuorumOf(matches func(sighting) bool) bool {
	var power, nextPower int64
	for index, entry := range g.voters[:g.tracked.Len()] {
		if matches(entry) {
			power += g.tracked.At(index).Power
		}
	}
	next := g.next.validators
	if hasQuorum := g.tracked.HasQuorum(power); hasQuorum || next.Hash() == g.tracked.Hash() {
		return hasQuorum
	}
	for index := range next.Len() {
		if validator := next.At(index); matches(g.voters[g.findTracked(validator.Address)]) {
			nextPower += validator.Power
		}
	}
	return next.HasQuorum(nextPower)
}
