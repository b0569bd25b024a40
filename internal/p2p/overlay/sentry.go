package overlay

import "slices"

// Any node can appoint any other as its sentry, so only stake limits how many do. See
// journal/decisions/nodes-behind-a-sentry.md.
const (
	// reservedGuardedCount validator nodes get a slot whatever their stake, and lanes outside the uplink budget.
	reservedGuardedCount = 8
	// A node without keys has one further slot for each 1/guardedSlotsPerTotalPower of the power behind it.
	guardedSlotsPerTotalPower = 512
	maxGuardedCount           = 256
)

// SentryService is what a node owes a peer that has appointed it.
type SentryService uint8

// The services, in ascending order.
const (
	// SentryServiceNone is that of any other peer.
	SentryServiceNone SentryService = iota
	// SentryServiceBudgeted is a connection and a feed. Lanes are served within the uplink budget, as to any peer.
	SentryServiceBudgeted
	// SentryServiceReserved also includes every lane, outside that budget.
	SentryServiceReserved
)

// SetHasKeys sets whether the node has consensus keys of its own. Such a node is the sentry only of persistent peers.
func (s *Selector) SetHasKeys(hasKeys bool) {
	if hasKeys != s.hasKeys {
		s.hasKeys, s.guardedRanks = hasKeys, nil
	}
}

// GetSentryService returns what this node owes the peer id.
func (s *Selector) GetSentryService(id ID) SentryService {
	if s.guardedRanks == nil {
		s.guardedRanks = s.rankGuardedPeers(s.peers)
	}
	connected := s.findPeer(id)
	switch rank, hasSlot := s.guardedRanks[id]; {
	case connected != nil && connected.IsGuarded && connected.isPersistent:
		return SentryServiceReserved
	case !hasSlot || s.hasKeys:
		return SentryServiceNone
	case rank < reservedGuardedCount:
		return SentryServiceReserved
	default:
		return SentryServiceBudgeted
	}
}

// rankGuardedPeers returns the rank by power of each of peers that has a guarded slot. Of equal ones, the earlier
// ranks first. Persistent peers need no slot.
func (s *Selector) rankGuardedPeers(peers []*peer) map[ID]int {
	var candidates []rankedPeer
	for _, member := range peers {
		if member.IsGuarded && !member.isPersistent {
			candidates = append(candidates, s.rankPeer(member))
		}
	}
	candidates = slices.DeleteFunc(candidates, func(member rankedPeer) bool { return member.power == 0 })
	sortByPower(candidates)
	ranks, slotCount := map[ID]int{}, float64(reservedGuardedCount)
	for rank, member := range candidates[:min(len(candidates), maxGuardedCount)] {
		if !s.hasKeys {
			slotCount += guardedSlotsPerTotalPower * float64(member.power) / float64(s.validators.TotalPower())
		}
		if rank >= int(slotCount) {
			break
		}
		ranks[member.ID] = rank
	}
	return ranks
}
