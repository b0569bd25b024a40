package overlay

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	maxEntryCount = 2048

	// The delay before an address is retried doubles from minRetryDelay to maxRetryDelay. An address is never
	// forgotten for failing, since it may be the only link to the other side of a partition.
	minRetryDelay = 400 * time.Millisecond
	maxRetryDelay = 3200 * time.Millisecond
	// After dormantFailureCount consecutive failures, the delay is dormantRetryDelay.
	dormantFailureCount = 100
	dormantRetryDelay   = 10 * time.Second
	// A node that has declined is not dialed for declinedDelay, except by a node with under minPeerCount peers.
	declinedDelay = time.Minute
	minPeerCount  = 3
)

// Address is what a node has signed and proved about itself.
type Address struct {
	ID       ID
	HostPort string
	// Sequence orders the addresses of one node.
	Sequence   int64
	Validators []chain.Address
	// Record is the encoding that is passed on to other nodes.
	Record []byte
}

type entry struct {
	Address
	share
	// configuredHostPort is set for a seed or a persistent peer.
	configuredHostPort                   string
	isPersistent, isConnected, isDialing bool
	// failureCount and timeoutCount count consecutive outcomes.
	failureCount, timeoutCount int
	// roundTrip is that of the last TCP handshake, or zero.
	roundTrip                                     time.Duration
	dialedAt, retryAt, declinedUntil, sharedUntil time.Duration
}

// selectHostPort prefers the configured address, which may be a private route. A failing seed alternates between both.
func (e *entry) selectHostPort() string {
	if e.isPersistent || e.HostPort == "" || e.configuredHostPort != "" && e.failureCount%2 == 0 {
		return e.configuredHostPort
	}
	return e.HostPort
}

// recordContact notes a handshake. An inbound one does not show that the node's address works.
func (e *entry) recordContact(now time.Duration, isOutbound bool) {
	e.sharedUntil = now + sharingDuration
	if isOutbound {
		e.failureCount, e.timeoutCount = 0, 0
	}
}

type addressBook struct {
	// entries is in order of insertion, and configured is a subset of it.
	entries, configured []*entry
	byID                map[ID]*entry
	shares              shareTable
	hasCurrentShares    bool
}

func (b *addressBook) getOrInsert(id ID) *entry {
	if b.byID[id] == nil {
		b.byID[id] = &entry{Address: Address{ID: id}}
		b.entries = append(b.entries, b.byID[id])
	}
	return b.byID[id]
}

// listEntries returns all entries, with current shares.
func (s *Selector) listEntries() []*entry {
	if !s.book.hasCurrentShares {
		for _, known := range s.book.entries {
			known.share = s.book.shares.computeShare(known.ID, known.Validators, s.validators)
		}
		s.book.hasCurrentShares = true
	}
	return s.book.entries
}

// AddConfigured adds a seed or a persistent peer.
func (s *Selector) AddConfigured(id ID, hostPort string, isPersistent bool) {
	known := s.book.getOrInsert(id)
	if known.configuredHostPort == "" {
		s.book.configured = append(s.book.configured, known)
	}
	known.configuredHostPort, known.isPersistent = hostPort, isPersistent
}

// IsNews reports whether an address of id is worth verifying: if it is later than the known one, or if it claims stake
// that the known one lacks, as that of a sentry does once its validator has connected.
func (s *Selector) IsNews(id ID, sequence int64, claimsStake bool) bool {
	known := s.book.byID[id]
	return id != s.self && (known == nil || sequence > known.Sequence ||
		sequence == known.Sequence && claimsStake && SumPower(s.validators, known.Validators...) == 0)
}

// AddAddress stores an address that IsNews, or that comes from the node itself.
func (s *Selector) AddAddress(address Address) {
	if address.ID == s.self {
		return
	}
	known := s.book.getOrInsert(address.ID)
	if known.HostPort != address.HostPort {
		known.failureCount, known.retryAt, known.roundTrip = 0, 0, 0
		if s.lacksCandidates {
			s.requestInterval = minRequestInterval
		}
	}
	s.book.shares.replace(address.ID, known.Validators, address.Validators)
	s.book.hasCurrentShares = s.book.hasCurrentShares && slices.Equal(known.Validators, address.Validators)
	known.Address, known.isConnected = address, s.findPeer(address.ID) != nil
	if len(s.book.entries) > len(s.book.configured)+maxEntryCount {
		s.evictEntries()
	}
}

// evictEntries deletes a random sixteenth of the book: nodes without stake first, and failing ones before the others.
func (s *Selector) evictEntries() {
	entries := slices.Clone(s.listEntries())
	s.random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	getRank := func(known *entry) int { return 2*int(min(known.power, 1)) - min(known.failureCount, 1) }
	slices.SortStableFunc(entries, func(first, second *entry) int { return getRank(first) - getRank(second) })
	entries = slices.DeleteFunc(entries, func(known *entry) bool {
		return known.configuredHostPort != "" || known.isConnected || known.isDialing
	})
	for _, evicted := range entries[:min(len(entries), maxEntryCount/16)] {
		delete(s.book.byID, evicted.ID)
		s.book.shares.replace(evicted.ID, evicted.Validators, nil)
	}
	s.book.entries = slices.DeleteFunc(s.book.entries, func(known *entry) bool { return s.book.byID[known.ID] == nil })
	s.book.hasCurrentShares = false
}

func (s *Selector) recordOutcome(now time.Duration, known *entry, outcome Outcome) {
	switch outcome {
	case OutcomeDistant:
		return
	case OutcomeDeclined:
		known.failureCount = 0
		known.retryAt, known.declinedUntil = now+s.addJitter(maxRetryDelay), now+s.addJitter(declinedDelay)
		return
	case OutcomeTimedOut:
		known.timeoutCount++
	case OutcomeFailed:
		known.timeoutCount = 0
	}
	delay := min(minRetryDelay<<min(known.failureCount, 8), maxRetryDelay)
	if known.isPersistent {
		delay = minRetryDelay
	} else if known.failureCount >= dormantFailureCount {
		delay = dormantRetryDelay
	}
	known.failureCount++
	known.retryAt, known.sharedUntil = known.dialedAt+delay, 0
	// Retired nodes must not keep the shares of their validator's live ones.
	s.book.shares.replace(known.ID, known.Validators, nil)
	s.book.shares.replace(known.ID, nil, known.Validators)
	s.book.hasCurrentShares = false
}
