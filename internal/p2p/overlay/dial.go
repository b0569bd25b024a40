package overlay

import (
	"time"
)

const (
	// Each regular slot holds one outbound peer. Half are drawn by stake, and half of each kind are near.
	regularSlotCount = 12
	// A node with stake fills only openSlotCount of them with nodes that may have none, or the uniform half if it
	// has under minPeerCount peers and no validator left to dial.
	openSlotCount = 2
	// Spare slots dial although the regular ones are full: failing addresses, which heals a partition, seeds, and random
	// nodes. After spareDuration, the peer of a spare slot replaces that of a regular one.
	spareSlotCount = 3
	spareDuration  = 8 * time.Second

	maxNearRoundTrip = 30 * time.Millisecond
	// ProbeTimeout bounds the TCP handshake of a Dial with a MaxRoundTrip, so dead addresses delay a search little.
	ProbeTimeout = 500 * time.Millisecond
	// A near slot takes any node after maxProbeCount distant ones.
	maxProbeCount = 12
	// After each freeDialCount dials without a lasting connection, a slot waits slotBackoff longer between dials.
	freeDialCount  = maxProbeCount + 4
	slotBackoff    = 4 * time.Second
	maxSlotBackoff = 16 * time.Second

	// retryInterval spaces the dials of failing addresses from spare slots.
	retryInterval    = 400 * time.Millisecond
	rotationInterval = 10 * time.Minute
	// The interval between dials of seeds grows with the address book, so a seed's load is independent of the network.
	minSeedInterval      = 10 * time.Second
	seedIntervalPerEntry = time.Second
	// urgentSeedInterval replaces it with under minPeerCount peers, since the whole address book may be stale.
	urgentSeedInterval = 3 * time.Second
)

// drawKind is a distribution over the address book.
type drawKind uint8

const (
	drawByStake drawKind = iota
	drawValidator
	drawAnyNode
)

func (k drawKind) getWeight(known *entry) float64 {
	return [...]float64{drawByStake: float64(known.power), drawValidator: known.fraction, drawAnyNode: 1}[k]
}

type slot struct {
	// entry is being dialed or is connected. It is nil in a free slot.
	entry *entry
	// dialCount counts the dials of working addresses since the slot last held a lasting connection.
	dialCount  int
	nextDialAt time.Duration
	// settledAt is when the connection counts as lasting. It is zero without one.
	settledAt time.Duration
	// targetIndex is the regular slot that the peer of a spare slot will take.
	targetIndex int
}

func isNearSlot(index int) bool { return index%2 == 1 }

// Dial is a connection to attempt. It ends with an AddPeer that admits it, or else with FailDial.
type Dial struct {
	ID       ID
	HostPort string
	// MaxRoundTrip, if not zero, abandons the dial before TLS if the TCP handshake takes longer.
	MaxRoundTrip time.Duration
	// TimeoutCount is the number of consecutive handshakes with the node that have timed out.
	TimeoutCount int
	// IsRetry is set if the last dial of the node has failed.
	IsRetry bool
}

// Actions are what the caller of Plan must do.
type Actions struct {
	Dials []Dial
	// Closures are peers to disconnect, and Requests are peers to ask for addresses.
	Closures, Requests []ID
}

// Plan returns what is due. Call it twice a second, and after each other input except the failure of a retry.
func (s *Selector) Plan(now time.Duration) Actions {
	actions := Actions{Closures: s.settleSlots(now)}
	for _, known := range s.book.configured {
		if known.isPersistent && s.isDialable(now, known) {
			actions.beginDial(now, known, 0)
		}
	}
	s.lacksCandidates = false
	for index := range s.slots {
		switch free := &s.slots[index]; {
		case free.entry != nil:
		case index >= regularSlotCount:
			s.fillSpareSlot(now, free, &actions)
		case now >= free.nextDialAt:
			s.fillRegularSlot(now, index, &actions)
		}
	}
	actions.Requests = s.planRequest(now)
	return actions
}

func (a *Actions) beginDial(now time.Duration, known *entry, maxRoundTrip time.Duration) {
	known.isDialing, known.dialedAt = true, now
	a.Dials = append(a.Dials, Dial{
		ID: known.ID, HostPort: known.selectHostPort(), MaxRoundTrip: maxRoundTrip, TimeoutCount: known.timeoutCount,
		IsRetry: isFailing(known),
	})
}

func (s *Selector) isDialable(now time.Duration, known *entry) bool {
	return !known.isConnected && !known.isDialing && now >= known.retryAt &&
		(now >= known.declinedUntil || known.isPersistent || len(s.peers) < minPeerCount)
}

func isFailing(known *entry) bool { return known.failureCount > 0 }
func isWorking(known *entry) bool { return known.failureCount == 0 }
func mayBeNear(known *entry) bool { return isWorking(known) && known.roundTrip <= maxNearRoundTrip }

// drawEntry returns a dialable entry that matches, from the distribution of the regular slot at index, or nil.
func (s *Selector) drawEntry(now time.Duration, index int, matches func(*entry) bool) (drawn *entry) {
	kind, ownPower, maxWeight := drawValidator, SumPower(s.validators, s.ownValidators...), 1.0
	switch {
	case index < regularSlotCount/2:
		kind = drawByStake
		if s.validators != nil {
			// The largest validators have no more slots than others, and keep them for each other.
			maxWeight = 2 * float64(max(ownPower, s.validators.TotalPower()/int64(s.validators.Len())))
		}
	case ownPower == 0 || index >= regularSlotCount-openSlotCount:
		kind = drawAnyNode
	}
	var totalWeight float64
	for _, known := range s.listEntries() {
		if matches(known) && s.isDialable(now, known) {
			weight := min(kind.getWeight(known), maxWeight)
			if totalWeight += weight; s.random.Float64()*totalWeight < weight {
				drawn = known
			}
		}
	}
	return drawn
}

func (s *Selector) fillRegularSlot(now time.Duration, index int, actions *Actions) {
	free, maxRoundTrip := &s.slots[index], maxNearRoundTrip
	if isNearSlot(index) && free.dialCount < maxProbeCount {
		free.entry = s.drawEntry(now, index, mayBeNear)
	}
	if free.entry == nil {
		free.entry, maxRoundTrip = s.drawEntry(now, index, isWorking), 0
	}
	if free.entry == nil && index >= regularSlotCount/2 && len(s.peers) < minPeerCount {
		free.entry = s.drawEntry(now, regularSlotCount-1, isWorking)
	}
	if free.entry != nil {
		free.dialCount++
		free.nextDialAt = now + min(time.Duration(free.dialCount/freeDialCount)*slotBackoff, maxSlotBackoff)
	} else {
		s.lacksCandidates = true
		free.entry = s.drawEntry(now, index, isFailing)
	}
	if free.entry != nil {
		actions.beginDial(now, free.entry, maxRoundTrip)
	}
}

func (s *Selector) computeSeedInterval() time.Duration {
	// The ID spreads the dials of nodes that have started together.
	spread := func(mean time.Duration) time.Duration { return mean * time.Duration(128+int(s.self[0])) / 256 }
	if len(s.peers) < minPeerCount {
		return spread(urgentSeedInterval)
	}
	return max(minSeedInterval, spread(time.Duration(len(s.book.entries))*seedIntervalPerEntry))
}

func (s *Selector) fillSpareSlot(now time.Duration, spare *slot, actions *Actions) {
	spare.targetIndex = s.random.IntN(regularSlotCount)
	switch {
	case now >= s.seedDialedAt+s.computeSeedInterval():
		// A seed that has lost its address book knows nobody, and a seed may know nodes that no peer knows.
		s.seedDialedAt, spare.targetIndex = now, regularSlotCount-1
		spare.entry = s.drawEntry(now, spare.targetIndex, func(known *entry) bool { return known.configuredHostPort != "" })
	case now >= s.nextRotationAt:
		s.nextRotationAt = now + s.addJitter(rotationInterval)
		spare.entry = s.drawEntry(now, spare.targetIndex, isWorking)
	case now >= s.nextRetryAt:
		s.nextRetryAt = now + retryInterval
		spare.entry = s.drawEntry(now, spare.targetIndex, isFailing)
	}
	if spare.entry != nil {
		actions.beginDial(now, spare.entry, 0)
	}
}

// settleSlots moves lasting peers from spare slots to regular ones, and returns the peers that they replace.
func (s *Selector) settleSlots(now time.Duration) (closures []ID) {
	for index := range s.slots {
		settled := &s.slots[index]
		if settled.settledAt == 0 || now < settled.settledAt {
			continue
		}
		settled.dialCount = 0
		if index < regularSlotCount {
			continue
		}
		if isNearSlot(settled.targetIndex) && !mayBeNear(settled.entry) {
			settled.targetIndex--
		}
		if replaced := s.slots[settled.targetIndex].entry; replaced != nil {
			if replaced.isDialing {
				replaced = settled.entry
			}
			closures = append(closures, replaced.ID)
			s.RemovePeer(now, replaced.ID, OutcomeDeclined)
		}
		if settled.entry != nil {
			s.slots[settled.targetIndex], *settled = *settled, slot{}
		}
	}
	return closures
}

// RecordRoundTrip stores the duration of the TCP handshake of a dial in progress.
func (s *Selector) RecordRoundTrip(id ID, roundTrip time.Duration) {
	s.book.byID[id].roundTrip = roundTrip
}

// FailDial ends a dial that AddPeer has not admitted.
func (s *Selector) FailDial(now time.Duration, id ID, outcome Outcome) {
	known := s.book.byID[id]
	known.isDialing = false
	s.releaseSlot(known)
	s.recordOutcome(now, known, outcome)
}

func (s *Selector) completeDial(now time.Duration, known *entry) {
	known.isDialing = false
	if held := s.findSlot(known); held != nil {
		held.settledAt = now + s.addJitter(spareDuration)
	}
}

func (s *Selector) releaseSlot(known *entry) {
	if held := s.findSlot(known); held != nil {
		held.entry, held.settledAt = nil, 0
	}
}

// findSlot returns nil for a persistent peer, which needs no slot.
func (s *Selector) findSlot(known *entry) *slot {
	for index := range s.slots {
		if s.slots[index].entry == known {
			return &s.slots[index]
		}
	}
	return nil
}
