package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// SourceCount is the number of feeds of a node.
	SourceCount = 3
	// SlotCount bounds the subscribers, apart from the nodes whose sentry this one is. MaxSubscribers replaces it for a
	// node whose feeds are less useful than repair, since withholding or undialable nodes offer no slots of their own.
	SlotCount      = 6
	MaxSubscribers = 12
	// MinRecipientCount is the number of peers that get a node's own item from it. Those that are no subscribers save
	// the flood a hop or two, and no subscriber can keep the item from them.
	MinRecipientCount = 8
	// nearRoundTrip separates near peers from distant ones.
	nearRoundTrip = 30 * time.Millisecond
	// replacementInterval spaces the replacements of feeds that are still usable.
	replacementInterval = time.Second
	// scoreHalfLife is the period after which all scores are halved.
	scoreHalfLife = 2 * time.Second
	// A feed whose load is above busyLoad is replaced by a peer whose load is lower by loadMargin.
	busyLoad   = 0.85
	loadMargin = 0.1
)

// slotOffer says whether a node would accept a subscription.
type slotOffer byte

const (
	offerNone slotOffer = iota
	// offerReserve is for a node whose feeds are less useful than repair.
	offerReserve
	offerRegular
)

// findSlot reports whether peer can be among limit subscribers, and which one it would displace.
func (f *Feeds) findSlot(peer *mesh.Peer, limit int) (displaced *mesh.Peer, hasSlot bool) {
	if peer.IsGuarded || slices.Contains(f.subscribers, peer) {
		return nil, true
	}
	getRank := func(subscriber *mesh.Peer) int64 {
		if !subscriber.IsUsable() {
			return -1
		}
		return subscriber.Power
	}
	count := 0
	for _, subscriber := range f.subscribers {
		if !subscriber.IsGuarded {
			if count++; displaced == nil || getRank(subscriber) < getRank(displaced) {
				displaced = subscriber
			}
		}
	}
	if count < limit {
		return nil, true
	}
	return displaced, getRank(displaced) < peer.Power
}

func (f *Feeds) computeOffer(peer *mesh.Peer) slotOffer {
	if _, hasSlot := f.findSlot(peer, SlotCount); hasSlot {
		return offerRegular
	}
	if _, hasSlot := f.findSlot(peer, MaxSubscribers); hasSlot {
		return offerReserve
	}
	return offerNone
}

func (f *Feeds) addSubscriber(peer *mesh.Peer, limit int) {
	displaced, hasSlot := f.findSlot(peer, limit)
	if !hasSlot {
		f.sendControl(peer, kindRefuse)
		return
	}
	if displaced != nil {
		f.subscribers = removePeer(f.subscribers, displaced)
		f.sendControl(displaced, kindRefuse)
	}
	f.subscribers = append(removePeer(f.subscribers, peer), peer)
}

func (f *Feeds) isCandidate(peer *mesh.Peer, minOffer slotOffer) bool {
	state := f.peers[peer.Index]
	return state != nil && state.offer >= minOffer && peer.IsUsable() && !slices.Contains(f.sources, peer)
}

// fillSources replaces silent and missing feeds, with near peers except for one.
func (f *Feeds) fillSources() {
	for range SourceCount {
		silentIndex := slices.IndexFunc(f.sources, func(source *mesh.Peer) bool { return !source.IsUsable() })
		if len(f.sources) == SourceCount && silentIndex < 0 {
			return
		}
		candidate := f.drawCandidate(1)
		if candidate == nil {
			return
		}
		if silentIndex >= 0 {
			f.removeSource(f.sources[silentIndex])
		}
		f.addSource(candidate)
	}
}

// drawCandidate returns nil if no peer with at most maxLoad can become a feed.
func (f *Feeds) drawCandidate(maxLoad float64) (selected *mesh.Peer) {
	isDistant := func(peer *mesh.Peer) bool { return peer.IsUsable() && peer.RoundTrip > nearRoundTrip }
	prefersDistant, bestScore := !slices.ContainsFunc(f.sources, isDistant), -1.0
	for _, peer := range f.mesh.GetPeers() {
		if !f.isCandidate(peer, offerRegular) || peer.Load > maxLoad {
			continue
		}
		score := f.mesh.Random.Float64()
		if isDistant(peer) == prefersDistant {
			score++
		}
		if score > bestScore {
			selected, bestScore = peer, score
		}
	}
	return selected
}

// replaceSource makes a peer that has repaired a gap a feed, in place of the least useful one.
func (f *Feeds) replaceSource(peer *mesh.Peer) {
	minOffer := offerReserve
	if slices.ContainsFunc(f.sources, func(source *mesh.Peer) bool {
		return f.peers[source.Index].score >= f.peers[peer.Index].score
	}) {
		minOffer = offerRegular
	}
	if !f.isCandidate(peer, minOffer) || f.mesh.Now() < f.replacedAt+replacementInterval {
		return
	}
	if f.replacedAt = f.mesh.Now(); len(f.sources) == SourceCount {
		f.removeSource(slices.MinFunc(f.sources, f.compareScores))
	}
	f.addSource(peer)
}

func (f *Feeds) compareScores(first, second *mesh.Peer) int {
	return cmp.Compare(f.peers[first.Index].score, f.peers[second.Index].score)
}

func (f *Feeds) isMostUseful(source *mesh.Peer) bool {
	return !slices.ContainsFunc(f.sources, func(other *mesh.Peer) bool {
		return other != source && f.compareScores(other, source) >= 0
	})
}

// replaceBusySource relieves one overloaded feed. The most useful feed stays, since any peer can claim to be idle.
func (f *Feeds) replaceBusySource() {
	for _, source := range f.sources {
		if source.Load <= busyLoad || f.isMostUseful(source) {
			continue
		}
		if candidate := f.drawCandidate(source.Load - loadMargin); candidate != nil {
			f.removeSource(source)
			f.addSource(candidate)
			return
		}
	}
}

func (f *Feeds) addSource(peer *mesh.Peer) {
	f.sources = append(f.sources, peer)
	if f.peers[peer.Index].offer == offerRegular {
		f.sendControl(peer, kindSubscribe)
	} else {
		f.sendControl(peer, kindSubscribeInReserve)
	}
	for _, topic := range f.topics {
		f.sendRequest(peer, topic)
	}
	f.sourcesTimer.FireWithin(scoreHalfLife)
}

// removeSource also answers a refusal, which may have crossed a later subscription.
func (f *Feeds) removeSource(peer *mesh.Peer) {
	if slices.Contains(f.sources, peer) {
		f.sources = removePeer(f.sources, peer)
		f.sendControl(peer, kindUnsubscribe)
	}
}

func (f *Feeds) reviewSources() {
	f.replaceBusySource()
	for _, peer := range f.mesh.GetPeers() {
		f.peers[peer.Index].score /= 2
	}
	f.sourcesTimer.Reset(scoreHalfLife)
}
