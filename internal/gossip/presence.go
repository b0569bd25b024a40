package gossip

import (
	"bytes"
	"math"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
)

const (
	// presenceTimeout covers one heartbeat to a relay, two between relays and one back, with slack.
	presenceTimeout = 2500 * time.Millisecond
	ageUnit         = 20 * time.Millisecond
	unknownAge      = math.MaxUint8
	neverHeard      = -time.Hour
	hashPrefixBytes = 8
)

// presence tracks when each validator of the current set was last heard of, by anyone. It is a hint:
// nodes hold no consensus key, so nothing proves which validator a peer speaks for.
type presence struct {
	tracked   *chain.ValidatorSet
	lastHeard []time.Duration
	// Everyone counts as reachable until presumedUntil, while this node has had no time to hear.
	presumedUntil time.Duration
	reachable     chain.Bitmap
}

func (gossip *Gossip) presumeAllReachable() { gossip.presumedUntil = gossip.now() + presenceTimeout }

// trackValidators carries the times over to the indexes of validators.
func (gossip *Gossip) trackValidators(validators *chain.ValidatorSet) {
	if gossip.tracked == nil {
		gossip.presumeAllReachable()
	} else if gossip.tracked.Hash() == validators.Hash() {
		return
	}
	lastHeard := make([]time.Duration, validators.Len())
	for index := range lastHeard {
		lastHeard[index] = neverHeard
		if gossip.tracked == nil {
			continue
		}
		// A new validator gets one timeout in which to be heard.
		lastHeard[index] = gossip.now()
		if oldIndex, found := gossip.tracked.IndexOf(validators.At(index).Address); found {
			lastHeard[index] = gossip.lastHeard[oldIndex]
		}
	}
	gossip.tracked, gossip.lastHeard = validators, lastHeard
}

func (gossip *Gossip) markHeard(validator chain.Address) {
	if index, found := gossip.tracked.IndexOf(validator); found {
		gossip.lastHeard[index] = gossip.now()
	}
}

func (gossip *Gossip) getTrackedHashPrefix() []byte {
	hash := gossip.tracked.Hash()
	return hash[:hashPrefixBytes]
}

func (gossip *Gossip) buildPresence(clock int64) *gossippb.Presence {
	if gossip.isVoting {
		gossip.markHeard(gossip.Validator)
	}
	now, ages := gossip.now(), make([]byte, len(gossip.lastHeard))
	for index, heardAt := range gossip.lastHeard {
		ages[index] = byte(min(unknownAge, (now-heardAt+ageUnit-1)/ageUnit))
	}
	return &gossippb.Presence{Clock: clock, ValidatorsHash: gossip.getTrackedHashPrefix(), Ages: ages}
}

// acceptPresence counts the ages from when this node asked, not from when the answer arrived.
// Otherwise each hop would hide its transit time, and a loop could keep a dead validator fresh.
func (gossip *Gossip) acceptPresence(report *gossippb.Presence) {
	if len(report.Ages) != len(gossip.lastHeard) || !bytes.Equal(report.ValidatorsHash, gossip.getTrackedHashPrefix()) {
		return
	}
	askedAt := min(max(0, time.Duration(report.Clock)), gossip.now())
	for index, age := range report.Ages {
		if age != unknownAge {
			gossip.lastHeard[index] = max(gossip.lastHeard[index], askedAt-time.Duration(age)*ageUnit)
		}
	}
	gossip.updateReachability(false)
}

func (gossip *Gossip) updateReachability(isNewHeight bool) {
	if gossip.isVoting {
		gossip.markHeard(gossip.Validator)
	}
	timeout := presenceTimeout + gossip.getRepairDelay() - minRepairDelay
	now, reachable := gossip.now(), make(chain.Bitmap, (len(gossip.lastHeard)+7)/8)
	for index, heardAt := range gossip.lastHeard {
		if now-heardAt <= timeout || now < gossip.presumedUntil {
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
