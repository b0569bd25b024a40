package routing

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	// maxDistance is the number of hops from which a node counts as unreachable.
	maxDistance = 16
	// A node announces maxNodesPerValidator routes to each validator, and maxOutsiderRoutes to keys outside its sets.
	maxNodesPerValidator = 8
	maxOutsiderRoutes    = 2048
	// maxPeerRoutes bounds the routes that are kept of one peer. Further ones are ignored.
	maxPeerRoutes = 16384
	// A peer adds a target only to a table with under maxRoutes, or under maxUnstakedRoutes if it has no stake. Honest
	// peers announce the same targets.
	maxUnstakedRoutes = 2 * maxPeerRoutes
	maxRoutes         = 8 * maxPeerRoutes
	// Each announcement goes to every peer, so beyond these bytes the changes wait, and replace each other.
	announcedBytesPerSecond = 32 << 10
	announcementBurstBytes  = 512 << 10
	// A new route is announced within announcementGap for each peer. Other changes wait for a packet that leaves anyway.
	announcementGap = 10 * time.Millisecond
	// Once a route has become longer, it counts as unreachable if it grows by more than one hop, until no peer's has
	// grown for holdDownTime. So the route to a dead node is withdrawn in two announcements, and does not count up.
	holdDownTime = 4 * time.Second
	// Beyond maxHoldDowns, routes count up.
	maxHoldDowns = 16384
	// An announcement is a list of targets, each followed by its distance (1 byte).
	announcedRouteBytes  = 9
	maxAnnouncementBytes = maxPeerRoutes * announcedRouteBytes
)

// target is one node of one validator: the first 4 bytes of the address, and those of the node's ID.
type target uint64

func newTarget(validator chain.Address, node mesh.NodeID) target {
	return target(getPrefix(validator))<<32 | target(binary.BigEndian.Uint32(node[:]))
}

func getPrefix(validator chain.Address) uint32 { return binary.BigEndian.Uint32(validator[:]) }
func (t target) getPrefix() uint32             { return uint32(t >> 32) }

// route is what is known of one target. Nothing proves a distance, so a lying peer can attract messages and drop them.
// reversePaths is the defense.
type route struct {
	// distances is indexed by mesh.Peer.Index, and is one more than the peer's own, or zero for none.
	distances []byte
	// announced is the distance that the peers have been told, or maxDistance.
	announced byte
	// heldDistance is the highest distance that may be announced during a hold-down, and otherwise zero.
	heldDistance                 byte
	isOwn, isChanged, isOutsider bool
	grownAt                      time.Duration
}

// table is a distance-vector table.
type table struct {
	mesh   *mesh.Mesh
	routes map[target]*route
	// announcedTargets lists the announced routes by their validator's prefix. No peer can make a list long.
	announcedTargets map[uint32][]target
	ownTargets       []target
	// members has the prefixes of the current and next validators, whose sets have memberHashes.
	members      map[uint32]bool
	memberHashes [2]chain.Hash
	// peerRouteCounts is indexed by mesh.Peer.Index.
	peerRouteCounts        []int
	announcedOutsiderCount int
	changed                []target
	announcementTimer      *mesh.Timer
	// announcedUntil is when all announcements would have left at announcedBytesPerSecond.
	announcedUntil time.Duration
	// holdDowns is oldest first.
	holdDowns []holdDown
	reversePaths
}

type holdDown struct {
	target  target
	checkAt time.Duration
}

func newTable(m *mesh.Mesh) *table {
	t := &table{mesh: m, routes: map[target]*route{}, announcedTargets: map[uint32][]target{}}
	t.byValidator = map[chain.Address][]reversePath{}
	t.announcementTimer = m.NewTimer(t.announceChanges)
	return t
}

// changeRoute returns the route to a target, whose announcement is then reviewed.
func (t *table) changeRoute(to target) *route {
	changed := t.routes[to]
	if changed == nil {
		changed = &route{announced: maxDistance}
		t.routes[to] = changed
	}
	if !changed.isChanged {
		changed.isChanged, t.changed = true, append(t.changed, to)
		t.announcementTimer.FireWithin(2 * announcementGap)
	}
	return changed
}

// listTargets returns, in ascending order, those whose route matches.
func (t *table) listTargets(matches func(*route) bool) (targets []target) {
	for to, known := range t.routes {
		if matches(known) {
			targets = append(targets, to)
		}
	}
	slices.Sort(targets)
	return targets
}

func (t *table) setState(state *chain.State) {
	hashes := [2]chain.Hash{state.Validators.Hash(), state.NextValidators.Hash()}
	if hashes == t.memberHashes {
		return
	}
	t.members, t.memberHashes = map[uint32]bool{}, hashes
	for _, validators := range []*chain.ValidatorSet{state.Validators, state.NextValidators} {
		for index := range validators.Len() {
			t.members[getPrefix(validators.At(index).Address)] = true
		}
	}
	for _, known := range slices.Sorted(maps.Keys(t.routes)) {
		t.changeRoute(known)
	}
}

func (t *table) setOwnValidators(validators []chain.Address) {
	for _, former := range t.ownTargets {
		t.changeRoute(former).isOwn = false
	}
	t.ownTargets = nil
	for _, validator := range validators {
		t.ownTargets = append(t.ownTargets, newTarget(validator, t.mesh.Self.ID))
		t.changeRoute(newTarget(validator, t.mesh.Self.ID)).isOwn = true
	}
}

func (t *table) addPeer(peer *mesh.Peer) {
	for len(t.peerRouteCounts) <= peer.Index {
		t.peerRouteCounts = append(t.peerRouteCounts, 0)
	}
	var announcement []byte
	for _, to := range t.listTargets(func(known *route) bool { return known.announced < maxDistance }) {
		announcement = append(binary.BigEndian.AppendUint64(announcement, uint64(to)), t.routes[to].announced)
	}
	t.sendAnnouncement(peer, 0, announcement)
}

func (t *table) removePeer(peer *mesh.Peer) {
	for _, to := range t.listTargets(func(known *route) bool { return known.getDistance(peer) != 0 }) {
		t.setDistance(peer, to, maxDistance)
	}
}

func (t *table) sendAnnouncement(to *mesh.Peer, maxDelay time.Duration, announcement []byte) {
	for part := range slices.Chunk(announcement, maxAnnouncementBytes) {
		t.mesh.Send(to, mesh.ProtocolRouting, maxDelay, []byte{kindRoutes}, part)
	}
}

func (t *table) handleAnnouncement(from *mesh.Peer, announcement []byte) error {
	if len(announcement)%announcedRouteBytes != 0 || len(announcement) > maxAnnouncementBytes {
		return fmt.Errorf("routes have %d bytes, expected a multiple of %d up to %d", len(announcement), announcedRouteBytes,
			maxAnnouncementBytes)
	}
	virtual.Charge(virtual.TableLookup, 4*len(announcement)/announcedRouteBytes)
	for encoded := range slices.Chunk(announcement, announcedRouteBytes) {
		t.setDistance(from, target(binary.BigEndian.Uint64(encoded)), encoded[8])
	}
	return nil
}

// setDistance records the distance from a peer to a target.
func (t *table) setDistance(peer *mesh.Peer, to target, distance byte) {
	wasKnown, isKnown := t.routes[to].getDistance(peer) != 0, distance < maxDistance-1
	switch {
	case isKnown && !wasKnown && t.hasRoomFor(peer, to):
		t.peerRouteCounts[peer.Index]++
	case !isKnown && wasKnown:
		t.peerRouteCounts[peer.Index]--
	case !wasKnown:
		return
	}
	changed := t.changeRoute(to)
	if wasKnown && distance >= changed.getDistance(peer) {
		changed.grownAt = t.mesh.Now()
	}
	changed.distances = append(changed.distances, make([]byte, max(0, peer.Index+1-len(changed.distances)))...)
	if changed.distances[peer.Index] = 0; isKnown {
		changed.distances[peer.Index] = distance + 1
	}
}

func (t *table) hasRoomFor(peer *mesh.Peer, to target) bool {
	return t.peerRouteCounts[peer.Index] < maxPeerRoutes &&
		(len(t.routes) < maxUnstakedRoutes || t.routes[to] != nil || peer.Power > 0 && len(t.routes) < maxRoutes)
}

// getDistance returns the distance through peer, or zero. r may be nil.
func (r *route) getDistance(peer *mesh.Peer) byte {
	if r == nil || peer.Index >= len(r.distances) {
		return 0
	}
	return r.distances[peer.Index]
}

func (r *route) findDistance() byte {
	if r.isOwn {
		return 0
	}
	lowest := byte(maxDistance)
	for _, distance := range r.distances {
		if distance != 0 {
			lowest = min(lowest, distance)
		}
	}
	return lowest
}

func (t *table) announceChanges() {
	if delay := t.announcedUntil - t.mesh.Now() - computeAnnouncementTime(announcementBurstBytes); delay > 0 {
		t.announcementTimer.FireWithin(delay)
		return
	}
	for len(t.holdDowns) > 0 && t.holdDowns[0].checkAt <= t.mesh.Now() {
		to := t.holdDowns[0].target
		if t.holdDowns = t.holdDowns[1:]; t.routes[to].grownAt+holdDownTime > t.mesh.Now() {
			t.holdDowns = append(t.holdDowns, holdDown{to, t.mesh.Now() + holdDownTime/2})
		} else {
			t.changeRoute(to).heldDistance = 0
		}
	}
	announcement, maxDelay := []byte(nil), mesh.MaxStatusInterval
	for _, to := range t.changed {
		changed := t.routes[to]
		changed.isChanged = false
		if changed.isOutsider {
			t.announcedOutsiderCount--
		}
		distance, isMember := changed.findDistance(), t.members[to.getPrefix()]
		if distance > changed.announced && changed.heldDistance == 0 && len(t.holdDowns) < maxHoldDowns {
			changed.heldDistance = changed.announced + 1
			t.holdDowns = append(t.holdDowns, holdDown{to, t.mesh.Now() + holdDownTime/2})
		}
		isObsolete := distance == maxDistance && changed.heldDistance == 0
		if !changed.isOwn && (changed.heldDistance != 0 && distance > changed.heldDistance ||
			!isMember && t.announcedOutsiderCount >= maxOutsiderRoutes ||
			changed.announced == maxDistance && len(t.listAnnounced(to.getPrefix())) >= maxNodesPerValidator) {
			distance = maxDistance
		}
		if changed.isOutsider = !isMember && distance < maxDistance; changed.isOutsider {
			t.announcedOutsiderCount++
		}
		if distance != changed.announced {
			if changed.announced == maxDistance {
				maxDelay = time.Duration(len(t.mesh.GetPeers())) * t.mesh.Self.ScaleBackgroundPeriod(announcementGap)
			}
			t.setAnnounced(to, distance)
			announcement = append(binary.BigEndian.AppendUint64(announcement, uint64(to)), distance)
		}
		if isObsolete {
			delete(t.routes, to)
		}
	}
	if t.changed = nil; len(t.holdDowns) > 0 {
		t.announcementTimer.FireWithin(t.holdDowns[0].checkAt - t.mesh.Now())
	}
	t.announcedUntil = max(t.announcedUntil, t.mesh.Now()) + computeAnnouncementTime(len(announcement))
	for _, peer := range t.mesh.GetPeers() {
		t.sendAnnouncement(peer, maxDelay, announcement)
	}
}

func computeAnnouncementTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / announcedBytesPerSecond
}

func (t *table) setAnnounced(to target, distance byte) {
	changed, prefix := t.routes[to], to.getPrefix()
	switch listed := t.announcedTargets[prefix]; {
	case changed.announced == maxDistance:
		t.announcedTargets[prefix] = append(listed, to)
	case distance < maxDistance:
	case len(listed) == 1:
		delete(t.announcedTargets, prefix)
	default:
		t.announcedTargets[prefix] = slices.DeleteFunc(listed, func(other target) bool { return other == to })
	}
	changed.announced = distance
}

// listAnnounced returns the known nodes of the validator with prefix. The result is valid until the next announcement.
func (t *table) listAnnounced(prefix uint32) []target { return t.announcedTargets[prefix] }

// drawNextHop returns one of the nearest usable peers to a target other than excluded, or nil. It draws by power, so
// that a repeated message is unlikely to meet a faulty node each time.
func (t *table) drawNextHop(to target, excluded *mesh.Peer) (drawn *mesh.Peer) {
	known, lowest, weightSum := t.routes[to], byte(maxDistance), int64(0)
	for _, peer := range t.mesh.GetPeers() {
		distance := known.getDistance(peer)
		if distance == 0 || distance > lowest || peer == excluded || !peer.IsUsable() {
			continue
		}
		if distance < lowest {
			lowest, weightSum = distance, 0
		}
		if weightSum += 1 + peer.Power; t.mesh.Random.Int64N(weightSum) <= peer.Power {
			drawn = peer
		}
	}
	return drawn
}
