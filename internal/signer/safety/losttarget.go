package safety

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A migration's claim keeps all but its target from proving a halt. If that target is lost, a third cluster takes its
// place with the source's handover. The source itself, and a cluster that recovers a source which is lost too, have no
// handover. They need the operator's statement that the target is dead, and then count as a restored source.

// isMigratingTo reports whether the replica has signed, or has retired for, a successor of the group's claim that
// names the cluster with targetID.
func (k *KeyState) isMigratingTo(group *Group, targetID chain.Hash) bool {
	claim := k.migration.Claim
	return claim.GetSequence() == group.GetSequence()+1 && claim.ClusterID == targetID
}

// isTargetDead reports whether a MoveConfirmed covers the target of the migration from the group's claim.
func (k *KeyState) isTargetDead(group *Group) bool {
	return k.statements.deadTargetSequence == group.GetSequence()+1
}

// GetUnconfirmedTarget returns the target of a migration from the group's claim that a MoveConfirmed may name, or zero.
func (k *KeyState) GetUnconfirmedTarget(group *Group) (id chain.Hash, name string) {
	switch {
	case !k.IsTakingOver(group) || k.GetHandoverPhase(group) != protocol.HandoverNone || k.isTargetDead(group):
	case k.isMigratingTo(group, k.GetLostClusterID()):
		return k.statements.takeOver.ClusterID, k.statements.takeOver.ClusterName
	case k.MayUseHaltProof(group):
		return protocol.UnknownTargetID, ""
	}
	return chain.Hash{}, ""
}

func (k *KeyState) confirmDeadTarget(group *Group) {
	k.statements.deadTargetSequence, k.isVetoed = group.GetSequence()+1, false
	// A later handover needs a new retirement, which ends the statement.
	k.migration.Retirement = nil
	// The target may have signed until now.
	k.renewNonce()
	k.save()
}

// dropHandoverOfOtherTarget forgets an inactive handover that an earlier order has admitted. It would let a halt proof
// pass the pending claim without a statement about its machines.
func (k *KeyState) dropHandoverOfOtherTarget() {
	if handover := k.migration.Handover; handover != nil && !handover.IsActive() && !k.mayReceive(handover.Claim) {
		k.migration = protocol.Migration{}
		k.save()
	}
}

// mayReceive reports whether this cluster is the target of claim, or recovers the key from that target.
func (k *KeyState) mayReceive(claim *chain.Claim) bool {
	return claim.ClusterID == k.process.ClusterID || claim.ClusterID == k.GetLostClusterID()
}
