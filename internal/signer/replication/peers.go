package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	// peerTimeout is the silence after which a process counts as dead. It affects only availability.
	peerTimeout = time.Second
	// machineTimeout is the silence after which a first claim no longer lists a machine. Each change of that claim
	// costs every key a signature, a status and another challenge, so a peer that is merely slow must cause none.
	machineTimeout = 20 * time.Second
	// maxPeerProcesses bounds the processes that are remembered per index. The one heard longest ago is dropped.
	maxPeerProcesses = 16
)

// peer is the link to one other replica index, at which several processes may run.
type peer struct {
	index     int
	processes map[uint64]*peerProcess
	// process sent the last frame.
	process uint64
	known   map[*chainState]*peerKnowledge
	// spareVotes is an empty buffer for the next frame.
	spareVotes           []protocol.PeerVote
	hasSentPendingClaims bool
	// joinQueue lists, once each, the keys whose Joins the resynchronization has yet to send. Some may have been removed.
	joinQueue []*keyState
	// resynchronizationCount rises whenever frames of this link may have been lost.
	resynchronizationCount uint64
}

type peerProcess struct {
	// member is zero until the first control message.
	member                    chain.ClaimMember
	aliveSince, lastFrameTime time.Duration
	highestNumber             uint64
	// isEvicted means that its silence has been applied to all keys.
	isEvicted bool
}

// peerKnowledge is what a peer has probably received about one chain.
type peerKnowledge struct {
	ranks      protocol.Ranks
	rootHeight int64
	// challenges has the digests of those whose content was sent last. The reads of several may interleave.
	challenges []chain.Hash
}

func newPeer(index int) *peer {
	return &peer{index: index, processes: map[uint64]*peerProcess{}, known: map[*chainState]*peerKnowledge{}}
}

func (p *peer) isAlive(process uint64, now time.Duration) bool {
	return p.wasHeard(process, now-peerTimeout)
}

func (p *peer) wasHeard(process uint64, since time.Duration) bool {
	state := p.processes[process]
	return state != nil && state.lastFrameTime > since
}

func (p *peer) getProcess(process uint64) *peerProcess {
	if p.processes[process] != nil {
		return p.processes[process]
	}
	if len(p.processes) == maxPeerProcesses {
		delete(p.processes, slices.MinFunc(sortKeys(p.processes), func(a, b uint64) int {
			return cmp.Compare(p.processes[a].lastFrameTime, p.processes[b].lastFrameTime)
		}))
	}
	p.processes[process] = &peerProcess{}
	return p.processes[process]
}

func (p *peer) listMembers() (members []chain.ClaimMember) {
	for _, process := range p.processes {
		if process.member != (chain.ClaimMember{}) {
			members = append(members, process.member)
		}
	}
	return members
}

func (p *peer) getKnown(state *chainState) *peerKnowledge {
	known := p.known[state]
	if known == nil {
		known = &peerKnowledge{}
		p.known[state] = known
	}
	return known
}

func (r *Replica) findPeer(index int) *peer {
	for _, peer := range r.peers {
		if peer.index == index {
			return peer
		}
	}
	return nil
}

func (r *Replica) getOtherPeer(peer *peer) *peer {
	if r.peers[0] == peer {
		return r.peers[1]
	}
	return r.peers[0]
}

// HandlePeerConnected reports a new link to the replica at index. Earlier frames may have been lost.
func (r *Replica) HandlePeerConnected(now time.Duration, index int) {
	r.now = now
	if peer := r.findPeer(index); peer != nil {
		r.resynchronizePeer(peer)
	}
}

func (r *Replica) sendHeartbeat(peer *peer) {
	r.getControl(peer)
	r.getFrame(peer).SilentProcess = r.getOtherPeer(peer).getSilentProcess(r.now)
	r.shareTrustRoots(peer)
}

// HandlePeerFrame handles a frame of the authenticated replica at index.
func (r *Replica) HandlePeerFrame(now time.Duration, index int, frame *protocol.PeerFrame) {
	r.now = now
	peer := r.findPeer(index)
	if peer == nil || frame.Process == 0 {
		return
	}
	r.checkEcho(peer, frame.Echo)
	if !r.admitFrame(peer, frame) {
		return
	}
	r.handleSilenceReport(peer, frame.SilentProcess)
	for _, certificate := range frame.Certificates {
		state := r.getChain(certificate.ChainID)
		if known := &peer.getKnown(state).ranks[certificate.Kind]; certificate.IsAbove(*known) {
			*known = certificate.Rank
		}
		r.storeCertificate(state, certificate.Certificate)
	}
	if frame.Control != nil {
		r.handlePeerControl(peer, frame.Control)
	}
	for _, report := range frame.PrimaryHeights {
		if key := r.findKey(report.Key); key != nil {
			key.primaryHeight = max(key.primaryHeight, report.Height)
		}
	}
	for index := range frame.Votes {
		r.handlePeerVote(peer, frame.Process, &frame.Votes[index])
	}
}

// admitFrame notes that the frame's process is alive, or answers a replayed frame with only the echo.
func (r *Replica) admitFrame(peer *peer, frame *protocol.PeerFrame) bool {
	wasAlive := peer.isAlive(frame.Process, r.now)
	wasListed := peer.process == frame.Process && peer.wasHeard(frame.Process, r.now-machineTimeout)
	sender := peer.getProcess(frame.Process)
	if sender.isReplayed(frame.Number) {
		r.getFrame(peer).Echo = protocol.Echo{Process: frame.Process, Number: sender.highestNumber}
		return false
	}
	peer.process = frame.Process
	sender.lastFrameTime = r.now
	sender.highestNumber = frame.Number
	if !wasAlive {
		sender.aliveSince = r.now
		sender.isEvicted = false
		r.resynchronizePeer(peer)
	}
	if !wasAlive && !wasListed {
		r.announceFirstClaims()
	}
	return true
}

// notePrimaryRequest also tells the other key holders, which a primary asks only when this one is late.
func (r *Replica) notePrimaryRequest(key *keyState, height int64) {
	if key.primaryHeight == height {
		return
	}
	key.primaryHeight = height
	for _, peer := range r.peers {
		if !r.config.Witnesses[peer.index] {
			frame := r.getFrame(peer)
			frame.PrimaryHeights = append(frame.PrimaryHeights, protocol.PrimaryHeight{Key: key.id, Height: height})
		}
	}
}

func (r *Replica) handlePeerControl(peer *peer, control *protocol.PeerControl) {
	if sender := peer.processes[peer.process]; sender.member != control.Member {
		sender.member = control.Member
		r.announceFirstClaims()
	}
	for _, root := range control.TrustRoots {
		r.handlePeerTrustRoot(root)
	}
	for _, chainID := range sortKeys(control.AttesterStates) {
		state := r.getChain(chainID)
		state.MergeReplica(control.AttesterStates[chainID])
		r.saveAttesterState(state)
	}
	if control.PendingClaims != nil {
		r.storePendingClaims(peer, control.PendingClaims)
	}
	for _, join := range control.Joins {
		r.handleJoin(peer, control.Member.Identity, join)
	}
	for _, request := range control.RecordRequests {
		r.handleRecordRequest(peer, request)
	}
	for _, reply := range control.RecordReplies {
		r.handleRecordReply(peer, reply)
	}
	r.handlePeerAnnouncements(peer, control)
	r.handleStockControl(peer, control)
}

// announceFirstClaims runs when the machines that a pending first claim would list have changed.
func (r *Replica) announceFirstClaims() {
	for _, key := range r.activeKeys {
		if !key.Stock && !key.GetGroupAt(key.getHeight()).GetClaim().IsBound() {
			r.announceStatus(key)
		}
	}
}

// getFrame returns the frame that the next Flush sends to peer.
func (r *Replica) getFrame(peer *peer) *protocol.PeerFrame {
	if frame := r.output.Peers[peer.index]; frame != nil {
		return frame
	}
	r.frameCount++
	frame := &protocol.PeerFrame{Process: r.config.ProcessNonce, Number: r.frameCount, Votes: peer.spareVotes}
	if last := peer.processes[peer.process]; last != nil {
		frame.Echo = protocol.Echo{Process: peer.process, Number: last.highestNumber}
	}
	peer.spareVotes = nil
	r.output.Peers[peer.index] = frame
	return frame
}

// RecycleFrame lets the next frame for the replica at index reuse the memory of one that Flush has returned. It is
// optional. The caller must not use frame afterwards.
func (r *Replica) RecycleFrame(index int, frame *protocol.PeerFrame) {
	r.findPeer(index).spareVotes = frame.Votes[:0]
}

func (r *Replica) getControl(peer *peer) *protocol.PeerControl {
	frame := r.getFrame(peer)
	if frame.Control == nil {
		frame.Control = &protocol.PeerControl{Member: r.process.Member}
	}
	return frame.Control
}

// sendCertificates adds those that the peer lacks to its frame: once per cluster, not once per key.
func (r *Replica) sendCertificates(peer *peer, state *chainState) {
	known := &peer.getKnown(state).ranks
	for kind, certificate := range state.certificates {
		if certificate.IsAbove(known[kind]) {
			known[kind] = certificate.Rank
			frame := r.getFrame(peer)
			frame.Certificates = append(
				frame.Certificates,
				protocol.ChainCertificate{ChainID: state.id, Certificate: certificate},
			)
		}
	}
}

// sendChainState puts the chain's certificates and attester state into the frame that carries a record, so that a peer
// proof merges all of them or none.
func (r *Replica) sendChainState(peer *peer, state *chainState) {
	control := r.getControl(peer)
	if _, found := control.AttesterStates[state.id]; !found {
		peer.getKnown(state).ranks = protocol.Ranks{}
		if control.AttesterStates == nil {
			control.AttesterStates = map[string]protocol.AttesterRecord{}
		}
		control.AttesterStates[state.id] = state.Export()
	}
	r.sendCertificates(peer, state)
}
