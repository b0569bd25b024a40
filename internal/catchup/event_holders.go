package catchup

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

// tieSeed orders peers of equal weight in a way that they cannot choose, and that is the same for every block.
var tieSeed = maphash.MakeSeed()

// eventHolders orders the peers that may hold the events of a block by weight, since anyone can run peers without
// stake. A peer's weight is its validator's power, unless another node of that validator has reported. A persistent
// peer has at least 1.
type eventHolders struct {
	host       *p2p.Host
	validators *chain.ValidatorSet
	remaining  []p2p.Peer
	// first has already sent its report, so it wins a tie among peers without weight.
	first       p2p.ID
	hasReported map[chain.Address]bool
}

func (s *Syncer) listEventHolders(height int64, first p2p.ID) *eventHolders {
	holders := &eventHolders{
		host: s.config.Host, validators: s.config.Executor.State().Validators, first: first,
		hasReported: map[chain.Address]bool{},
	}
	holders.remaining = slices.DeleteFunc(slices.Clone(s.config.Host.Peers()), func(peer p2p.Peer) bool {
		// The recorded height of a peer may be old, so only its base counts.
		mayHoldBlock := func(status *peerStatus) bool { return status.id == peer.ID && status.base <= height }
		return peer.ID != first && !s.peers.hasPeer(mayHoldBlock)
	})
	if !slices.ContainsFunc(holders.remaining, func(peer p2p.Peer) bool { return peer.ID == first }) {
		holders.remaining = append(holders.remaining, p2p.Peer{ID: first})
	}
	return holders
}

func (h *eventHolders) getWeight(peer p2p.Peer) (weight int64) {
	if !h.hasReported[peer.Validator] {
		weight = h.validators.GetPower(peer.Validator)
	}
	if h.host.IsPersistentPeer(peer.ID) {
		return max(weight, 1)
	}
	return weight
}

// takeNextHolder requires a remaining peer.
func (h *eventHolders) takeNextHolder() (next p2p.Peer, weight int64) {
	getTieBreaker := func(peer p2p.Peer) uint64 {
		if peer.ID == h.first && h.getWeight(peer) == 0 {
			return 0
		}
		return maphash.Comparable(tieSeed, peer.ID)
	}
	next = slices.MinFunc(h.remaining, func(a, b p2p.Peer) int {
		return cmp.Or(cmp.Compare(h.getWeight(b), h.getWeight(a)), cmp.Compare(getTieBreaker(a), getTieBreaker(b)))
	})
	h.remaining = slices.DeleteFunc(h.remaining, func(peer p2p.Peer) bool { return peer.ID == next.ID })
	return next, h.getWeight(next)
}
