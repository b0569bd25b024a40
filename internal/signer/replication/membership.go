package replication

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// A heartbeat repeats the Joins of up to maxJoinKeyCount keys. If more keys have one, it repeats only
// stormJoinKeyCount.
const (
	maxJoinKeyCount   = 64
	stormJoinKeyCount = 16
)

func (r *Replica) sendJoins(key *keyState) {
	for _, peer := range r.peers {
		r.sendJoinsTo(peer, key)
	}
}

// repeatJoins covers the next keys in turn. A fenced key repeats its Join for as long as it is fenced, so doing that
// for all at every heartbeat would occupy the target of a large migration.
func (r *Replica) repeatJoins() {
	var pending []int
	for offset := 0; offset < len(r.activeKeys) && len(pending) <= maxJoinKeyCount; offset++ {
		index := (r.nextJoinIndex + offset) % len(r.activeKeys)
		if slices.ContainsFunc(r.peers, func(peer *peer) bool {
			return peer.isAlive(peer.process, r.now) &&
				len(r.activeKeys[index].ListJoinRequests(peer.index, peer.process)) > 0
		}) {
			pending = append(pending, index)
		}
	}
	if len(pending) >= stormJoinKeyCount && !r.joinPacer.tryRepeat(r.now, r.activeKeys[pending[0]].id) {
		return
	}
	if len(pending) > maxJoinKeyCount {
		r.nextJoinIndex = pending[stormJoinKeyCount]
		pending = pending[:stormJoinKeyCount]
	}
	for _, index := range pending {
		r.sendJoins(r.activeKeys[index])
	}
}

// sendJoinsTo reports whether it has sent a Join.
func (r *Replica) sendJoinsTo(peer *peer, key *keyState) bool {
	if !peer.isAlive(peer.process, r.now) {
		return false
	}
	joins := key.ListJoinRequests(peer.index, peer.process)
	for _, join := range joins {
		r.sendJoin(peer, join)
	}
	return len(joins) > 0
}

func (r *Replica) sendJoin(peer *peer, join protocol.Join) {
	join.HolderAlive = peer.isAlive(join.Incarnations[peer.index].Random, r.now)
	control := r.getControl(peer)
	control.Joins = append(control.Joins, join)
}

func (r *Replica) handleJoin(peer *peer, identity chain.Hash, join protocol.Join) {
	key := r.findKey(join.Key)
	if key == nil {
		return
	}
	if join.ReplyTo != (chain.Incarnation{}) {
		r.joinPacer.noteReply(r.now, join.Key)
		key.misses.notePeerMark(peer, join.ProtectionState.HighWaterMark.Height)
	}
	if key.Stock {
		key.peerLocks.NoteJoined(peer.index, join.ProtectionState.Lock)
	}
	effects, err := key.Apply(safety.JoinReceived{Index: peer.index, Identity: identity, Join: join})
	if err != nil {
		key.trustError = fmt.Errorf("%w: replica %d: %w", errForeignGenesis, peer.index, err)
	}
	r.applyEffects(key, effects)
	state := key.chain
	sendReplies := func() {
		for _, reply := range effects.Joins {
			r.sendJoin(peer, reply)
		}
		if effects.SharesChainState {
			r.sendChainState(peer, state)
		}
	}
	// A reply can complete a peer proof, after which no restart may readmit the process that it has superseded.
	if key.unsavedRegistrationCount > 0 && !join.Member {
		r.runWhenDurable(sendReplies)
	} else {
		sendReplies()
	}
	if effects.IsPeerConfirmed {
		r.sendPendingClaims(peer)
		r.forwardOpenVotes(peer, key)
	}
}

func (r *Replica) canSignWith(group *safety.Group, peer *peer) bool {
	return group.IsConfirmed(peer.index) && peer.isAlive(group.GetIncarnations()[peer.index].Random, r.now)
}

// listSigners is a safety.SignerLister.
func (r *Replica) listSigners(group *safety.Group) (isSigner [protocol.MaxReplicas]bool) {
	isSigner[r.config.Index] = true
	for _, peer := range r.peers {
		isSigner[peer.index] = r.canSignWith(group, peer)
	}
	return isSigner
}

func (r *Replica) countLiveMembers(group *safety.Group) int {
	if !group.IsMember() {
		return 0
	}
	count := 1
	for _, peer := range r.peers {
		if r.canSignWith(group, peer) {
			count++
		}
	}
	return count
}
