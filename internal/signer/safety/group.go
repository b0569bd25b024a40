package safety

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// Membership is a process's standing in a group.
type Membership uint8

const (
	// MembershipNone is that of every process at its start.
	MembershipNone Membership = iota
	// MembershipLeft is that of a former member.
	MembershipLeft
	// MembershipDisplaced is that of a former member whose index a running process holds.
	MembershipDisplaced
	// MembershipResumed is that of a member whose record may lack votes, in rounds that a halt proof has fenced.
	MembershipResumed
	// MembershipContinuous means that the members' records hold every vote of the claim's heights.
	MembershipContinuous
)

// Group is this process's part in signing the heights of one claim. Groups share the key's record, which only makes
// each of them stricter, and are otherwise independent.
type Group struct {
	// claim is nil for a stock key, and before a validator's first claim.
	claim *chain.Claim
	// firstHeight is the lowest height at which the claim is known to be in force.
	firstHeight int64
	membership  Membership
	// epoch is that of a stock key's member, and otherwise zero.
	epoch lease.Epoch
	epochSlots
	// incarnations has this replica's, and for a member those of its peers, which only rise.
	incarnations protocol.IncarnationVector
	// isConfirmed marks the peers that are members and have registered this incarnation.
	isConfirmed [protocol.MaxReplicas]bool
	// isUnproven marks the peers that were registered after this process's own proof, until they are continuous.
	isUnproven [protocol.MaxReplicas]bool
	// replies has each peer's latest answer to this incarnation, while it is fenced.
	replies [protocol.MaxReplicas]*protocol.Join
}

// GetClaim returns the group's claim, which may be nil.
func (g *Group) GetClaim() *chain.Claim { return g.claim }

// GetSequence returns the sequence number of the claim, or zero.
func (g *Group) GetSequence() uint64 { return g.claim.GetSequence() }

// GetFirstHeight returns the lowest height that the group may sign.
func (g *Group) GetFirstHeight() int64 { return g.firstHeight }

// GetEpoch returns the epoch of a stock key's member, or zero.
func (g *Group) GetEpoch() lease.Epoch { return g.epoch }

// GetIncarnations returns the only incarnations whose acknowledgements count.
func (g *Group) GetIncarnations() protocol.IncarnationVector { return g.incarnations }

// IsMember reports whether the process is unfenced under the claim.
func (g *Group) IsMember() bool { return g.membership >= MembershipResumed }

// IsDisplaced reports whether a peer signs with a later process at this replica's index.
func (g *Group) IsDisplaced() bool { return g.membership == MembershipDisplaced }

// IsConfirmed reports whether the peer at index is a member that has registered this incarnation.
func (g *Group) IsConfirmed(index int) bool { return g.isConfirmed[index] }

// canAccept refuses the heights of older claims: a process that a claim lists has no record of them.
func (g *Group) canAccept(request *protocol.AcceptRequest) bool {
	return g.IsMember() && g.GetSequence() == request.Sequence && request.Height >= g.firstHeight
}

// ListGroups returns the groups of the previous claim, if there is one, and of the latest.
func (k *KeyState) ListGroups() []*Group {
	if k.previous == nil {
		return []*Group{k.latest}
	}
	return []*Group{k.previous, k.latest}
}

// GetLatestGroup returns the group of the latest claim.
func (k *KeyState) GetLatestGroup() *Group { return k.latest }

// GetGroupAt returns the group of the claim in force at height.
func (k *KeyState) GetGroupAt(height int64) *Group {
	if height < k.latest.firstHeight && k.previous != nil {
		return k.previous
	}
	return k.latest
}

// findGroup returns the group of the claim with sequence, or nil.
func (k *KeyState) findGroup(sequence uint64) *Group {
	for _, group := range k.ListGroups() {
		if group.GetSequence() == sequence {
			return group
		}
	}
	return nil
}

func (k *KeyState) newGroup(claim *chain.Claim, firstHeight int64) *Group {
	group := &Group{claim: claim, firstHeight: firstHeight}
	group.incarnations[k.process.Index] = k.process.Member.Incarnation
	if claim != nil && claim.Sequence <= k.droppedSequence {
		group.membership = MembershipLeft
	}
	return group
}

// IsRetired reports whether the key has been given up under the group's claim.
func (k *KeyState) IsRetired(group *Group) bool {
	return group.GetSequence() < k.retiredBelow && !k.isTargetDead(group)
}

// enterGroup unfences the key under the group's claim, beside the peers in incarnations. Those may be unknown.
func (k *KeyState) enterGroup(
	group *Group,
	membership Membership,
	incarnations protocol.IncarnationVector,
	reason string,
) {
	if k.IsRetired(group) {
		return
	}
	incarnations[k.process.Index] = group.incarnations[k.process.Index]
	group.incarnations = incarnations
	group.membership = membership
	k.provenance = max(k.provenance, protocol.ProvenanceRestored)
	k.settleStatements()
	k.isVetoed = k.isVetoed && k.isProvisional(group)
	k.saveRegistration(group)
	k.save()
	k.notify(NoticeUnfenced, reason)
	k.effects.MustJoin = true
}

func listIncarnations(members []chain.ClaimMember) (incarnations protocol.IncarnationVector) {
	for index, member := range members {
		incarnations[index] = member.Incarnation
	}
	return incarnations
}

// leaveGroup fences the key under the group's claim. Another process may replace this one and decide the open slots
// differently, so their votes are dropped, and the next incarnation is a new one.
func (k *KeyState) leaveGroup(group *Group, reason string) {
	if !group.IsMember() {
		return
	}
	incarnation := group.incarnations[k.process.Index]
	incarnation.Counter++
	*group = Group{claim: group.claim, firstHeight: group.firstHeight, membership: MembershipLeft}
	group.incarnations[k.process.Index] = incarnation
	k.dropUnissued(group)
	k.renewNonce()
	k.notify(NoticeFenced, reason)
}

// retireGroups stops signing under the claim of last, and every earlier one.
func (k *KeyState) retireGroups(last *Group) {
	if k.IsRetired(last) {
		return
	}
	k.retiredBelow = last.GetSequence() + 1
	for _, group := range k.ListGroups() {
		if k.IsRetired(group) {
			k.leaveGroup(group, "the key was retired")
		}
	}
	k.save()
	k.notify(NoticeKeyReleased, "retired")
}
