package gossip

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// aggregatorCount relays collect each step's votes. If 30% of the nodes fall silent at once,
	// under 1% of the steps lose them all before the silence is detected.
	aggregatorCount = 4
	// upstreamCount relays send their bundles to each node.
	upstreamCount        = 2
	subscriptionDuration = 4 * time.Second
	// Relays whose round-trip times differ by less than proximityResolution count as equally near.
	proximityResolution = 25 * time.Millisecond
	// A node with up to maxFloodedPeers peers can afford to send to all of them.
	maxFloodedPeers = 16
	// One relay in relaysPerCollector collects statements, for collectorTerm at a time.
	relaysPerCollector = 8
	collectorTerm      = 2 * time.Second
)

// router decides which peers get each kind of message. Its methods are safe for concurrent use.
type router struct {
	host *p2p.Host

	mutex sync.Mutex
	// upstreamRelays are those that this node subscribes to. The slice is replaced and never modified.
	upstreamRelays []p2p.ID
	// subscribers holds the expiry of each peer's subscription.
	subscribers map[p2p.ID]time.Time
}

func newRouter(host *p2p.Host) *router {
	return &router{host: host, subscribers: map[p2p.ID]time.Time{}}
}

func (r *router) isRelay() bool { return slices.Contains(r.host.Relays(), r.host.ID()) }

func (r *router) listPeers(matches func(p2p.Peer) bool) (ids []p2p.ID) {
	for _, peer := range r.host.Peers() {
		if matches(peer) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// listGuardedPeers returns the peers whose sentry this node is.
func (r *router) listGuardedPeers() []p2p.ID {
	return r.listPeers(func(peer p2p.Peer) bool { return peer.IsGuarded })
}

func (r *router) selectRandomPeers(count int) (ids []p2p.ID) {
	for _, peer := range selectRandom(r.host.Peers(), count) {
		ids = append(ids, peer.ID)
	}
	return ids
}

// selectAggregators returns the relays that collect position's votes in the given attempt.
func selectAggregators(relays []p2p.ID, position chain.Position, attempt int) []p2p.ID {
	// Skips count together with precommits, so they share aggregators.
	seed := uint64(position.Height)<<24 ^ uint64(position.Round)<<2 ^ uint64(min(position.Step, chain.StepPrecommit))
	return selectConsecutive(rankByHash(relays, seed), uint64(attempt)*aggregatorCount, aggregatorCount)
}

func (r *router) listAggregators(position chain.Position, attempt int) []p2p.ID {
	return selectAggregators(r.host.Relays(), position, attempt)
}

// listCollectors returns the relays that collect statements for this node. The wall clock only makes most relays
// choose among the same few, which saves signatures. Any choice gives the same statements.
func (r *router) listCollectors() []p2p.ID {
	relays := r.host.Relays()
	ranked := rankByHash(relays, uint64(time.Now().UnixNano()/int64(collectorTerm)))
	collectors := selectConsecutive(ranked, 0, max(upstreamCount, len(relays)/relaysPerCollector))
	return selectRandom(collectors, upstreamCount)
}

// listBundleRecipients returns the subscribers and, for a bundle that this relay has formed, all relays.
func (r *router) listBundleRecipients(isRelayed bool) []p2p.ID {
	if !isRelayed && r.isRelay() {
		return mergeRecipients(r.host.Relays(), r.listSubscribers())
	}
	return r.listSubscribers()
}

func (r *router) hasFewPeers() bool { return len(r.host.Peers()) <= maxFloodedPeers }

// listFloodRecipients returns the next hops of a message that every node passes on once. The random ones let it
// cross links that no subscription uses.
func (r *router) listFloodRecipients(randomCount int) []p2p.ID {
	if r.hasFewPeers() {
		randomCount = maxFloodedPeers
	}
	return mergeRecipients(r.listSubscribers(), r.selectRandomPeers(randomCount))
}

// listDetours returns the next hops toward a validator that is no peer. A relay is connected to every node that it
// can reach, so it tries only one other.
func (r *router) listDetours(from p2p.ID) []p2p.ID {
	count := routeCount
	if r.hasFewPeers() {
		count = maxFloodedPeers
	} else if r.isRelay() {
		count = 1
	}
	return selectRandom(excludeID(excludeID(r.host.Relays(), from), r.host.ID()), count)
}

func (r *router) addSubscriber(peer p2p.ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.subscribers[peer] = time.Now().Add(subscriptionDuration)
}

func (r *router) listSubscribers() []p2p.ID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, subscribers := time.Now(), make([]p2p.ID, 0, len(r.subscribers))
	for id, expiry := range r.subscribers {
		if expiry.After(now) {
			subscribers = append(subscribers, id)
		} else {
			delete(r.subscribers, id)
		}
	}
	return subscribers
}

func (r *router) listUpstreamRelays() []p2p.ID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.upstreamRelays
}

// updateUpstreamRelays chooses them anew and returns the new ones. The first is among the nearest relays,
// for latency. The second ignores distance, so that the two rarely fail together. A hash of both IDs
// spreads the nodes evenly, and keeps each choice stable when other relays come and go.
func (r *router) updateUpstreamRelays(getHealth func(p2p.ID) peerHealth) (added []p2p.ID) {
	candidates := rankByHash(excludeID(r.host.Relays(), r.host.ID()), hashID(r.host.ID()))
	var chosen []p2p.ID
	for len(chosen) < upstreamCount && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(first, second p2p.ID) int {
			if order := cmp.Compare(getHealth(first), getHealth(second)); order != 0 || len(chosen) > 0 {
				return order
			}
			return cmp.Compare(r.host.GetRoundTrip(first)/proximityResolution, r.host.GetRoundTrip(second)/proximityResolution)
		})
		chosen = append(chosen, best)
		candidates = excludeID(candidates, best)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	added = slices.DeleteFunc(slices.Clone(chosen), func(id p2p.ID) bool { return slices.Contains(r.upstreamRelays, id) })
	r.upstreamRelays = chosen
	return added
}
