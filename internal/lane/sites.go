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

// siteState is what a node knows of other sites at first hand. The node's section of a status is that byte, its
// committed height (8 bytes, big-endian), and a byte that is 1 while it follows no lane.
type siteState byte

const (
	// siteAlone: no peer is a remote replica, and the chain has committed since the last one was.
	siteAlone siteState = iota
	// siteIsolated: there was such a peer.
	siteIsolated
	// siteConnected: there is such a peer.
	siteConnected
	// siteDistant: the receiver is in another site, so the sender's is no concern of it. A proxy can hide that from the
	// end that has dialed.
	siteDistant
)

// sitePeer is the state for one peer.
type sitePeer struct {
	state            siteState
	addedAt, heardAt time.Duration
	height           int64
	isPaused         bool
}

// siteTracker decides whether a copy must be in another site. An isolated site and a halted chain with one site both
// lack commits and distant peers, so it remembers the loss of such a peer until the chain commits. A node that has had
// none, on an empty disk or behind its sentries, asks the peers in its site. It implements mesh.Protocol.
type siteTracker struct {
	mesh *mesh.Mesh
	// missingCommitCount is positive while the node remembers another site, and reportedCommitCount while it remembers
	// that its peers had one. saveOtherSite gets each change of whether either is.
	missingCommitCount, reportedCommitCount int
	saveOtherSite                           func(isKnown bool)
	onRemovedPeer                           func(*mesh.Peer)
	height                                  int64
	// isPaused is set while the node is behind, and follows no lane.
	isPaused bool
	// peers is indexed by mesh.Peer.Index.
	peers []sitePeer
	// heardAt is the time of the last status from a peer that can hold a copy.
	heardAt time.Duration
}

func newSiteTracker(node *mesh.Mesh) *siteTracker {
	tracker := &siteTracker{mesh: node, saveOtherSite: func(bool) {}, height: -1}
	node.Register(mesh.ProtocolLanes, tracker)
	return tracker
}

// isRemoteValidator is also true for a silent peer. One that follows no lane would confirm no batch.
func (s *siteTracker) isRemoteValidator(peer *mesh.Peer) bool {
	return peer.Power > 0 && peer.IsProvenRemote() && !s.peers[peer.Index].isPaused
}

// isRemoteReplica decides both whether there is another site, and whether a copy at peer is in one.
func (s *siteTracker) isRemoteReplica(peer *mesh.Peer) bool {
	return s.isRemoteValidator(peer) && peer.IsUsable()
}

func (s *siteTracker) hasRemoteReplica() bool {
	return slices.ContainsFunc(s.mesh.GetPeers(), s.isRemoteReplica)
}

// hasUnprovenSite reports whether a new connection may turn out to be a remote replica.
func (s *siteTracker) hasUnprovenSite() bool {
	return slices.ContainsFunc(s.mesh.GetPeers(), func(peer *mesh.Peer) bool {
		return peer.Power > 0 && peer.IsInOtherSite() && !peer.IsProvenRemote()
	})
}

// expectsOtherSite counts an unproven round trip, but only at the node's own start.
func (s *siteTracker) expectsOtherSite() bool {
	return s.missingCommitCount > 0 || s.mesh.Now() < settlingTime && s.hasUnprovenSite()
}

func (s *siteTracker) setCommitCounts(missingCount, reportedCount int) {
	if isKnown := missingCount+reportedCount > 0; isKnown != (s.missingCommitCount+s.reportedCommitCount > 0) {
		s.saveOtherSite(isKnown)
	}
	s.missingCommitCount, s.reportedCommitCount = missingCount, reportedCount
}

// recordCommit counts only a new block: not that of the start, and none on which the node catches up.
func (s *siteTracker) recordCommit(height int64) {
	isFirst := s.height < 0
	s.height = height
	if isFirst || s.hasRemoteReplica() {
		return
	}
	missingCount, reportedCount := s.missingCommitCount, s.reportedCommitCount
	if missingCount+reportedCount > 0 && !s.hasUnprovenSite() && height >= s.estimatePeerHeight() {
		missingCount, reportedCount = max(missingCount-1, 0), max(reportedCount-1, 0)
	}
	if s.isReportedByPeers(siteConnected) {
		reportedCount = forgetCommitCount
	}
	s.setCommitCounts(missingCount, reportedCount)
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

func (s *siteTracker) hasOtherSite() bool {
	return s.reportedCommitCount > 0 || s.expectsOtherSite() || s.hasRemoteReplica() || s.isReportedByPeers(siteIsolated)
}

// isReportedByPeers reports whether over a third of the peers in this site have at least minState. Peers without power
// count only if no peer has any.
func (s *siteTracker) isReportedByPeers(minState siteState) bool {
	var weight, totalWeight float64
	for _, peer := range s.mesh.GetPeers() {
		if known := s.peers[peer.Index]; !peer.IsProvenRemote() && known.state != siteDistant && !known.isPaused {
			peerWeight := max(float64(peer.Power), 1e-3)
			if totalWeight += peerWeight; known.state >= minState {
				weight += peerWeight
			}
		}
	}
	return 3*weight > totalWeight
}

// replicaRank orders peers as holders of a copy, the best first.
type replicaRank int

const (
	rankRemote replicaRank = iota
	// rankRelay is a peer in this site that has a remote replica.
	rankRelay
	rankStaked
	rankUnstaked
	rankNone
)

// rankReplica takes the result of findWorstRank.
func (s *siteTracker) rankReplica(peer *mesh.Peer, worstRank replicaRank) replicaRank {
	rank := rankUnstaked
	switch known := s.peers[peer.Index]; {
	case !peer.IsUsable() || known.isPaused:
		return rankNone
	case s.isRemoteReplica(peer) || peer.Power > 0 && known.state == siteDistant:
		rank = rankRemote
	case worstRank == rankRelay && known.state == siteConnected && !peer.IsInOtherSite():
		rank = rankRelay
	case peer.Power > 0:
		rank = rankStaked
	}
	if rank > worstRank {
		return rankNone
	}
	return rank
}

// findWorstRank returns the last rank whose copy counts. A node whose own peers in other sites have just fallen silent
// uses no relay, since that may not have noticed the cut yet.
func (s *siteTracker) findWorstRank() replicaRank {
	switch {
	case !s.hasOtherSite():
		return rankUnstaked
	case s.hasRemoteReplica() || s.missingCommitCount > 0 && slices.ContainsFunc(s.mesh.GetPeers(), s.isRemoteValidator):
		return rankRemote
	}
	return rankRelay
}

// findReplicaRoundTrip returns that of the nearest peer that can hold a copy or pass one on, or mesh.Never.
func (s *siteTracker) findReplicaRoundTrip() time.Duration {
	roundTrip, worstRank := mesh.Never, s.findWorstRank()
	for _, peer := range s.mesh.GetPeers() {
		if s.rankReplica(peer, worstRank) != rankNone {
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

func (s *siteTracker) RemovePeer(peer *mesh.Peer) { s.onRemovedPeer(peer) }

func (s *siteTracker) AppendStatus(buffer []byte, to *mesh.Peer) []byte {
	state, pauseFlag := siteAlone, byte(0)
	if to.IsProvenRemote() {
		state = siteDistant
	} else if s.hasRemoteReplica() {
		state = siteConnected
	} else if s.expectsOtherSite() {
		state = siteIsolated
	}
	if s.isPaused {
		pauseFlag = 1
	}
	return append(binary.BigEndian.AppendUint64(append(buffer, byte(state)), uint64(max(s.height, 0))), pauseFlag)
}

func (s *siteTracker) HandleStatus(from *mesh.Peer, section []byte) error {
	if len(section) != 10 || siteState(section[0]) > siteDistant || section[1] > math.MaxInt8 || section[9] > 1 {
		return fmt.Errorf("lane status is %.16x, expected a state of at most %d, a height and a flag", section,
			siteDistant)
	}
	sender := &s.peers[from.Index]
	sender.state, sender.heardAt = siteState(section[0]), s.mesh.Now()
	sender.height, sender.isPaused = int64(binary.BigEndian.Uint64(section[1:])), section[9] == 1
	if s.isRemoteValidator(from) && sender.heardAt-sender.addedAt >= settlingTime {
		s.setCommitCounts(forgetCommitCount, 0)
	}
	if from.IsInOtherSite() || !s.hasOtherSite() {
		s.heardAt = s.mesh.Now()
	}
	return nil
}

func (*siteTracker) HandleMessage(*mesh.Peer, []byte) error {
	return errors.New("lane protocol has a message, expected only statuses")
}

func (*siteTracker) ResumeSending(*mesh.Peer) {}
