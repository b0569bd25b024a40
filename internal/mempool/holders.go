package mempool

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/p2p"
)

// A peer within siteRoundTrip may share this node's power and uplink. One within regionRoundTrip adds little latency.
const (
	siteRoundTrip   = 4 * time.Millisecond
	regionRoundTrip = 40 * time.Millisecond
)

// holderClass orders the candidates for a backup, best first.
type holderClass uint8

const (
	classRegion holderClass = iota
	classSite
	classDistant
	// classNoRelay may have no link to the proposers.
	classNoRelay
)

type holderCandidate struct {
	id    p2p.ID
	class holderClass
}

func classifyHolder(isRelay bool, roundTrip time.Duration) holderClass {
	switch {
	case !isRelay:
		return classNoRelay
	case roundTrip == 0 || roundTrip > regionRoundTrip:
		return classDistant
	case roundTrip > siteRoundTrip:
		return classRegion
	}
	return classSite
}

// rankHolders returns the peers other than excluded in the order in which they are asked for a backup. With the same
// seed, concurrent requests fail over to the same peers.
func (m *Mempool) rankHolders(seed maphash.Seed, excluded p2p.ID) (ranked []p2p.ID) {
	var candidates []holderCandidate
	relays := m.host.Relays()
	for _, peer := range m.host.Peers() {
		if peer.ID != excluded {
			class := classifyHolder(slices.Contains(relays, peer.ID), m.host.GetRoundTrip(peer.ID))
			candidates = append(candidates, holderCandidate{peer.ID, class})
		}
	}
	slices.SortFunc(candidates, func(first, second holderCandidate) int {
		return cmp.Or(cmp.Compare(first.class, second.class),
			cmp.Compare(maphash.Comparable(seed, first.id), maphash.Comparable(seed, second.id)))
	})
	for _, candidate := range candidates[:min(len(candidates), maxBackupPeers-1)] {
		ranked = append(ranked, candidate.id)
	}
	return ranked
}

func (r *replication) getHolder() (holder p2p.ID, seed maphash.Seed) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.holder, r.seed
}

// getConnection returns nil if holder has disconnected.
func (r *replication) getConnection(holder p2p.ID) *holderConnection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.holders[holder]
}

// replaceHolder does nothing if a concurrent request has replaced previous already. The previous holder may have
// failed before it forwarded what it had confirmed, so the new one gets a small pool again.
func (r *replication) replaceHolder(previous, next p2p.ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.holder == previous && previous != next && r.holders[next] != nil {
		r.holder = next
		sendSignal(r.repairSignal)
	}
}

// releaseHolder makes the next request draw a new holder.
func (r *replication) releaseHolder() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.holder = p2p.ID{}
	r.seed = maphash.MakeSeed()
}
