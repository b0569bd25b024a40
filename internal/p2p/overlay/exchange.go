package overlay

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxSampleCount bounds the result of SampleRecords.
	MaxSampleCount = 48
	// A node passes on the addresses of its peers, and of nodes with which it had a handshake within sharingDuration.
	// So the address of a dead node stops spreading, and a seed refers each node to those that came before.
	sharingDuration = time.Minute
	// The interval between requests for addresses doubles, unless the node lacks candidates and learns new ones.
	minRequestInterval = 250 * time.Millisecond
	maxRequestInterval = 16 * time.Second
)

// planRequest returns the peer to ask for addresses, if a request is due.
func (s *Selector) planRequest(now time.Duration) []ID {
	if len(s.peers) == 0 {
		s.requestInterval = 0
		return nil
	}
	if now < s.requestedAt+s.requestInterval {
		return nil
	}
	s.requestedAt = now
	s.requestInterval = min(max(2*s.requestInterval, minRequestInterval), maxRequestInterval)
	return []ID{s.peers[s.random.IntN(len(s.peers))].ID}
}

// SampleRecords returns addresses for another node.
func (s *Selector) SampleRecords(now time.Duration) [][]byte {
	return s.sampleRecords(MaxSampleCount, func(known *entry) bool { return known.isConnected || now < known.sharedUntil })
}

// SampleStoredRecords returns up to count addresses to keep across a restart, failing ones included.
func (s *Selector) SampleStoredRecords(count int) [][]byte {
	return s.sampleRecords(count, func(*entry) bool { return true })
}

// sampleRecords draws a sixth of count by stake, four sixths uniformly from validators, and the rest from all nodes.
func (s *Selector) sampleRecords(count int, isEligible func(*entry) bool) (records [][]byte) {
	type candidate struct {
		*entry
		priority float64
	}
	var candidates []candidate
	for _, known := range s.listEntries() {
		if known.Record != nil && isEligible(known) {
			candidates = append(candidates, candidate{entry: known})
		}
	}
	for kind, limit := range [...]int{drawByStake: count / 6, drawValidator: count * 5 / 6, drawAnyNode: count} {
		for index, drawn := range candidates {
			candidates[index].priority = drawKind(kind).getWeight(drawn.entry) / s.random.ExpFloat64()
		}
		slices.SortFunc(candidates, func(first, second candidate) int { return cmp.Compare(second.priority, first.priority) })
		for len(records) < limit && len(candidates) > 0 && candidates[0].priority > 0 {
			records, candidates = append(records, candidates[0].Record), candidates[1:]
		}
	}
	return records
}
