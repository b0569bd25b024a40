package gossip

import (
	"maps"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// A peer that leaves a heartbeat unanswered for answerTimeout is avoided until it is heard. One that was
	// behind is avoided for suspicionDuration.
	answerTimeout     = 700 * time.Millisecond
	suspicionDuration = 5 * time.Second
)

// peerHealth orders peers from the most to the least useful.
type peerHealth uint8

const (
	peerHealthy peerHealth = iota
	peerLagging
	peerSilent
)

// failureDetector judges validators by their signatures, and peers by their answers. It has no clock, lock or I/O.
// Its verdicts steer routes and timeouts, and no safety property depends on them.
type failureDetector struct {
	// lastSeenTimes holds, per validator, the latest time at which it is known to have been able to vote.
	lastSeenTimes map[chain.Address]time.Duration
	peers         map[p2p.ID]peerRecord
}

type peerRecord struct {
	// unansweredSince is the time of the oldest heartbeat without an answer, or zero.
	unansweredSince time.Duration
	// lag is how many heights the peer was behind this node at heardAt.
	lag     int64
	heardAt time.Duration
}

func newFailureDetector() *failureDetector {
	return &failureDetector{lastSeenTimes: map[chain.Address]time.Duration{}, peers: map[p2p.ID]peerRecord{}}
}

func (d *failureDetector) observeValidator(validator chain.Address, seenAt time.Duration) {
	d.lastSeenTimes[validator] = max(d.lastSeenTimes[validator], seenAt)
}

func (d *failureDetector) observeSigners(validators *chain.ValidatorSet, signers chain.Bitmap, seenAt time.Duration) {
	for index := range signers.All() {
		d.observeValidator(validators.At(index).Address, seenAt)
	}
}

// expireValidators forgets the validators that were last seen before horizon.
func (d *failureDetector) expireValidators(horizon time.Duration) {
	maps.DeleteFunc(d.lastSeenTimes, func(_ chain.Address, seenAt time.Duration) bool { return seenAt < horizon })
}

func (d *failureDetector) listReachable(validators *chain.ValidatorSet) chain.Bitmap {
	reachable := make(chain.Bitmap, (validators.Len()+7)/8)
	for validator := range d.lastSeenTimes {
		if index, isMember := validators.IndexOf(validator); isMember {
			reachable.Set(index)
		}
	}
	return reachable
}

func (d *failureDetector) observeHeartbeat(peer p2p.ID, now time.Duration) {
	if record := d.peers[peer]; record.unansweredSince == 0 {
		record.unansweredSince = now
		d.peers[peer] = record
	}
}

func (d *failureDetector) observeMessage(peer p2p.ID, lag int64, now time.Duration) {
	d.peers[peer] = peerRecord{lag: lag, heardAt: now}
}

func (d *failureDetector) wasHeard(peer p2p.ID, since time.Duration) bool {
	return d.peers[peer].heardAt >= since
}

// isQuiet reports whether nothing was heard from peer since the given time, and no heartbeat awaits its answer.
func (d *failureDetector) isQuiet(peer p2p.ID, since time.Duration) bool {
	return !d.wasHeard(peer, since) && d.peers[peer].unansweredSince == 0
}

func (d *failureDetector) removePeer(peer p2p.ID) { delete(d.peers, peer) }

func (d *failureDetector) getHealth(peer p2p.ID, now, repairDelay time.Duration) peerHealth {
	record := d.peers[peer]
	silence := now - record.unansweredSince
	switch {
	case record.unansweredSince > 0 && silence > max(answerTimeout, repairDelay):
		return peerSilent
	case record.lag > 1 && now-record.heardAt <= suspicionDuration:
		return peerLagging
	}
	return peerHealthy
}
