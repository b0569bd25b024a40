package overlay

import (
	"cmp"
	"slices"
	"time"
)

const (
	maxInboundCount = 25
	// Nodes with stake take at most maxStakedInboundCount of the inbound slots, so that followers find some.
	maxStakedInboundCount = 22
	// The heaviest protectedInboundCount inbound peers are never evicted.
	protectedInboundCount = 11
	// maxGuardedCount validator nodes behind a sentry need no inbound slot. Nor do its persistent peers.
	maxGuardedCount = 8
	// A full pool admits one node per turnoverInterval regardless of rank, so the first to arrive cannot keep it closed.
	turnoverInterval = 5 * time.Second
)

// pool is a class of peers that compete for the same slots.
type pool uint8

const (
	poolExempt pool = iota
	poolGuarded
	poolStaked
	poolUnstaked
	poolCount
)

type rankedPeer struct {
	*peer
	power int64
}

type poolTable [poolCount][]rankedPeer

func (t *poolTable) selectPool(member rankedPeer) pool {
	switch {
	case member.IsOutbound || member.isPersistent:
		return poolExempt
	case member.power == 0:
		return poolUnstaked
	case member.IsGuarded && len(t[poolGuarded]) < maxGuardedCount:
		return poolGuarded
	default:
		return poolStaked
	}
}

func (s *Selector) rankPeer(member *peer) rankedPeer {
	return rankedPeer{member, s.peerShares.computeShare(member.ID, member.Validators, s.validators).power}
}

// decideAdmission returns whether added may connect, and the peer that must make room for it, if any.
func (s *Selector) decideAdmission(now time.Duration, added *peer) (victim *peer, isAdmitted bool) {
	var pools poolTable
	for _, connected := range s.peers {
		if connected.ID != added.ID {
			member := s.rankPeer(connected)
			index := pools.selectPool(member)
			pools[index] = append(pools[index], member)
		}
	}
	newcomer, staked, unstaked := s.rankPeer(added), pools[poolStaked], pools[poolUnstaked]
	ownPool := pools.selectPool(newcomer)
	var outranks bool
	switch {
	case ownPool == poolExempt || ownPool == poolGuarded:
		return nil, true
	case ownPool == poolStaked && len(staked) >= maxStakedInboundCount:
		victim, outranks = s.selectStakedVictim(staked, newcomer)
	case len(staked)+len(unstaked) < maxInboundCount:
		return nil, true
	case len(staked) > maxStakedInboundCount: // Peers have gained stake since their admission.
		victim, _ = s.selectStakedVictim(staked, newcomer)
	default:
		victim, outranks = selectUnstakedVictim(unstaked, newcomer)
	}
	if !outranks {
		if now < s.nextTurnoverAt[ownPool] {
			return nil, false
		}
		s.nextTurnoverAt[ownPool] = now + s.addJitter(turnoverInterval)
	}
	return victim, true
}

// selectStakedVictim draws an unprotected peer. Evicting the lightest would leave the smallest validators no slot.
func (s *Selector) selectStakedVictim(members []rankedPeer, newcomer rankedPeer) (victim *peer, outranks bool) {
	sortByPower(members)
	unprotected := members[protectedInboundCount:]
	return unprotected[s.random.IntN(len(unprotected))].peer, newcomer.power > members[protectedInboundCount-1].power
}

// selectUnstakedVictim returns the newest peer of the subnet with the most. Node keys are free, and subnets are not.
func selectUnstakedVictim(members []rankedPeer, newcomer rankedPeer) (victim *peer, outranks bool) {
	counts := map[string]int{}
	for _, member := range members {
		counts[member.Subnet]++
		if victim == nil || counts[member.Subnet] >= counts[victim.Subnet] {
			victim = member.peer
		}
	}
	return victim, newcomer.power > 0 || counts[newcomer.Subnet]+1 < counts[victim.Subnet]
}

// IsGuarding reports whether a peer has appointed this node, and is persistent or among the maxGuardedCount heaviest
// such peers with power. Of equal ones, the earlier counts.
func (s *Selector) IsGuarding(id ID) bool {
	var guarded []rankedPeer
	for _, connected := range s.peers {
		switch {
		case !connected.IsGuarded:
		case connected.ID == id && connected.isPersistent:
			return true
		default:
			guarded = append(guarded, s.rankPeer(connected))
		}
	}
	sortByPower(guarded)
	return slices.ContainsFunc(guarded[:min(len(guarded), maxGuardedCount)], func(member rankedPeer) bool {
		return member.ID == id && member.power > 0
	})
}

func sortByPower(members []rankedPeer) {
	slices.SortStableFunc(members, func(first, second rankedPeer) int { return cmp.Compare(second.power, first.power) })
}
