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
	// One relay for each votesPerAggregator validators collects a step's votes. A voter uses the
	// nearest of them, for latency, and randomAggregatorCount others, which rarely fail together with it.
	votesPerAggregator    = 32
	minAggregatorCount    = 4
	randomAggregatorCount = 2
	// A backup subscriber gets only bundles of up to maxBackupVotes, which fit one TCP window.
	maxBackupVotes = 160
	// upstreamCount relays send their bundles to each node.
	upstreamCount        = 2
	subscriptionDuration = 4 * time.Second
	// Relays whose round-trip times differ by less than proximityResolution count as equally near.
	proximityResolution = 25 * time.Millisecond
	// A node with up to maxFloodedPeers peers can afford to send to all of them.
	maxFloodedPeers = 16
	// One relay in relaysPerCollector collects statements, for collectorTerm at a time.
	relaysPerCollector = 16
	collectorTerm      = 2 * time.Second
)

// router decides which peers get each kind of message. Its methods are safe for concurrent use.
type router struct {
	host *p2p.Host

	mutex sync.Mutex
	// upstreamRelays are those that this node subscribes to. The slice is replaced and never modified.
	upstreamRelays []p2p.ID
	subscribers    map[p2p.ID]subscriber
	// usableRelays is nil, or the relays that are not known to be faulty. The slice is replaced and never modified.
	usableRelays []p2p.ID
}

type subscriber struct {
	expiry   time.Time
	isBackup bool
}

func newRouter(host *p2p.Host) *router {
	return &router{host: host, subscribers: map[p2p.ID]subscriber{}}
}

func (r *router) isRelay() bool { return r.host.IsRelay(r.host.ID()) }

func (r *router) setUsableRelays(relays []p2p.ID) {
	r.host.SetPreferredHops(relays)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.usableRelays = relays
}

func (r *router) countUnusableRelays() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(0, len(r.host.Relays())-len(r.usableRelays))
}

// preferUsable returns those of relays that are usable, or all if too few are.
func (r *router) preferUsable(relays []p2p.ID, minCount int) []p2p.ID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usable := slices.DeleteFunc(slices.Clone(relays), func(id p2p.ID) bool {
		_, isUsable := slices.BinarySearchFunc(r.usableRelays, id, p2p.ID.Compare)
		return !isUsable
	})
	if len(usable) < minCount {
		return slices.Clone(relays)
	}
	return usable
}

// sortByDistance keeps the order of equally near peers. This node is the nearest.
func (r *router) sortByDistance(ids []p2p.ID) []p2p.ID {
	slices.SortStableFunc(ids, func(first, second p2p.ID) int {
		return cmp.Compare(r.getDistance(first), r.getDistance(second))
	})
	return ids
}

func (r *router) getDistance(id p2p.ID) time.Duration {
	if id == r.host.ID() {
		return -1
	}
	return r.host.GetRoundTrip(id) / proximityResolution
}

func (r *router) listNearRelays() []p2p.ID {
	relays := r.preferUsable(excludeID(r.host.Relays(), r.host.ID()), 1)
	return r.sortByDistance(shuffleIDs(relays))
}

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

// rankAggregators orders relays by a hash of position. Voters need not agree on aggregators, since any relay passes on
// the votes that it is given, but it saves messages when they do.
func rankAggregators(relays []p2p.ID, position chain.Position) []p2p.ID {
	// Skips count together with precommits, so they share aggregators.
	step := min(position.Step, chain.StepPrecommit)
	return rankByHash(relays, uint64(position.Height)<<24^uint64(position.Round)<<2^uint64(step))
}

func (r *router) countAggregators(validatorCount int) int {
	return max(minAggregatorCount, min(validatorCount/votesPerAggregator, len(r.host.Relays())/3))
}

// listAggregators returns the relays to which this node sends its vote at position in the given attempt.
func (r *router) listAggregators(validatorCount int, position chain.Position, attempt int) []p2p.ID {
	count := r.countAggregators(validatorCount)
	ranked := rankAggregators(r.preferUsable(r.host.Relays(), count), position)
	candidates := shuffleIDs(selectConsecutive(ranked, uint64(attempt*count), count))
	if len(candidates) == 0 {
		return nil
	}
	nearest := r.sortByDistance(slices.Clone(candidates))[0]
	return append(selectConsecutive(excludeID(candidates, nearest), 0, randomAggregatorCount), nearest)
}

// listCollectors returns the relays that collect statements for this node. The wall clock only makes most relays
// choose among the same few, which saves signatures. Any choice gives the same statements.
func (r *router) listCollectors() []p2p.ID {
	relays := r.host.Relays()
	ranked := rankByHash(relays, uint64(time.Now().UnixNano()/int64(collectorTerm)))
	collectors := selectConsecutive(ranked, 0, max(upstreamCount, len(relays)/relaysPerCollector))
	return selectRandom(collectors, upstreamCount)
}

// listBundleRecipients returns the subscribers. A large bundle is not worth a second copy, and a relay forms its own.
func (r *router) listBundleRecipients(bundle []*chain.VoteGroup) []p2p.ID {
	voteCount := 0
	for _, group := range bundle {
		voteCount += group.Len()
	}
	return r.selectSubscribers(voteCount <= maxBackupVotes)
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

func (r *router) addSubscriber(peer p2p.ID, isBackup bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.subscribers[peer] = subscriber{time.Now().Add(subscriptionDuration + r.host.GetOverloadDelay()), isBackup}
}

func (r *router) listSubscribers() []p2p.ID { return r.selectSubscribers(true) }

func (r *router) selectSubscribers(includesBackups bool) []p2p.ID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, subscribers := time.Now(), make([]p2p.ID, 0, len(r.subscribers))
	for id, entry := range r.subscribers {
		if !entry.expiry.After(now) {
			delete(r.subscribers, id)
		} else if includesBackups || !entry.isBackup {
			subscribers = append(subscribers, id)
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
// for latency. The second is at another distance, so that the two rarely fail together. A hash of both IDs
// spreads the nodes evenly, and keeps each choice stable when other relays come and go.
func (r *router) updateUpstreamRelays(getHealth func(p2p.ID) peerHealth) (added []p2p.ID) {
	candidates := rankByHash(excludeID(r.host.Relays(), r.host.ID()), hashID(r.host.ID()))
	var chosen []p2p.ID
	getCost := func(id p2p.ID) time.Duration {
		switch distance := r.getDistance(id); {
		case len(chosen) == 0:
			return distance
		case distance == r.getDistance(chosen[0]):
			return 1
		}
		return 0
	}
	for len(chosen) < upstreamCount && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(first, second p2p.ID) int {
			if order := cmp.Compare(getHealth(first), getHealth(second)); order != 0 {
				return order
			}
			return cmp.Compare(getCost(first), getCost(second))
		})
		chosen = append(chosen, best)
		candidates = excludeID(candidates, best)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	added = slices.DeleteFunc(slices.Clone(chosen), func(id p2p.ID) bool { return slices.Contains(r.upstreamRelays, id) })
	if len(chosen) > 0 && len(r.upstreamRelays) > 0 && chosen[0] != r.upstreamRelays[0] {
		added = chosen // Both must learn which is the backup.
	}
	r.upstreamRelays = chosen
	return added
}
