package gossip

import (
	"bytes"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
)

const (
	// presenceTimeout covers one heartbeat to a relay, two between relays and one back, with slack.
	presenceTimeout = 2500 * time.Millisecond
	// A gap of pauseThreshold between two heartbeats means that this process was paused. For
	// backlogDuration after that it reads messages whose senders may have stopped long ago.
	pauseThreshold  = presenceTimeout / 2
	backlogDuration = 300 * time.Millisecond
	hashPrefixBytes = 8
)

// presence tracks when each validator was last heard of, by anyone. Reports are not signed, so no
// safety property may depend on them.
type presence struct {
	// The tables index the members of tracked, and then joining: those that only the next set has.
	tracked     *chain.ValidatorSet
	joining     []chain.Address
	trackedHash []byte
	// voters has the times at which a validator was able to vote, and witnesses those at which it had
	// precommitted no block at this node's height or above.
	voters, witnesses   sightings
	isVoting, isWitness bool
	// Everyone counts as reachable until presumedUntil, while this node has had no time to hear.
	presumedUntil, backlogUntil time.Duration
	reachable                   chain.Bitmap
}

// SetVoting sets whether this node tells others that its validator is present. The default is true.
func (gossip *Gossip) SetVoting(isVoting bool) {
	gossip.mutex.Lock()
	defer gossip.mutex.Unlock()
	gossip.isVoting = isVoting
}

// SetWitness sets whether this node tells others that its validator has precommitted no block at the
// current height or above. The default is false.
func (gossip *Gossip) SetWitness(isWitness bool) {
	gossip.mutex.Lock()
	defer gossip.mutex.Unlock()
	gossip.isWitness = isWitness
}

// detectPause discounts what this node knew before a pause, and what was sent to it meanwhile.
func (gossip *Gossip) detectPause() {
	if now := gossip.now(); now-gossip.lastHeartbeatAt > pauseThreshold {
		gossip.presumedUntil, gossip.backlogUntil = now+presenceTimeout, now+backlogDuration
	}
}

// trackValidators carries the sightings over to the indexes of new validator sets.
func (gossip *Gossip) trackValidators(validators, next *chain.ValidatorSet) {
	hash, nextHash := validators.Hash(), next.Hash()
	trackedHash, joining := hash[:hashPrefixBytes], []chain.Address(nil)
	if nextHash != hash {
		joining = slices.DeleteFunc(listAddresses(next), func(address chain.Address) bool {
			_, isMember := validators.IndexOf(address)
			return isMember
		})
	}
	if len(joining) > 0 {
		trackedHash = slices.Concat(trackedHash, nextHash[:hashPrefixBytes])
	}
	if gossip.tracked == nil {
		gossip.presumedUntil = gossip.now() + presenceTimeout
	} else if bytes.Equal(trackedHash, gossip.trackedHash) {
		return
	}
	var oldIndexes []int
	for _, address := range slices.Concat(listAddresses(validators), joining) {
		oldIndexes = append(oldIndexes, gossip.findTracked(address))
	}
	gossip.tracked, gossip.joining, gossip.trackedHash = validators, joining, trackedHash
	gossip.voters, gossip.witnesses = gossip.voters.reorder(oldIndexes), gossip.witnesses.reorder(oldIndexes)
}

func listAddresses(validators *chain.ValidatorSet) []chain.Address {
	addresses := make([]chain.Address, validators.Len())
	for index := range addresses {
		addresses[index] = validators.At(index).Address
	}
	return addresses
}

// findTracked returns the index of validator in the tables, or -1.
func (presence *presence) findTracked(validator chain.Address) int {
	if presence.tracked == nil {
		return -1
	}
	if index, isMember := presence.tracked.IndexOf(validator); isMember {
		return index
	}
	if offset := slices.Index(presence.joining, validator); offset >= 0 {
		return presence.tracked.Len() + offset
	}
	return -1
}

func (gossip *Gossip) markHeard(validator chain.Address, isVoting, isWitness bool) {
	index, now := gossip.findTracked(validator), gossip.now()
	if index >= 0 && isVoting {
		gossip.voters.record(index, now, now)
	}
	if index >= 0 && isWitness {
		gossip.witnesses.record(index, now, now)
	}
}

func (gossip *Gossip) markOwnValidator() {
	gossip.markHeard(gossip.Validator, gossip.isVoting, gossip.isWitness)
}

func (gossip *Gossip) markSender(peer *peerState, envelope *gossippb.Envelope) {
	if gossip.detectPause(); gossip.now() >= gossip.backlogUntil {
		gossip.markHeard(peer.Validator, envelope.IsVoting, envelope.IsWitness && peer.height <= gossip.current.height)
	}
}

func (gossip *Gossip) buildPresence(clock int64) *gossippb.Presence {
	gossip.markOwnValidator()
	report := &gossippb.Presence{Clock: clock, ValidatorsHash: gossip.trackedHash, Ages: gossip.voters.encodeAges(gossip.now())}
	if gossip.isStalled() {
		report.WitnessAges = gossip.witnesses.encodeAges(gossip.now())
	}
	return report
}

func (gossip *Gossip) acceptPresence(peer *peerState, report *gossippb.Presence) {
	if !bytes.Equal(report.ValidatorsHash, gossip.trackedHash) {
		return
	}
	now := gossip.now()
	askedAt := min(max(0, time.Duration(report.Clock)), now)
	gossip.voters.mergeAges(report.Ages, askedAt, now)
	if peer.height <= gossip.current.height {
		gossip.witnesses.mergeAges(report.WitnessAges, askedAt, now)
	}
	gossip.updateReachability(false)
}

// getPresenceHorizon returns the earliest time at which a sighting still counts as recent.
func (gossip *Gossip) getPresenceHorizon() time.Duration {
	return gossip.now() - presenceTimeout - (gossip.getRepairDelay() - minRepairDelay)
}

func (gossip *Gossip) updateReachability(isNewHeight bool) {
	gossip.markOwnValidator()
	horizon, isPresumed := gossip.getPresenceHorizon(), gossip.now() < gossip.presumedUntil
	reachable := make(chain.Bitmap, (gossip.tracked.Len()+7)/8)
	for index, entry := range gossip.voters[:gossip.tracked.Len()] {
		if entry.heardAt >= horizon || isPresumed {
			reachable.Set(index)
		}
	}
	if isNewHeight || !bytes.Equal(reachable, gossip.reachable) {
		gossip.reachable = reachable
		height := gossip.current.height
		gossip.events.push(func() { gossip.Handler.OnReachability(height, reachable) })
	}
}

func (gossip *Gossip) isReachable(validator chain.Address) bool {
	index, found := gossip.tracked.IndexOf(validator)
	return !found || gossip.reachable.Has(index)
}

// GetReachable returns the current validators that some node has heard within the last 2.5 seconds.
// The bitmap must not be modified.
func (gossip *Gossip) GetReachable() chain.Bitmap {
	gossip.mutex.Lock()
	defer gossip.mutex.Unlock()
	return gossip.reachable
}

// GetWitnesses returns the current validators that, at some time after New, had precommitted no block
// at the current height or above.
func (gossip *Gossip) GetWitnesses() (witnesses chain.Bitmap) {
	gossip.runLocked(func() {
		gossip.markOwnValidator()
		for index, entry := range gossip.witnesses[:gossip.tracked.Len()] {
			if entry.heardAt >= 0 {
				witnesses.Set(index)
			}
		}
	})
	return witnesses
}
