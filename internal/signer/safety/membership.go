package safety

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// ListJoinRequests returns the Joins that ask peerProcess, at peerIndex, to register this incarnation wherever it has
// not. A Join also tells a restarted peer about the key's claims.
func (k *KeyState) ListJoinRequests(peerIndex int, peerProcess uint64) (joins []protocol.Join) {
	for _, group := range k.ListGroups() {
		isSettled := group.isConfirmed[peerIndex] && group.incarnations[peerIndex].Random == peerProcess
		isPast := group != k.latest && k.GetHighWaterMark().Height >= k.latest.firstHeight
		mayJoin := group.IsMember() || k.isListed(group)
		// The reply carries the peer's record, which may hold the missing signature.
		needsRepair := k.isMissingSignature() && k.isCustodian(group)
		if mayJoin && !isSettled && !isPast || needsRepair {
			joins = append(joins, k.newJoin(group))
		}
	}
	return joins
}

func (k *KeyState) newJoin(group *Group) protocol.Join {
	return protocol.Join{
		Key: k.id, GenesisHash: k.chain.genesisHash, Claims: k.claims, Sequence: group.GetSequence(),
		Incarnations: group.incarnations, Member: group.IsMember(), Continuous: group.membership == MembershipContinuous,
		Missing: k.missing, StockJoin: protocol.StockJoin{Epoch: group.epoch},
	}
}

// NewJoinReply answers the incarnation replyTo with the record as it is in memory: a vote whose write is in flight can
// still be issued on an acknowledgement that is counted later.
func (k *KeyState) NewJoinReply(group *Group, replyTo chain.Incarnation) protocol.Join {
	join := k.newJoin(group)
	// The receiver has named the latest claim, so it has the claims, which are most of a Join's bytes.
	if group == k.latest {
		join.Claims = chain.ClaimEntry{}
	}
	join.ReplyTo = replyTo
	join.State = k.GetState(group)
	join.ProtectionState = k.record.state
	join.Provenance = k.provenance
	k.policy.fillJoinReply(&join)
	return join
}

// JoinReceived is a Join of the peer at Index, which runs on the machine with Identity.
type JoinReceived struct {
	Index    int
	Identity chain.Hash
	protocol.Join
}

func (e JoinReceived) apply(k *KeyState) error {
	if err := (ClaimsRelayed{e.GenesisHash, e.Claims}).apply(k); err != nil {
		return err
	}
	k.noteMissing(e.Missing)
	k.repairRecord(e.ProtectionState, k.getRepairState(&e.Join))
	group, ownIndex := k.findGroup(e.Sequence), k.process.Index
	isRequest := e.ReplyTo == chain.Incarnation{}
	if group == nil {
		// The sender's claims are out of date.
		k.effects.Joins = append(k.effects.Joins, k.newJoin(k.latest))
		return nil
	}
	// The record of another epoch's member may lack any vote of this one.
	if group.IsMember() && e.Epoch != group.epoch {
		e.Member = false
	}
	switch {
	case e.Member && e.Incarnations[ownIndex].Compare(group.incarnations[ownIndex]) > 0:
		k.handleSuperseded(group, &e.Join)
	case isRequest:
		k.registerPeer(group, &e)
		k.effects.Joins = append(k.effects.Joins, k.NewJoinReply(group, e.Incarnations[e.Index]))
		k.effects.SharesChainState = group.IsMember() && !group.isConfirmed[e.Index] ||
			e.Missing != chain.Position{} && e.Missing.Compare(k.GetHighWaterMark()) <= 0
	case e.ReplyTo != group.incarnations[ownIndex]:
	case !group.IsMember():
		group.replies[e.Index] = &e.Join
		k.tryPeerProof(group, e.Index)
	case e.Member:
		k.registerPeer(group, &e)
		if k.effects.IsPeerConfirmed {
			k.effects.Joins = append(k.effects.Joins, k.newJoin(group))
		}
	}
	return nil
}

// registerPeer makes a member take the sender's incarnation, if it is above the one that it holds.
func (k *KeyState) registerPeer(group *Group, join *JoinReceived) {
	sender, ownIndex := join.Incarnations[join.Index], k.process.Index
	order := sender.Compare(group.incarnations[join.Index])
	// A member has a proof of its own. A halt proof relies on one machine per index, so no other gets a peer proof.
	if !group.IsMember() || order < 0 || !join.Member && !k.policy.isListedMachine(group, join.Index, join.Identity) {
		return
	}
	if order > 0 {
		k.replacePeer(group, join.Index, sender)
	}
	if join.Continuous && group.isUnproven[join.Index] {
		group.isUnproven[join.Index] = false
		k.effects.IsStatusChanged = true
	}
	// A displaced process keeps its incarnation.
	if !join.Member {
		group.isConfirmed[join.Index] = false
	}
	if !join.Member || group.isConfirmed[join.Index] || join.Incarnations[ownIndex] != group.incarnations[ownIndex] {
		return
	}
	group.isConfirmed[join.Index] = true
	k.machines[join.Index] = join.Identity
	k.effects.IsPeerConfirmed = true
	k.effects.IsStatusChanged = true
}

// replacePeer changes the incarnation at index, and in the same step drops the acknowledgements of the earlier one.
func (k *KeyState) replacePeer(group *Group, index int, incarnation chain.Incarnation) {
	group.incarnations[index] = incarnation
	group.isConfirmed[index], group.isUnproven[index] = false, true
	k.saveRegistration(group)
	k.query.held[index] = protocol.SignPayload{}
	for _, entry := range k.record.entries {
		if entry.group == group {
			entry.isHeld[index] = false
		}
	}
}

// handleSuperseded reacts to a peer that holds a higher incarnation at this replica's index. A process that has been
// replaced waits until its replacement is silent, so that two clones do not alternate.
func (k *KeyState) handleSuperseded(group *Group, join *protocol.Join) {
	own := &group.incarnations[k.process.Index]
	superseded := *own
	k.leaveGroup(group, "a peer has registered a later incarnation of this replica")
	if group.membership != MembershipNone && join.HolderAlive {
		*own = superseded
		group.membership = MembershipDisplaced
		return
	}
	group.membership = min(group.membership, MembershipLeft)
	own.Counter = join.Incarnations[k.process.Index].Counter + 1
	// Two fenced clones would outbid each other without pause, so a further bid waits for the heartbeat.
	k.effects.MustJoin = superseded == k.process.Member.Incarnation
}

// tryPeerProof unfences the key if both peers are members that have registered this incarnation.
func (k *KeyState) tryPeerProof(group *Group, firstIndex int) {
	first, second := group.replies[firstIndex], group.replies[k.getThirdIndex(firstIndex)]
	if second == nil || !first.Member || !second.Member || first.Epoch != second.Epoch {
		return
	}
	// The records of the peers lack what a restored source of the handover has signed.
	if k.isUncovered(group, k.provenHeight) {
		return
	}
	// Each peer must also name the other. Otherwise one may be a superseded clone, whose record is stale.
	if first.Incarnations != second.Incarnations ||
		first.Incarnations[k.process.Index] != group.incarnations[k.process.Index] {
		return
	}
	membership := MembershipResumed
	if first.Continuous && second.Continuous {
		membership = MembershipContinuous
	}
	// Such peers may be clones too, whose vetoes have not arrived yet.
	if k.isVetoed && (membership == MembershipResumed || k.GetHandoverPhase(group) == protocol.HandoverActive) {
		return
	}
	ownMark := k.GetHighWaterMark()
	k.record.merge(first.ProtectionState.Merge(second.ProtectionState))
	wasComplete := k.provenance == protocol.ProvenanceComplete
	// The merge only adds to this replica's own record, so a peer cannot make that worse.
	k.provenance = max(k.provenance, min(first.Provenance, second.Provenance))
	k.enterGroup(group, membership, first.Incarnations, "peer proof")
	if group.IsMember() {
		k.policy.completePeerProof(wasComplete, ownMark)
	}
}

// PeerSilent says that neither this replica nor the third has heard Process, at Index, for long enough that it may
// have been reverted to a memory snapshot. It then needs a peer proof, which both can give it.
type PeerSilent struct {
	Index   int
	Process uint64
	// ThirdProcess is the process at the third index that says so.
	ThirdProcess uint64
}

func (e PeerSilent) apply(k *KeyState) error {
	thirdIndex := k.getThirdIndex(e.Index)
	for _, group := range k.ListGroups() {
		silent := group.incarnations[e.Index]
		if silent.Random == e.Process && group.isConfirmed[thirdIndex] &&
			group.incarnations[thirdIndex].Random == e.ThirdProcess {
			k.replacePeer(group, e.Index, chain.Incarnation{Counter: silent.Counter + 1})
		}
	}
	return nil
}
