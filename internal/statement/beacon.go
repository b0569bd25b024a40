package statement

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	// beaconInterval is the least time between two beacons of one node.
	beaconInterval = 50 * time.Millisecond
	// In demand, each beacon goes to beaconFanout peers or more. Only one that has waited for minBeaconWait gets a
	// packet for it.
	beaconFanout  = 2
	minBeaconWait = 200 * time.Millisecond
)

// beacon is the root of a hash tree over a new nonce and the latest beacon of each peer. So it depends on an earlier
// nonce of every connected node, and whatever signs it was signed after all of those were drawn.
type beacon struct {
	root chain.Hash
	// drawnAt is of Options.ReadClock, and precedes the nonce. createdAt is of the mesh.
	drawnAt, createdAt time.Duration
	// leaves has the nonce, and then the peers' beacons by mesh.Peer.Index. receivedAt has the time of each of those.
	leaves     []chain.Hash
	receivedAt []time.Duration
}

// renewBeacon returns the latest beacon, which is at most beaconInterval old.
func (p *Protocol) renewBeacon() *beacon {
	now := p.mesh.Now()
	if count := len(p.beacons); count > 0 && now-p.beacons[count-1].createdAt < beaconInterval {
		return p.beacons[count-1]
	}
	for len(p.beacons) > 0 && now-p.beacons[0].createdAt > waveLifetime {
		p.beacons[0], p.beacons = nil, p.beacons[1:]
	}
	p.expireWaves()
	added := &beacon{
		drawnAt: p.options.ReadClock(), createdAt: now,
		leaves: make([]chain.Hash, 1+len(p.peers)), receivedAt: make([]time.Duration, len(p.peers)),
	}
	added.leaves[0] = p.options.DrawNonce()
	for _, peer := range p.mesh.GetPeers() {
		state := &p.peers[peer.Index]
		added.leaves[1+peer.Index], added.receivedAt[peer.Index] = state.beacon, state.beaconAt
	}
	levels := buildTree(added.leaves)
	added.root = levels[len(levels)-1][0]
	p.beacons = append(p.beacons, added)
	return added
}

// attachBeacon spreads this node's nonces faster than its statuses would, in packets that leave anyway.
func (p *Protocol) attachBeacon(to *mesh.Peer) {
	if p.isInDemand && p.mesh.Now()-p.peers[to.Index].beaconSentAt >= beaconInterval {
		p.mesh.SendUrgent(to, mesh.ProtocolStatements, 0, p.appendStatusHeader([]byte{kindBeacon}, to))
	}
}

// fillBeacons sends packets of its own, as far as fewer than beaconFanout have left in the last beaconInterval.
func (p *Protocol) fillBeacons() {
	getWait := func(peer *mesh.Peer) time.Duration { return p.mesh.Now() - p.peers[peer.Index].beaconSentAt }
	peers := slices.DeleteFunc(slices.Clone(p.mesh.GetPeers()), func(peer *mesh.Peer) bool { return !peer.IsUsable() })
	slices.SortFunc(peers, func(first, second *mesh.Peer) int { return cmp.Compare(getWait(first), getWait(second)) })
	for index := range min(beaconFanout, len(peers)) {
		if oldest := peers[len(peers)-1-index]; getWait(peers[index]) >= beaconInterval && getWait(oldest) >= minBeaconWait {
			p.attachBeacon(oldest)
		}
	}
}

func (p *Protocol) findBeacon(root chain.Hash) *beacon {
	for _, own := range slices.Backward(p.beacons) {
		if own.root == root {
			return own
		}
	}
	return nil
}

func compareHashes(first, second chain.Hash) int { return bytes.Compare(first[:], second[:]) }

// hashPair ignores the order of its arguments. A root only has to prove that it was computed after its leaves.
func hashPair(first, second chain.Hash) chain.Hash {
	if compareHashes(first, second) > 0 {
		return hashPair(second, first)
	}
	var joined [2 * sha256.Size]byte
	copy(joined[copy(joined[:], first[:]):], second[:])
	return sha256.Sum256(joined[:])
}

// buildTree returns the levels from leaves to the root. The last hash of an odd level rises unchanged.
func buildTree(leaves []chain.Hash) [][]chain.Hash {
	virtual.Charge(virtual.HashedKilobyte, 1+len(leaves)/8)
	levels := [][]chain.Hash{leaves}
	for lower := leaves; len(lower) > 1; lower = levels[len(levels)-1] {
		upper := make([]chain.Hash, 0, (len(lower)+1)/2)
		for pair := range slices.Chunk(lower, 2) {
			if len(pair) == 2 {
				upper = append(upper, hashPair(pair[0], pair[1]))
			} else {
				upper = append(upper, pair[0])
			}
		}
		levels = append(levels, upper)
	}
	return levels
}

// encodePath returns the siblings from the leaf at index to the root.
func encodePath(levels [][]chain.Hash, index int) (path []byte) {
	for _, level := range levels {
		if index^1 < len(level) {
			path = append(path, level[index^1][:]...)
		}
		index /= 2
	}
	return path
}

func followPath(leaf chain.Hash, path []byte) chain.Hash {
	virtual.Charge(virtual.HashedKilobyte, len(path)/sha256.Size/8)
	for sibling := range slices.Chunk(path, sha256.Size) {
		leaf = hashPair(leaf, chain.Hash(sibling))
	}
	return leaf
}
