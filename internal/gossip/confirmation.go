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
func (gossip *Gossip) ConfirmCommit(onConfirmed func()) (isConfirmed bool) {
	gossip.runLocked(func() {
		gossip.confirmation = confirmation{}
		if isConfirmed = gossip.isQuorumReachable() || gossip.hasPeerAhead(); !isConfirmed {
			gossip.onConfirmed = onConfirmed
			gossip.sendHeartbeat(gossip.feeders[:], true)
			gossip.exchangeSightings()
		}
	})
	return isConfirmed
}

func (gossip *Gossip) hasPeerAhead() bool {
	for _, peer := range gossip.peers {
		if peer.height > gossip.current.height {
			return true
		}
	}
	return false
}

// checkConfirmation runs after each envelope of peer.
func (gossip *Gossip) checkConfirmation(peer *peerState) {
	if gossip.onConfirmed != nil && (peer.height > gossip.current.height || gossip.isQuorumReachable()) {
		gossip.events.push(gossip.onConfirmed)
		gossip.confirmation = confirmation{}
	}
}

// exchangeSightings uses random peers, like the repair of votes, so that sightings cross every path that votes cross.
func (gossip *Gossip) exchangeSightings() {
	if gossip.onConfirmed != nil {
		heartbeat := &gossippb.Heartbeat{Clock: int64(gossip.now()), IsMutual: true}
		gossip.sendEnvelope(&gossippb.Envelope{Heartbeat: heartbeat}, gossip.selectRandomPeers(confirmationFanout)...)
	}
}

// isQuorumReachable ignores the presumption after a start or a pause.
func (gossip *Gossip) isQuorumReachable() bool {
	gossip.markOwnValidator()
	horizon := gossip.getPresenceHorizon()
	if gossip.hasQuorumOf(func(entry sighting) bool { return entry.heardAt >= horizon }) {
		return true
	}
	// Over slow paths every sighting is old when it arrives. It then suffices that they keep arriving
	// until they postdate the first ones, which rules out old reports about validators that have stopped.
	if !gossip.hasQuorumOf(func(entry sighting) bool { return entry.reportedAt >= horizon }) {
		gossip.reportsSince = 0
		return false
	}
	if gossip.reportsSince == 0 {
		gossip.reportsSince = gossip.now()
	}
	return gossip.hasQuorumOf(func(entry sighting) bool { return entry.reportedAt >= horizon && entry.heardAt >= gossip.reportsSince })
}

// hasQuorumOf also accepts a quorum of the next validator set, which is all that the chain needs in
// order to go on: a validator that leaves the set may stop right after its last precommit.
func (gossip *Gossip) hasQuorumOf(matches func(sighting) bool) bool {
	var power, nextPower int64
	for index, entry := range gossip.voters[:gossip.tracked.Len()] {
		if matches(entry) {
			power += gossip.tracked.At(index).Power
		}
	}
	next := gossip.next.validators
	if hasQuorum := gossip.tracked.HasQuorum(power); hasQuorum || next.Hash() == gossip.tracked.Hash() {
		return hasQuorum
	}
	for index := range next.Len() {
		if validator := next.At(index); matches(gossip.voters[gossip.findTracked(validator.Address)]) {
			nextPower += validator.Power
		}
	}
	return next.HasQuorum(nextPower)
}
