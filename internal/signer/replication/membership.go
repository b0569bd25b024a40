package replication

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A heartbeat repeats the Joins of at least minJoinKeyCount keys, and maxJoinHeartbeatCount heartbeats those of all.
const (
	minJoinKeyCount       = 64
	maxJoinHeartbeatCount = 8
)

// group is this process's part in signing the heights of one claim. Groups share the key's record,
// which only makes each of them stricter, and are otherwise independent.
type group struct {
	// claim is nil for a stock key, and before a validator's first claim.
	claim *chain.Claim
	// epoch is that of a stock key's member, and otherwise zero.
	epoch lease.Epoch
	// firstHeight is the lowest height at which the claim is known to be in force.
	firstHeight int64
	// isMember is false while fenced. wasMember is set once the process has been unfenced.
	isMember, wasMember bool
	// isContinuous means that the members' records hold every vote of the claim's heights.
	isContinuous bool
	// table has this replica's incarnation, and for a member those of its peers, which only rise.
	table protocol.Table
	// confirmed marks the peers that are members and have this incarnation in their table.
	confirmed [protocol.MaxReplicas]bool
	// replies has each peer's latest answer to this incarnation, while it is fenced.
	replies [protocol.MaxReplicas]*protocol.Join
}

func (group *group) getSequence() uint64 { return group.claim.GetSequence() }

// canAccept refuses the heights of older claims: a process that a claim lists has no record of them.
func (group *group) canAccept(sequence uint64, height int64) bool {
	return group.isMember && group.getSequence() == sequence && height >= group.firstHeight
}

// newGroup returns the group of claim. The process is a member if the claim lists it: no other
// process, clone or backup can have signed the claim's heights. It must run once per claim.
func (replica *Replica) newGroup(key *keyState, claim *chain.Claim) *group {
	group := &group{claim: claim}
	group.table[replica.config.Index] = replica.incarnation
	if claim != nil && claim.ClusterID == replica.config.ClusterID && replica.isListedProcess(claim.Members) {
		replica.enterListedGroup(key, group, claim.Members, true, fmt.Sprintf("claim %d", claim.Sequence))
	}
	return group
}

func (replica *Replica) isListedProcess(members []chain.ClaimMember) bool {
	return len(members) == replica.config.Count && members[replica.config.Index] == replica.getMember()
}

// enterListedGroup starts a group whose first members are known.
func (replica *Replica) enterListedGroup(key *keyState, group *group, members []chain.ClaimMember, isContinuous bool, proof string) {
	for _, peer := range replica.peers {
		group.table[peer.index] = members[peer.index].Incarnation
	}
	replica.enterGroup(key, group, isContinuous, proof)
}

func (replica *Replica) enterGroup(key *keyState, group *group, isContinuous bool, proof string) {
	if key.isRetired(group) {
		return
	}
	group.isMember, group.wasMember, group.isContinuous = true, true, isContinuous
	group.replies = [protocol.MaxReplicas]*protocol.Join{}
	key.initialized, key.takeOver = true, key.takeOver && group != key.latest
	key.chain.raiseTop(key.Mark.Height, key.Mark.Round)
	replica.bindMachine(key)
	replica.saveKey(key)
	replica.emitEvent(key, EventUnfenced, proof)
}

// leaveGroup fences the key under the group's claim. Another process may replace this one and
// decide the open slots differently, so their votes are dropped, and the next incarnation is a new one.
func (replica *Replica) leaveGroup(key *keyState, left *group, reason string) {
	if !left.isMember {
		return
	}
	incarnation := left.table[replica.config.Index]
	incarnation.Counter++
	*left = group{claim: left.claim, firstHeight: left.firstHeight, wasMember: true}
	left.table[replica.config.Index] = incarnation
	key.RemoveEntries(func(entry *entry) bool { return entry.State.group == left && !entry.Issued })
	replica.renewNonce(key)
	replica.announceStatus(key)
	replica.emitEvent(key, EventFenced, reason)
}

// getListingClaim returns the claim that lists the group's machines: its own, or after a handover the next.
func (key *keyState) getListingClaim(group *group) *chain.Claim {
	if handover := key.migration.Handover; handover.IsActive() && handover.Claim.Sequence == group.getSequence()+1 {
		return handover.Claim
	}
	return group.claim
}

// isListedMachine reports whether the machine may hold the replica index in the group. A halt proof relies on
// one process per index, so every other machine needs a new claim, even with both peers present.
func (replica *Replica) isListedMachine(key *keyState, group *group, index int, identity chain.Hash) bool {
	if key.Stock {
		return true
	}
	claim := key.getListingClaim(group)
	if claim != nil && claim.ClusterID != replica.config.ClusterID {
		return false
	}
	if !claim.IsBound() {
		return key.machines[index].IsZero() || key.machines[index] == identity
	}
	return claim.GetMember(index).Identity == identity
}

func (replica *Replica) isListed(key *keyState, group *group) bool {
	return !key.isRetired(group) && replica.isListedMachine(key, group, replica.config.Index, replica.config.Identity)
}

func (replica *Replica) sendJoins(key *keyState) {
	for _, peer := range replica.peers {
		replica.sendJoinsTo(peer, key)
	}
}

// repeatJoins covers the next keys in turn. A fenced key repeats its Join for as long as it is fenced, so
// doing that for all at every heartbeat would occupy the target of a large migration.
func (replica *Replica) repeatJoins() {
	keyCount := len(replica.activeKeys)
	for range min(keyCount, max(minJoinKeyCount, keyCount/maxJoinHeartbeatCount+1)) {
		replica.nextJoinIndex %= keyCount
		replica.sendJoins(replica.activeKeys[replica.nextJoinIndex])
		replica.nextJoinIndex++
	}
}

// sendJoinsTo asks a live peer to register this incarnation wherever it has not. A Join also tells a
// restarted peer about the key's claims.
func (replica *Replica) sendJoinsTo(peer *peer, key *keyState) {
	if !peer.isAlive(peer.process, replica.now) {
		return
	}
	for _, group := range key.getGroups() {
		isSettled := group.confirmed[peer.index] && group.table[peer.index].Random == peer.process
		isPast := group == key.previous && key.Mark.Height >= key.claims.EffectiveHeight
		mayJoin := group.isMember || replica.isListed(key, group)
		// The reply carries the peer's record, which may hold the missing signature.
		needsRepair := key.isMissingSignature() && (mayJoin || replica.isOmitted(key, group))
		if mayJoin && !isSettled && !isPast || needsRepair {
			replica.sendJoin(peer, key, group, chain.Incarnation{})
		}
	}
}

// sendJoin sends a request, or with replyTo set a reply. A reply carries the record as it is in
// memory: a vote whose write is in flight can still be released on an acknowledgement counted later.
func (replica *Replica) sendJoin(peer *peer, key *keyState, group *group, replyTo chain.Incarnation) {
	join := protocol.Join{
		Key: key.id, Claims: key.claims, Sequence: group.getSequence(), Table: group.table, ReplyTo: replyTo,
		Member: group.isMember, Continuous: group.isContinuous,
		HolderAlive: peer.isAlive(group.table[peer.index].Random, replica.now), Missing: key.missing,
	}
	if replyTo != (chain.Incarnation{}) {
		// The request has named the latest claim, so its sender has the claims, which are most of a Join's bytes.
		if group == key.latest {
			join.Claims = chain.ClaimEntry{}
		}
		join.State = replica.getState(key, group)
		join.History, join.Restored, join.Imported, join.Retired = key.History, key.restored, key.imported, key.isRetired(group)
		if group.isMember && !group.confirmed[peer.index] {
			replica.sendChainState(peer, key.chain)
		}
	}
	join.Epoch = group.epoch
	control := replica.getControl(peer)
	control.Joins = append(control.Joins, join)
}

func (replica *Replica) handleJoin(peer *peer, identity chain.Hash, join *protocol.Join) {
	key := replica.findKey(join.Key)
	if key == nil || replica.observeClaims(key, join.Claims) != nil {
		return
	}
	group, sender := key.findGroup(join.Sequence), join.Table[peer.index]
	isRequest := join.ReplyTo == chain.Incarnation{}
	// The record of another epoch's member may lack any vote of this one.
	if group != nil && group.isMember && join.Epoch != group.epoch {
		join = new(*join)
		join.Member = false
	}
	replica.noteMissing(key, join.Missing)
	replica.repairRecord(key, join.History, join.State)
	switch {
	case group == nil:
		if isRequest {
			replica.sendJoin(peer, key, key.latest, chain.Incarnation{})
		}
	case join.Member && join.Table[replica.config.Index].Compare(group.table[replica.config.Index]) > 0:
		replica.handleSuperseded(key, group, join)
	case isRequest:
		if group.isMember {
			replica.registerPeer(peer, identity, key, group, join)
		}
		if join.Missing != (chain.Position{}) && join.Missing.Compare(key.Mark) <= 0 {
			replica.sendChainState(peer, key.chain)
		}
		replica.sendJoin(peer, key, group, sender)
	case join.ReplyTo != group.table[replica.config.Index]:
	case group.isMember:
		if join.Member {
			replica.registerPeer(peer, identity, key, group, join)
		}
	default:
		group.replies[peer.index] = join
		replica.tryPeerProof(key, group)
	}
}

// admitMachine decides whether the sender of join may hold its index in the table. Until a claim lists machines, the
// replicas keep the list.
func (replica *Replica) admitMachine(key *keyState, group *group, peer *peer, identity chain.Hash, join *protocol.Join) bool {
	isListed := replica.isListedMachine(key, group, peer.index, identity)
	if key.Stock || !isListed || group.claim.IsBound() || !join.Member {
		return isListed
	}
	if key.machines[peer.index] != identity {
		key.machines[peer.index] = identity
		replica.saveKey(key)
	}
	return true
}

// registerPeer takes the sender's incarnation into the table if it is above the one there, and in the same
// step drops the acknowledgements of the earlier one.
func (replica *Replica) registerPeer(peer *peer, identity chain.Hash, key *keyState, group *group, join *protocol.Join) {
	sender := join.Table[peer.index]
	order := sender.Compare(group.table[peer.index])
	if order < 0 || !replica.admitMachine(key, group, peer, identity, join) {
		return
	}
	if order > 0 {
		group.table[peer.index], group.confirmed[peer.index] = sender, false
		for _, entry := range key.Entries {
			if entry.State.group == group {
				entry.State.held[peer.index], entry.State.refused[peer.index] = false, false
			}
		}
	}
	if !join.Member || group.confirmed[peer.index] {
		return
	}
	if join.Table[replica.config.Index] != group.table[replica.config.Index] {
		return
	}
	group.confirmed[peer.index] = true
	replica.announceStatus(key)
	if join.ReplyTo != (chain.Incarnation{}) {
		replica.sendJoin(peer, key, group, chain.Incarnation{})
	}
	replica.forwardOpenVotes(peer, key)
}

// handleSuperseded reacts to a peer that holds a higher incarnation at this replica's index. A process
// that has been replaced waits until its replacement is silent, so that two clones do not alternate.
func (replica *Replica) handleSuperseded(key *keyState, group *group, reply *protocol.Join) {
	own := &group.table[replica.config.Index]
	superseded := *own
	replica.leaveGroup(key, group, "a peer has registered a later incarnation of this replica")
	if group.wasMember && reply.HolderAlive {
		*own = superseded
		return
	}
	own.Counter = reply.Table[replica.config.Index].Counter + 1
	group.replies = [protocol.MaxReplicas]*protocol.Join{}
	replica.sendJoins(key)
}

// tryPeerProof unfences the key if both peers are members that have registered this incarnation.
func (replica *Replica) tryPeerProof(key *keyState, group *group) {
	firstIndex, secondIndex := replica.peers[0].index, replica.peers[1].index
	first, second := group.replies[firstIndex], group.replies[secondIndex]
	own := group.table[replica.config.Index]
	hasRegistered := func(reply *protocol.Join) bool {
		return reply != nil && reply.Member && reply.Table[replica.config.Index] == own
	}
	if !hasRegistered(first) || !hasRegistered(second) || first.Epoch != second.Epoch || key.isRetired(group) {
		return
	}
	// Each peer must name the other. Otherwise one may be a superseded clone, whose record is stale.
	if first.Table[secondIndex] != second.Table[secondIndex] || second.Table[firstIndex] != first.Table[firstIndex] {
		return
	}
	group.table[firstIndex], group.table[secondIndex] = first.Table[firstIndex], second.Table[secondIndex]
	key.Merge(first.History.Merge(second.History))
	// The merge only adds to this replica's own record, so a peer cannot make that worse.
	isPeerRestored, isPeerImported := first.Restored || second.Restored, first.Imported || second.Imported
	key.imported = key.imported && isPeerRestored || (key.imported || key.restored) && isPeerImported
	key.restored = key.restored && isPeerRestored
	group.epoch = first.Epoch
	replica.enterGroup(key, group, first.Continuous && second.Continuous, "peer proof")
	replica.sendJoins(key)
}
