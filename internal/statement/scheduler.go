package statement

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// roundPeriod separates the waves while any node is in demand. Those within half of it form one round.
	roundPeriod = 900 * time.Millisecond
	// A node starts the wave after waiting for each validator that is drawn before one of its own: reachableTurn, or
	// unreachableTurn if that one seems absent.
	reachableTurn   = 250 * time.Millisecond
	unreachableTurn = 30 * time.Millisecond
	// It waits at most for minTurnTimeout, in which its peers' demand becomes known, and for a part of maxTurnTimeout
	// that grows with the share of its peers in demand.
	minTurnTimeout = 400 * time.Millisecond
	maxTurnTimeout = 4 * time.Second
	// In one of independentRoundCount rounds some node starts a wave out of turn. So a starter whose waves are old, or
	// differ between nodes, cannot keep statements from them.
	independentRoundCount = 4
	// The peers' heights postpone a wave for at most catchUpTimeout after the node's start or last applied block.
	catchUpTimeout = 3 * time.Second
)

// scheduler decides when this node starts a wave. Any wave serves all nodes, so mostly one node starts each round's.
type scheduler struct {
	// ArePeersAhead, if set, reports whether the peers claim several more blocks than the node has.
	ArePeersAhead func() bool

	isInDemand                      bool
	demandStartedAt, roundStartedAt time.Duration
	demandTimer                     *mesh.Timer
	// seed is the lowest root of the round, from which the order of the next starters is drawn.
	seed chain.Hash
	// turnDelay follows from seed, or is negative until it has been computed. timeoutShare is random, from 0.5 to 1.
	turnDelay    time.Duration
	timeoutShare float64
	// independentAt is the time of this node's wave out of turn, or zero.
	independentAt time.Duration
	// roundTimes has the signedAfter of the last two rounds, the earlier first.
	roundTimes [2]time.Duration
	// provenHeight is the last result of FindProvenHeight.
	provenHeight, appliedHeight int64
	appliedAt                   time.Duration
}

// SetDemand starts or stops asking every validator for its statement, about once a second.
func (p *Protocol) SetDemand(isActive bool) {
	if isActive && !p.isInDemand {
		p.demandStartedAt, p.turnDelay = p.mesh.Now(), -1
		p.demandTimer.Reset(0)
	}
	p.isInDemand = isActive
}

// SetAppliedHeight follows each applied block. A node starts no wave while it lacks two blocks that statements have
// proved, or catches up with its peers, so a catch-up does not load the chain.
func (p *Protocol) SetAppliedHeight(height int64) {
	p.appliedHeight, p.appliedAt = height, p.mesh.Now()
}

// GetPreviousPollTime returns the SignedAfter of the answers to the last round but one. Those to the last one may
// still be in transit.
func (p *Protocol) GetPreviousPollTime() time.Duration { return p.roundTimes[0] }

// observeWave reports whether added begins a round.
func (p *Protocol) observeWave(added *wave) bool {
	p.turnDelay = -1
	if added.admittedAt-p.roundStartedAt < roundPeriod/2 {
		if bytes.Compare(added.root[:], p.seed[:]) < 0 {
			p.seed = added.root
		}
		return false
	}
	p.roundStartedAt, p.seed = added.admittedAt, added.root
	p.roundTimes = [2]time.Duration{min(p.roundTimes[1], added.signedAfter), added.signedAfter}
	p.Reachability.waveAge = p.options.ReadClock() - added.signedAfter
	chance := float64(p.mesh.Self.Power) / float64(p.mesh.Self.TotalPower)
	// A node that asks alone has no other to rely on. Its peers' demand takes a while to become known.
	if _, demandCount := p.countPeers(); demandCount == 0 && added.admittedAt-p.demandStartedAt > roundPeriod {
		chance = 1
	}
	// Its time avoids the next round's wave, with which it would compete for the nodes' answers.
	if p.isInDemand && p.independentAt == 0 && p.mesh.Random.Float64()*independentRoundCount < chance {
		p.independentAt = added.admittedAt + roundPeriod/8
	}
	return true
}

// countPeers counts the usable peers, and those of them that are in demand.
func (p *Protocol) countPeers() (usableCount, demandCount int) {
	for _, peer := range p.mesh.GetPeers() {
		if peer.IsUsable() {
			usableCount++
			if p.peers[peer.Index].isInDemand {
				demandCount++
			}
		}
	}
	return usableCount, demandCount
}

func (p *Protocol) handleDemandTimer() {
	if !p.isInDemand {
		p.independentAt = 0
		return
	}
	now, overloadDelay := p.mesh.Now(), p.options.GetOverloadDelay()
	p.demandTimer.Reset(beaconInterval + overloadDelay/16)
	p.fillBeacons()
	usableCount, demandCount := p.countPeers()
	if usableCount == 0 { // Nobody can answer.
		p.roundTimes = [2]time.Duration{p.options.ReadClock(), p.options.ReadClock()}
		return
	}
	if p.provenHeight > max(p.appliedHeight, p.directory.State.Height)+1 ||
		now < p.appliedAt+catchUpTimeout && p.ArePeersAhead != nil && p.ArePeersAhead() {
		return
	}
	if p.turnDelay < 0 {
		p.turnDelay, p.timeoutShare = p.computeTurnDelay(), 0.5+p.mesh.Random.Float64()/2
	}
	demandShare := float64(demandCount) / float64(usableCount)
	delay := min(p.turnDelay, minTurnTimeout+time.Duration(p.timeoutShare*demandShare*float64(maxTurnTimeout)))
	// In an overload a wave needs longer to arrive, so each turn lasts longer.
	delay += time.Duration(float64(delay) * float64(overloadDelay) / float64(time.Second))
	startAt := max(p.roundStartedAt+roundPeriod+overloadDelay, p.demandStartedAt) + delay
	if p.independentAt != 0 {
		startAt = min(startAt, p.independentAt)
	}
	if startAt > now {
		p.demandTimer.FireWithin(startAt - now)
		return
	}
	p.startWave()
	p.independentAt = 0
}

// computeTurnDelay draws validators by power until it draws an own one.
func (p *Protocol) computeTurnDelay() (delay time.Duration) {
	validators := p.directory.State.Validators
	powerSums, sum := make([]int64, validators.Len()), int64(0)
	for index := range powerSums {
		sum += validators.At(index).Power
		powerSums[index] = sum
	}
	random, drawn := rand.New(rand.NewChaCha8(p.seed)), chain.Bitmap{}
	for range maxTurnTimeout / unreachableTurn {
		point := random.Int64N(sum)
		index := sort.Search(len(powerSums), func(index int) bool { return powerSums[index] > point })
		validator := validators.At(index).Address
		_, isReachable := p.Reachability.lastSeenTimes[validator]
		switch {
		case slices.Contains(p.directory.Own.Validators, validator):
			return delay
		case drawn.Has(index):
		case isReachable:
			delay += reachableTurn
		default:
			delay += unreachableTurn
		}
		drawn.Set(index)
	}
	return mesh.Never
}
