package safety

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A handover relies on a quorum that has stored its pending claim. If the stake moves before the claim is in force,
// other validators can give a restored source a halt proof, with which it signs all later heights. So the target signs
// a height only if it is covered: that height and each one since the retirement has such a quorum, in its own
// validator set or the next. Otherwise the target is suspended, and keeps its membership. See spec/coverage.pml.

// IsSuspended reports whether the group's handover keeps this process from signing the highest proven height.
func (k *KeyState) IsSuspended(group *Group) bool { return k.isSuspendedAt(group, k.provenHeight) }

func (k *KeyState) isSuspendedAt(group *Group, height int64) bool {
	return k.isUncovered(group, height) && !k.statements.isSourceDead
}

func (k *KeyState) isUncovered(group *Group, height int64) bool {
	return k.GetHandoverPhase(group) == protocol.HandoverActive && k.GetGroupAt(height) == group &&
		height > k.migration.Handover.GetLastCoveredHeight()
}

// extendCoverage applies the latest proofs of storage and height, which arrive in either order.
func (k *KeyState) extendCoverage() {
	height := k.highestHeight
	if height == nil || k.GetHandoverPhase(k.GetGroupAt(height.Number())) != protocol.HandoverActive {
		return
	}
	if height.HasUnchangedValidators() && height.Number() == k.migration.Handover.GetLastCoveredHeight()+1 {
		k.setRenewedHeight(height.Number())
	}
	if k.storage == nil || !k.migration.Claim.HasSameContent(k.storage.Claim()) {
		return
	}
	for offset, validators := range k.storage.GetSets() {
		k.renewFromStorage(k.storage.GetHeight()+int64(offset), validators)
	}
	k.renewFromStorage(height.Number(), height.Validators())
}

func (k *KeyState) renewFromStorage(height int64, validators *chain.ValidatorSet) {
	handover := k.migration.Handover
	if handover.IsRenewableAt(height) && k.storage.CoversValidators(validators, handover.GetLastCoveredHeight()) {
		k.setRenewedHeight(height)
	}
}

func (k *KeyState) setRenewedHeight(height int64) {
	// Statuses share the stored value.
	k.migration.Handover = new(*k.migration.Handover)
	k.migration.Handover.RenewedHeight = height
	k.save()
}

// IsVetoedTarget reports whether the source of the group's handover may be what has vetoed this process.
func (k *KeyState) IsVetoedTarget(group *Group) bool {
	return k.isVetoed && k.mayBeVetoedBySource && k.GetHandoverPhase(group) == protocol.HandoverActive
}

// confirmDeadSource requires a new halt proof, because the source may have signed until now.
func (k *KeyState) confirmDeadSource(group *Group) {
	k.statements.isSourceDead, k.isVetoed = true, false
	k.leaveGroup(group, "the source of the handover may have signed since")
	k.renewNonce()
	k.save()
}
