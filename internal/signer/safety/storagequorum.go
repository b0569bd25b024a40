package safety

import (
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A handover relies on a quorum that has stored its pending claim, which is proven for two validator sets only. If the
// stake moves before the claim is in force, other validators can give a restored source a halt proof. So above
// Handover.GetLastCoveredHeight:
//
//  1. A member stays one only while it verifies every height, with the same validator set.
//  2. Only a halt proof of the current height makes a member, and it shows the storage again.

// NeedsStorageRenewal reports whether a halt proof for group must show again that its handover's claim is stored.
func (k *KeyState) NeedsStorageRenewal(group *Group) bool {
	return k.GetHandoverPhase(group) == protocol.HandoverActive &&
		k.provenHeight > k.migration.Handover.GetLastCoveredHeight()
}

// setProvenHeight applies rule 1.
func (k *KeyState) setProvenHeight(height *proof.Height) {
	number, validatorsHash := height.Number(), height.Validators().Hash()
	hasGap, hasOtherValidators := number > k.provenHeight+1, validatorsHash != k.validatorsHash
	k.provenHeight, k.validatorsHash = number, validatorsHash
	if hasGap {
		number-- // Requests for the previous height are accepted too.
	}
	if group := k.GetGroupAt(number); (hasGap || hasOtherValidators) && k.NeedsStorageRenewal(group) {
		k.leaveGroup(group, "the validator set may have changed since the handover")
	}
}
