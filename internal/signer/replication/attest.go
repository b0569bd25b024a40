package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

const (
	// maxReads bounds the majority reads of one key, and maxStoredChallenges the challenges of one chain.
	maxReads            = 16
	maxStoredChallenges = 32
	// readTimeout is how long a read that has a majority waits for the last replica, whose state may be better.
	readTimeout = 100 * time.Millisecond
	// maxQuietMargin is half of what a node adds to the block interval before it reports a halt.
	maxQuietMargin = 3 * time.Second
)

// majorityRead answers one challenge for one key.
type majorityRead struct {
	*safety.MajorityRead
	request            protocol.RecordRequest
	nextValidatorsHash chain.Hash
	connections        []ConnectionID
	// deadline is zero until a majority has replied. attestation is set once the read is complete.
	deadline    time.Duration
	attestation *protocol.Attestation
}

type storedChallenge struct {
	digest  chain.Hash
	content protocol.AttesterRecord
}

func (r *Replica) handleChallenge(
	node *subscription, request *protocol.ChallengeRequest, verified *safety.MajorityRead,
) {
	key := node.key
	if vetoes := key.listVetoes(verified.Challenge); len(vetoes) > 0 {
		r.sendControl(node.connection, key.id, protocol.ReplicaControl{Vetoes: vetoes})
	}
	if request.VetoOnly || key.signer == nil {
		return
	}
	verified.IsHalted = request.Halted && r.isQuiet(key.chain)
	index := slices.IndexFunc(key.reads, func(read *majorityRead) bool {
		return read.request.Digest == verified.Challenge.Digest() && read.nextValidatorsHash == request.NextValidatorsHash &&
			read.IsHalted == verified.IsHalted && read.Observed.Position().Compare(verified.Observed.Position()) >= 0
	})
	switch {
	case index < 0:
		r.startRead(key, &majorityRead{
			MajorityRead: verified, nextValidatorsHash: request.NextValidatorsHash, connections: []ConnectionID{node.connection},
		})
	case key.reads[index].attestation != nil:
		r.sendControl(node.connection, key.id, protocol.ReplicaControl{Attestation: key.reads[index].attestation})
	case len(key.reads[index].connections) < MaxNodesPerKey:
		key.reads[index].connections = append(key.reads[index].connections, node.connection)
	}
}

func (k *keyState) listVetoes(challenge *proof.Challenge) []protocol.Veto {
	vetoes := k.ListVetoes(challenge)
	if k.signer != nil {
		for _, veto := range k.ListReplacementVetoes(challenge) {
			veto.Signature = k.signer(veto.SignBytes(k.Key))
			vetoes = append(vetoes, veto)
		}
	}
	return vetoes
}

// isQuiet reports whether a node's report of a halt is plausible: this replica has not just seen a new block.
func (r *Replica) isQuiet(state *chainState) bool {
	interval := state.highest.Params().BlockInterval()
	period := interval + min(interval, maxQuietMargin)
	return state.advanceTime == 0 || r.now-state.advanceTime >= period ||
		r.config.WallOrigin.Add(r.now).Sub(state.highest.Commit().Block.Timestamp()) >= period
}

func (r *Replica) startRead(key *keyState, read *majorityRead) {
	r.lastReadID++
	read.request = protocol.RecordRequest{
		Key:    key.id,
		ID:     r.config.ProcessNonce + r.lastReadID,
		Digest: read.Challenge.Digest(),
	}
	for offset := range read.request.Sequences {
		claim := read.Height.Claims(key.PublicKey).GetInForce(read.Height.Number() + int64(offset))
		read.request.Sequences[offset] = claim.GetSequence()
	}
	key.reads = append(key.reads[max(0, len(key.reads)-maxReads+1):], read)
	for _, peer := range r.peers {
		// All keys answer the same challenge, and at genesis it has a claim of every validator.
		known := peer.getKnown(key.chain)
		isNew := !slices.Contains(known.challenges, read.request.Digest)
		r.requestRecord(peer, read, isNew)
		if isNew {
			retained := known.challenges[max(0, len(known.challenges)-maxStoredChallenges/2+1):]
			known.challenges = append(retained, read.request.Digest)
		}
	}
	r.readRecord(
		key,
		read.request,
		read.Challenge.Record(),
		func(reply protocol.RecordReply) { r.addReply(key, read, reply) },
	)
}

func (r *Replica) requestRecord(peer *peer, read *majorityRead, withContent bool) {
	request := read.request
	if withContent {
		request.GenesisHash = read.Height.GenesisHash()
		request.Content = new(read.Challenge.Record())
	}
	control := r.getControl(peer)
	control.RecordRequests = append(control.RecordRequests, request)
}

// readRecord stores the content of a challenge, and passes on the record as it is now, once all of it is durable.
func (r *Replica) readRecord(
	key *keyState, request protocol.RecordRequest, content protocol.AttesterRecord, handle func(protocol.RecordReply),
) {
	key.chain.StoreChallenge(content)
	r.saveAttesterState(key.chain)
	reply := key.ReadRecord(request, content)
	r.runWhenDurable(func() { handle(reply) })
}

func (r *Replica) saveAttesterState(state *chainState) {
	for _, change := range state.TakeUnsaved() {
		r.pending.addAttesterUpdate(state.id, change)
	}
}

func (r *Replica) handleRecordRequest(peer *peer, request protocol.RecordRequest) {
	key := r.findKey(request.Key)
	if key == nil || key.chain.IsForeign(request.GenesisHash) {
		return
	}
	send := func(reply protocol.RecordReply) {
		control := r.getControl(peer)
		control.RecordReplies = append(control.RecordReplies, reply)
	}
	state := key.chain
	if request.Content != nil {
		retained := state.challenges[max(0, len(state.challenges)-maxStoredChallenges+1):]
		state.challenges = append(retained, storedChallenge{request.Digest, *request.Content})
	}
	for _, stored := range state.challenges {
		if stored.digest == request.Digest {
			r.readRecord(key, request, stored.content, send)
			return
		}
	}
	send(protocol.RecordReply{Key: key.id, ID: request.ID, NeedsContent: true})
}

func (r *Replica) handleRecordReply(peer *peer, reply protocol.RecordReply) {
	key := r.findKey(reply.Key)
	if key == nil {
		return
	}
	for _, read := range key.reads {
		switch {
		case read.request.ID != reply.ID:
		case reply.NeedsContent:
			r.requestRecord(peer, read, true)
		default:
			reply.Index = peer.index
			r.addReply(key, read, reply)
		}
	}
}

func (m *majorityRead) hasReplied(index int) bool {
	return slices.ContainsFunc(m.Replies, func(reply protocol.RecordReply) bool { return reply.Index == index })
}

func (r *Replica) addReply(key *keyState, read *majorityRead, reply protocol.RecordReply) {
	if read.attestation != nil || read.hasReplied(reply.Index) || key.signer == nil {
		return
	}
	read.Replies = append(read.Replies, reply)
	attestation := key.ComposeAttestation(read.MajorityRead)
	if attestation == nil {
		return
	}
	isAwaited := func(peer *peer) bool { return peer.isAlive(peer.process, r.now) && !read.hasReplied(peer.index) }
	isBest := attestation.States == [2]protocol.KeyState{protocol.StateContinuous, protocol.StateContinuous} &&
		!slices.ContainsFunc(read.Replies, func(reply protocol.RecordReply) bool { return reply.IsLeaving })
	if isBest || read.hasReplied(r.config.Index) && !slices.ContainsFunc(r.peers, isAwaited) {
		r.completeRead(key, read, attestation)
		return
	}
	read.deadline = r.now + readTimeout
	r.nextReadDeadline = getEarliest(r.nextReadDeadline, read.deadline)
}

func (r *Replica) expireReads() {
	r.nextReadDeadline = 0
	for _, key := range r.activeKeys {
		for _, read := range key.reads {
			switch {
			case read.attestation != nil || read.deadline == 0:
			case r.now >= read.deadline:
				r.completeRead(key, read, key.ComposeAttestation(read.MajorityRead))
			default:
				r.nextReadDeadline = getEarliest(r.nextReadDeadline, read.deadline)
			}
		}
	}
}

// completeRead signs attestation. That has its own signing domain, so a fenced replica may.
func (r *Replica) completeRead(key *keyState, read *majorityRead, attestation *protocol.Attestation) {
	attestation.NextValidatorsHash = read.nextValidatorsHash
	if read.Height.Claims(key.PublicKey).Latest == nil {
		attestation.Operator = protocol.GetTag(cmp.Or(r.operatorID, r.config.ClusterID))
	}
	attestation.Signature = key.signer(attestation.SignBytes(key.ChainID, read.Height.GenesisHash()))
	read.attestation = attestation
	for _, connection := range read.connections {
		r.sendControl(connection, key.id, protocol.ReplicaControl{Attestation: attestation})
	}
	r.mustApply(key, safety.ReadCompleted{Read: read.MajorityRead})
}

// signGrantRequest sends nothing while the replica cannot sign in windows. The node then asks again.
func (r *Replica) signGrantRequest(node *subscription, windows protocol.WindowRange) {
	key := node.key
	if request, isAllowed := key.NewGrantRequest(windows, r.listSigners); isAllowed && key.signer != nil {
		request.Signature = key.signer(request.SignBytes(key.ChainID, key.chain.GetGenesisHash()))
		r.sendControl(node.connection, key.id, protocol.ReplicaControl{GrantRequest: &request})
	}
}
