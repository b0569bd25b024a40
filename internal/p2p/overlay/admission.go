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

func selectPool(member rankedPeer, guardedRanks map[ID]int) pool {
	switch _, hasGuardedSlot := guardedRanks[member.ID]; {
	case member.IsOutbound || member.isPersistent:
		return poolExempt
	case member.power == 0:
		return poolUnstaked
	case hasGuardedSlot:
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
	others := slices.DeleteFunc(slices.Clone(s.peers), func(connected *peer) bool { return connected.ID == added.ID })
	guardedRanks := s.rankGuardedPeers(append(others, added))
	var pools [poolCount][]rankedPeer
	for _, connected := range others {
		member := s.rankPeer(connected)
		index := selectPool(member, guardedRanks)
		pools[index] = append(pools[index], member)
	}
	newcomer, staked, unstaked := s.rankPeer(added), pools[poolStaked], pools[poolUnstaked]
	ownPool := selectPool(newcomer, guardedRanks)
	var outranks bool
	switch {
	case ownPool == poolExempt || ownPool == poolGuarded && len(staked)+len(unstaked) <= maxInboundCount:
		return nil, true
	// Peers have lost their guarded slots since their admission, as by passing their stake to the newcomer.
	case ownPool == poolGuarded && len(staked) > maxStakedInboundCount:
		victim, _ = s.selectStakedVictim(staked, newcomer)
		return victim, true
	case ownPool == poolGuarded:
		victim, outranks = selectUnstakedVictim(unstaked, newcomer)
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

func sortByPower(members []rankedPeer) {
	slices.SortStableFunc(members, func(first, second rankedPeer) int { return cmp.Compare(second.power, first.power) })
}
