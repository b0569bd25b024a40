package lane

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

// forgetCommitCount is the number of commits that prove that the chain goes on without a lost site. Fewer can have been
// in flight.
const forgetCommitCount = 3

// settlingTime is how long a connection must work before its round trip is remembered. The first samples can be far too
// long on a busy machine.
const settlingTime = 4 * time.Second

const startupTime = 3 * time.Second

// siteState is what a node knows of other sites at first hand. The node's section of a status is that byte, and
// its committed height (8 bytes, big-endian).
type siteState byte

const (
	// siteAlone: no peer with power is in another site, and the chain has committed since the last one left.
	siteAlone siteState = iota
	// siteIsolated: there is or was such a peer, but none is usable.
	siteIsolated
	// siteConnected: such a peer is usable.
	siteConnected
)

// sitePeer is the state for one peer.
type sitePeer struct {
	state            siteState
	addedAt, heardAt time.Duration
	height           int64
}

// siteTracker decides whether a copy must be in another site. An isolated site and a halted chain with one site both
// lack commits and distant peers, so it remembers the loss of such a peer until the chain commits. A node that has had
// none, after a restart or behind its sentries, asks its peers. It implements mesh.Protocol.
type siteTracker struct {
	mesh *mesh.Mesh
	// missingCommitCount is positive while a loss is remembered.
	missingCommitCount int
	height             int64
	// peers is indexed by mesh.Peer.Index.
	peers []sitePeer
	// heardAt is the time of the last status from a peer that can hold a copy.
	heardAt time.Duration
}

func newSiteTracker(node *mesh.Mesh) *siteTracker {
	tracker := &siteTracker{mesh: node}
	node.Register(mesh.ProtocolLanes, tracker)
	return tracker
}

func isRemoteValidator(peer *mesh.Peer) bool { return peer.IsInOtherSite() && peer.Power > 0 }

func (s *siteTracker) recordCommit(height int64) {
	s.height, s.missingCommitCount = height, max(s.missingCommitCount-1, 0)
}

// estimatePeerHeight returns the highest height that over half of the power of the node and its peers has reported.
// For startupTime, any peer with power suffices, since the first peers may have restarted with the node.
func (s *siteTracker) estimatePeerHeight() int64 {
	getHeight := func(peer *mesh.Peer) int64 { return s.peers[peer.Index].height }
	peers, totalPower := slices.Clone(s.mesh.GetPeers()), s.mesh.Self.Power
	slices.SortFunc(peers, func(a, b *mesh.Peer) int { return cmp.Compare(getHeight(b), getHeight(a)) })
	for _, peer := range peers {
		totalPower += peer.Power
	}
	var power int64
	for _, peer := range peers {
		if power += peer.Power; power > totalPower-power || power > 0 && s.mesh.Now() < startupTime {
			return getHeight(peer)
		}
	}
	return 0
}

// hasOtherSite believes over a third of the peers. Peers without power count only if no peer has any.
func (s *siteTracker) hasOtherSite() bool {
	if s.missingCommitCount > 0 || slices.ContainsFunc(s.mesh.GetPeers(), (*mesh.Peer).IsInOtherSite) {
		return true
	}
	var weight, totalWeight float64
	for _, peer := range s.mesh.GetPeers() {
		peerWeight := max(float64(peer.Power), 1e-3)
		if totalWeight += peerWeight; s.peers[peer.Index].state != siteAlone {
			weight += peerWeight
		}
	}
	return 3*weight > totalWeight
}

// findReplicaRoundTrip returns that of the nearest usable peer that can hold a copy or pass one on, or mesh.Never.
func (s *siteTracker) findReplicaRoundTrip() time.Duration {
	roundTrip, hasOtherSite := mesh.Never, s.hasOtherSite()
	isIndirect := !slices.ContainsFunc(s.mesh.GetPeers(), (*mesh.Peer).IsProvenRemote)
	for _, peer := range s.mesh.GetPeers() {
		if peer.IsUsable() &&
			(!hasOtherSite || peer.IsProvenRemote() || isIndirect && s.peers[peer.Index].state == siteConnected) {
			roundTrip = min(roundTrip, peer.RoundTrip)
		}
	}
	return roundTrip
}

// hasAnsweringPeer reports whether a usable peer has sent a status within the scaled silenceTimeout.
func (s *siteTracker) hasAnsweringPeer() bool {
	return slices.ContainsFunc(s.mesh.GetPeers(), func(peer *mesh.Peer) bool {
		return peer.IsUsable() && s.mesh.Now()-s.peers[peer.Index].heardAt < s.mesh.Self.ScaleDuration(silenceTimeout)
	})
}

// hasNewPeer reports whether a connection is younger than settlingTime.
func (s *siteTracker) hasNewPeer() bool {
	return slices.ContainsFunc(s.mesh.GetPeers(), func(peer *mesh.Peer) bool {
		return s.mesh.Now()-s.peers[peer.Index].addedAt < settlingTime
	})
}

func (s *siteTracker) AddPeer(peer *mesh.Peer) {
	s.peers = append(s.peers, make([]sitePeer, max(peer.Index+1-len(s.peers), 0))...)
	s.peers[peer.Index] = sitePeer{addedAt: s.mesh.Now()}
}

func (s *siteTracker) RemovePeer(peer *mesh.Peer) {
	if removed := s.peers[peer.Index]; isRemoteValidator(peer) && removed.heardAt-removed.addedAt >= settlingTime {
		s.missingCommitCount = forgetCommitCount
	}
}

func (s *siteTracker) AppendStatus(buffer []byte, _ *mesh.Peer) []byte {
	state := siteAlone
	if s.missingCommitCount > 0 {
		state = siteIsolated
	}
	for _, peer := range s.mesh.GetPeers() {
		if isRemoteValidator(peer) {
			if state = siteIsolated; peer.IsUsable() && peer.IsProvenRemote() {
				state = siteConnected
				break
			}
		}
	}
	return binary.BigEndian.AppendUint64(append(buffer, byte(state)), uint64(s.height))
}

func (s *siteTracker) HandleStatus(from *mesh.Peer, section []byte) error {
	if len(section) != 9 || siteState(section[0]) > siteConnected || section[1] > math.MaxInt8 {
		return fmt.Errorf("lane status is %.16x, expected a state of at most %d and a height", section, siteConnected)
	}
	s.peers[from.Index].state, s.peers[from.Index].heardAt = siteState(section[0]), s.mesh.Now()
	s.peers[from.Index].height = int64(binary.BigEndian.Uint64(section[1:]))
	if from.IsInOtherSite() || !s.hasOtherSite() {
		s.heardAt = s.mesh.Now()
	}
	return nil
}

func (*siteTracker) HandleMessage(*mesh.Peer, []byte) error {
	return errors.New("lane protocol has a message, expected only statuses")
}

func (*siteTracker) ResumeSending(*mesh.Peer) {}
