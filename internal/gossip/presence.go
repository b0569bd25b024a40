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
func (g *Gossip) SetVoting(isVoting bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isVoting = isVoting
}

// SetWitness sets whether this node tells others that its validator has precommitted no block at the
// current height or above. The default is false.
func (g *Gossip) SetWitness(isWitness bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isWitness = isWitness
}

// detectPause discounts what this node knew before a pause, and what was sent to it meanwhile.
func (g *Gossip) detectPause() {
	if now := g.now(); now-g.lastHeartbeatAt > pauseThreshold {
		g.presumedUntil, g.backlogUntil = now+presenceTimeout, now+backlogDuration
	}
}

// trackValidators carries the sightings over to the indexes of new validator sets.
func (g *Gossip) trackValidators(validators, next *chain.ValidatorSet) {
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
	if g.tracked == nil {
		g.presumedUntil = g.now() + presenceTimeout
	} else if bytes.Equal(trackedHash, g.trackedHash) {
		return
	}
	var oldIndexes []int
	for _, address := range slices.Concat(listAddresses(validators), joining) {
		oldIndexes = append(oldIndexes, g.findTracked(address))
	}
	g.tracked, g.joining, g.trackedHash = validators, joining, trackedHash
	g.voters, g.witnesses = g.voters.reorder(oldIndexes), g.witnesses.reorder(oldIndexes)
}

func listAddresses(validators *chain.ValidatorSet) []chain.Address {
	addresses := make([]chain.Address, validators.Len())
	for index := range addresses {
		addresses[index] = validators.At(index).Address
	}
	return addresses
}

// findTracked returns the index of validator in the tables, or -1.
func (p *presence) findTracked(validator chain.Address) int {
	if p.tracked == nil {
		return -1
	}
	if index, isMember := p.tracked.IndexOf(validator); isMember {
		return index
	}
	if offset := slices.Index(p.joining, validator); offset >= 0 {
		return p.tracked.Len() + offset
	}
	return -1
}

func (g *Gossip) markHeard(validator chain.Address, isVoting, isWitness bool) {
	index, now := g.findTracked(validator), g.now()
	if index >= 0 && isVoting {
		g.voters.record(index, now, now)
	}
	if index >= 0 && isWitness {
		g.witnesses.record(index, now, now)
	}
}

func (g *Gossip) markOwnValidator() {
	g.markHeard(g.Validator, g.isVoting, g.isWitness)
}

func (g *Gossip) markSender(peer *peerState, envelope *gossippb.Envelope) {
	if g.detectPause(); g.now() >= g.backlogUntil {
		g.markHeard(peer.Validator, envelope.IsVoting, envelope.IsWitness && peer.height <= g.current.height)
	}
}

func (g *Gossip) buildPresence(clock int64) *gossippb.Presence {
	g.markOwnValidator()
	report := &gossippb.Presence{Clock: clock, ValidatorsHash: g.trackedHash, Ages: g.voters.encodeAges(g.now())}
	if g.isStalled() {
		report.WitnessAges = g.witnesses.encodeAges(g.now())
	}
	return report
}

func (g *Gossip) acceptPresence(peer *peerState, report *gossippb.Presence) {
	if !bytes.Equal(report.ValidatorsHash, g.trackedHash) {
		return
	}
	now := g.now()
	askedAt := min(max(0, time.Duration(report.Clock)), now)
	g.voters.mergeAges(report.Ages, askedAt, now)
	if peer.height <= g.current.height {
		g.witnesses.mergeAges(report.WitnessAges, askedAt, now)
	}
	g.updateReachability(false)
}

// getPresenceHorizon returns the earliest time at which a sighting still counts as recent.
func (g *Gossip) getPresenceHorizon() time.Duration {
	return g.now() - presenceTimeout - (g.getRepairDelay() - minRepairDelay)
}

func (g *Gossip) updateReachability(isNewHeight bool) {
	g.markOwnValidator()
	horizon, isPresumed := g.getPresenceHorizon(), g.now() < g.presumedUntil
	reachable := make(chain.Bitmap, (g.tracked.Len()+7)/8)
	for index, entry := range g.voters[:g.tracked.Len()] {
		if entry.heardAt >= horizon || isPresumed {
			reachable.Set(index)
		}
	}
	if isNewHeight || !bytes.Equal(reachable, g.reachable) {
		g.reachable = reachable
		height := g.current.height
		g.events.push(func() { g.Handler.OnReachability(height, reachable) })
	}
}

func (g *Gossip) isReachable(validator chain.Address) bool {
	index, found := g.tracked.IndexOf(validator)
	return !found || g.reachable.Has(index)
}

// GetReachable returns the current validators that some node has heard within the last 2.5 seconds.
// The bitmap must not be modified.
func (g *Gossip) GetReachable() chain.Bitmap {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.reachable
}

// GetWitnesses returns the current validators that, at some time after New, had precommitted no block
// at the current height or above.
func (g *Gossip) GetWitnesses() (witnesses chain.Bitmap) {
	g.runLocked(func() {
		g.markOwnValidator()
		for index, entry := range g.witnesses[:g.tracked.Len()] {
			if entry.heardAt >= 0 {
				witnesses.Set(index)
			}
		}
	})
	return witnesses
}
