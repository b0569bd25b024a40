package replication

import (
	"maps"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	// peerTimeout is the silence after which a process counts as dead. It affects only availability.
	peerTimeout = time.Second
)

// peer is the link to one other replica index, at which several processes may run.
type peer struct {
	index int
	// lastFrames has the arrival time of the last frame of each live process. process sent the very last.
	lastFrames map[uint64]time.Duration
	process    uint64
	// certificates has the ranks that the peer has probably received.
	certificates map[*chainState]*protocol.Ranks
	// spareVotes is an empty buffer for the next frame.
	spareVotes []protocol.PeerVote
}

func newPeer(index int) *peer {
	return &peer{index: index, lastFrames: map[uint64]time.Duration{}, certificates: map[*chainState]*protocol.Ranks{}}
}

func (peer *peer) isAlive(process uint64, now time.Duration) bool {
	arrival, found := peer.lastFrames[process]
	return found && now-arrival < peerTimeout
}

func (peer *peer) getRanks(state *chainState) *protocol.Ranks {
	if peer.certificates[state] == nil {
		peer.certificates[state] = &protocol.Ranks{}
	}
	return peer.certificates[state]
}

func (replica *Replica) findPeer(index int) *peer {
	for _, peer := range replica.peers {
		if peer.index == index {
			return peer
		}
	}
	return nil
}

// HandlePeerConnected reports a new link to the replica at index. Earlier frames may have been lost.
func (replica *Replica) HandlePeerConnected(now time.Duration, index int) {
	replica.now = now
	if peer := replica.findPeer(index); peer != nil {
		replica.resynchronizePeer(peer)
	}
}

func (replica *Replica) resynchronizePeer(peer *peer) {
	clear(peer.certificates)
	replica.getFrame(peer)
	for _, key := range replica.activeKeys {
		replica.repeatLease(peer, key)
		replica.sendJoinsTo(peer, key)
		replica.forwardOpenVotes(peer, key)
	}
}

// HandlePeerFrame handles a frame of the authenticated replica at index.
func (replica *Replica) HandlePeerFrame(now time.Duration, index int, frame *protocol.PeerFrame) {
	replica.now = now
	peer := replica.findPeer(index)
	if peer == nil || frame.Process == 0 {
		return
	}
	isNew := !peer.isAlive(frame.Process, now)
	peer.process, peer.lastFrames[frame.Process] = frame.Process, now
	if isNew {
		maps.DeleteFunc(peer.lastFrames, func(process uint64, _ time.Duration) bool { return !peer.isAlive(process, now) })
		replica.resynchronizePeer(peer)
	}
	for _, certificate := range frame.Certificates {
		state := replica.getChain(certificate.ChainID)
		if known := &peer.getRanks(state)[certificate.Kind]; certificate.IsAbove(*known) {
			*known = certificate.Rank
		}
		replica.storeCertificate(state, certificate.Certificate)
	}
	if frame.Control != nil {
		replica.handlePeerControl(peer, frame.Process, frame.Control)
	}
	for _, report := range frame.PrimaryHeights {
		if key := replica.findKey(report.Key); key != nil && !key.chain.isFarFuture(report.Height, 0) {
			key.primaryHeight = max(key.primaryHeight, report.Height)
		}
	}
	for index := range frame.Votes {
		replica.handlePeerVote(peer, frame.Process, &frame.Votes[index])
	}
}

// notePrimaryRequest also tells the other key holders, which a primary asks only when this one is late.
func (replica *Replica) notePrimaryRequest(key *keyState, height int64) {
	if key.primaryHeight == height {
		return
	}
	key.primaryHeight = height
	for _, peer := range replica.peers {
		if !replica.config.Witnesses[peer.index] {
			frame := replica.getFrame(peer)
			frame.PrimaryHeights = append(frame.PrimaryHeights, protocol.PrimaryHeight{Key: key.id, Height: height})
		}
	}
}

func (replica *Replica) handlePeerControl(peer *peer, process uint64, control *protocol.PeerControl) {
	for _, chainID := range sortKeys(control.Memories) {
		// The peer's memory has the same limits, and a full one refuses the next read.
		_ = replica.mergeReplicaMemory(replica.getChain(chainID), control.Memories[chainID])
	}
	for index := range control.Joins {
		if join := &control.Joins[index]; join.Table[peer.index].Random == process {
			replica.handleJoin(peer, control.Identity, join)
		}
	}
	replica.handleStockControl(peer, control)
}

// getFrame returns the frame that the next Flush sends to peer.
func (replica *Replica) getFrame(peer *peer) *protocol.PeerFrame {
	if replica.output.Peers[peer.index] == nil {
		replica.output.Peers[peer.index] = &protocol.PeerFrame{Process: replica.config.Random, Votes: peer.spareVotes}
		peer.spareVotes = nil
	}
	return replica.output.Peers[peer.index]
}

// RecycleFrame lets the next frame for the replica at index reuse the memory of one that Flush has
// returned. It is optional. The caller must not use frame afterwards.
func (replica *Replica) RecycleFrame(index int, frame *protocol.PeerFrame) {
	replica.findPeer(index).spareVotes = frame.Votes[:0]
}

func (replica *Replica) getControl(peer *peer) *protocol.PeerControl {
	frame := replica.getFrame(peer)
	if frame.Control == nil {
		frame.Control = &protocol.PeerControl{Identity: replica.config.Identity}
	}
	return frame.Control
}

// sendVote addresses vote to the peer's incarnation in the table, once that has registered this one.
func (replica *Replica) sendVote(peer *peer, key *keyState, group *group, vote protocol.PeerVote) {
	if !group.confirmed[peer.index] {
		return
	}
	vote.Key, vote.Counter, vote.To = key.id, group.table[replica.config.Index].Counter, group.table[peer.index]
	frame := replica.getFrame(peer)
	frame.Votes = append(frame.Votes, vote)
	if vote.Refusal == 0 && vote.Needs != (protocol.Ranks{}) {
		replica.sendCertificates(peer, key.chain)
	}
}

// sendCertificates adds those that the peer lacks to its frame: once per cluster, not once per key.
func (replica *Replica) sendCertificates(peer *peer, state *chainState) {
	known := peer.getRanks(state)
	for kind, certificate := range state.certificates {
		if certificate.IsAbove(known[kind]) {
			known[kind] = certificate.Rank
			frame := replica.getFrame(peer)
			frame.Certificates = append(frame.Certificates, protocol.ChainCertificate{ChainID: state.id, Certificate: certificate})
		}
	}
}

// sendChainState puts the chain's certificates and memory into the frame that carries a record, so
// that a peer proof merges all of them or none.
func (replica *Replica) sendChainState(peer *peer, state *chainState) {
	control := replica.getControl(peer)
	if _, found := control.Memories[state.id]; !found {
		delete(peer.certificates, state)
		if control.Memories == nil {
			control.Memories = map[string]protocol.Memory{}
		}
		control.Memories[state.id] = state.memory.export()
	}
	replica.sendCertificates(peer, state)
}
