package lane

import (
	"errors"
	"fmt"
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

// siteState is what a node knows of other sites at first hand. It is the node's section of a status.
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
}

// siteTracker decides whether a copy must be in another site. An isolated site and a halted chain with one site both
// lack commits and distant peers, so it remembers the loss of such a peer until the chain commits. A node that has had
// none, after a restart or behind its sentries, asks its peers. It implements mesh.Protocol.
type siteTracker struct {
	mesh *mesh.Mesh
	// missingCommitCount is positive while a loss is remembered.
	missingCommitCount int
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

func (s *siteTracker) countCommit() { s.missingCommitCount = max(s.missingCommitCount-1, 0) }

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
	isIndirect := !slices.ContainsFunc(s.mesh.GetPeers(), (*mesh.Peer).IsInOtherSite)
	for _, peer := range s.mesh.GetPeers() {
		if peer.IsUsable() &&
			(!hasOtherSite || peer.IsInOtherSite() || isIndirect && s.peers[peer.Index].state == siteConnected) {
			roundTrip = min(roundTrip, peer.RoundTrip)
		}
	}
	return roundTrip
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
			if state = siteIsolated; peer.IsUsable() {
				return append(buffer, byte(siteConnected))
			}
		}
	}
	return append(buffer, byte(state))
}

func (s *siteTracker) HandleStatus(from *mesh.Peer, section []byte) error {
	if len(section) != 1 || siteState(section[0]) > siteConnected {
		return fmt.Errorf("lane status is %.8x, expected one byte of at most %d", section, siteConnected)
	}
	s.peers[from.Index].state, s.peers[from.Index].heardAt = siteState(section[0]), s.mesh.Now()
	if from.IsInOtherSite() || !s.hasOtherSite() {
		s.heardAt = s.mesh.Now()
	}
	return nil
}

func (*siteTracker) HandleMessage(*mesh.Peer, []byte) error {
	return errors.New("lane protocol has a message, expected only statuses")
}

func (*siteTracker) ResumeSending(*mesh.Peer) {}
