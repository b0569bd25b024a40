package safety

import (
	"fmt"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// maxLogProcesses bounds the restarts between a migration's claim and the target's first vote that leave it intact.
const maxLogProcesses = 64

// unknownForeignHeight says that another signer may have reached any height. A claim that lists this process ends it.
const unknownForeignHeight = math.MaxInt64

// GetProvenance returns what is known about the past of the log.
func (k *KeyState) GetProvenance() protocol.Provenance { return k.provenance }

// GetState returns how far the record covers the heights of the group's claim.
func (k *KeyState) GetState(group *Group) protocol.KeyState {
	state := k.getLogState(group)
	if state == protocol.StateIntact && k.isMissingSignature() {
		return protocol.StateRestored
	}
	return state
}

// getLogState is GetState without regard to a missing signature, which another record may supply.
func (k *KeyState) getLogState(group *Group) protocol.KeyState {
	isComplete := k.provenance == protocol.ProvenanceComplete || k.statements.isLaunchConfirmed || k.isAddedByGrowth(group)
	switch {
	// The log lacks what a restored source of the handover has signed.
	case k.isUncovered(group, k.provenHeight):
	case group.membership == MembershipContinuous:
		return protocol.StateContinuous
	// The log lacks what a migration's target has signed.
	case k.isTargetDead(group) || k.IsRetired(group):
	case k.isCustodian(group) && !k.hasMoved(group) && (isComplete || k.coversClaim(group.claim)):
		return protocol.StateIntact
	}
	return protocol.StateRestored
}

// hasMoved reports whether another machine has held this replica's index in the group. The log is then a copy.
func (k *KeyState) hasMoved(group *Group) bool {
	return !k.getListedMachine(group, k.process.Index).IsZero() && !k.isOwnMachineListed(group)
}

func (k *KeyState) isOwnMachineListed(group *Group) bool {
	return k.policy.isListedMachine(group, k.process.Index, k.process.Member.Identity) ||
		k.process.HasIdentity(k.getListedMachine(group, k.process.Index))
}

// coversClaim reports whether claim lists a process that ran on this log since its import or restore. No earlier
// process can have signed under that claim.
func (k *KeyState) coversClaim(claim *chain.Claim) bool {
	return slices.Contains(k.logProcesses, claim.GetMember(k.process.Index).Incarnation.Random)
}

func (k *KeyState) noteLogProcess() {
	processes, own := k.logProcesses, k.process.Member.Incarnation.Random
	if k.provenance != protocol.ProvenanceComplete {
		k.logProcesses = append(processes[max(0, len(processes)+1-maxLogProcesses):], own)
		k.save()
	}
}

// Initialized states where a key comes from. For a key with a known past it only merges the history.
type Initialized struct{ *protocol.Initialize }

func (e Initialized) apply(k *KeyState) error {
	if err := e.Validate(k.process.Count); err != nil {
		return err
	}
	if e.LastIssued != nil && e.LastIssued.Compare(k.GetHighWaterMark()) > 0 {
		k.record.addIssued(*e.LastIssued)
	}
	if e.History != nil {
		k.record.merge(*e.History)
		k.latest.raiseEpochMark(e.History.HighWaterMark)
		// Another signer's mark does not show that the key has returned.
		k.foreignHeight = max(k.foreignHeight, e.History.HighWaterMark.Height)
	} else if !e.Generated && k.provenance == protocol.ProvenanceComplete {
		k.foreignHeight = unknownForeignHeight
	}
	k.save()
	// A replayed command names processes that no longer run.
	if k.process.IsListedIn(e.Members) {
		k.policy.initializeKey(e.Initialize)
	}
	return nil
}

// HasFinalMark reports whether the record closes every slot that the key has used, as far as this replica can tell.
func (k *KeyState) HasFinalMark() bool {
	hasLeft := k.latest != nil && (k.IsForeign(k.latest) || k.IsRetired(k.latest) || k.hasMoved(k.latest))
	hasLeft = hasLeft || k.foreignHeight >= max(1, k.GetHighWaterMark().Height) ||
		k.migration.Claim != nil && k.migration.Claim.ClusterID != k.process.ClusterID
	return k.provenance == protocol.ProvenanceComplete && !k.isMissingSignature() && !hasLeft
}

// HasUnknownForeignHeight reports whether the key was recovered to this log, and no claim has listed it since.
func (k *KeyState) HasUnknownForeignHeight() bool { return k.foreignHeight == unknownForeignHeight }

// MinimumHeightSet closes the heights below Height. That holds for the current genesis only, so it is not logged.
type MinimumHeightSet struct{ Height int64 }

func (e MinimumHeightSet) apply(k *KeyState) error {
	k.minHeight = e.Height
	return nil
}

// MarkRaised closes the slots up to Mark, and FencedRounds.
type MarkRaised struct {
	Mark         chain.Position
	FencedRounds protocol.FencedRounds
}

func (e MarkRaised) apply(k *KeyState) error {
	k.record.merge(protocol.ProtectionState{HighWaterMark: e.Mark, FencedRounds: e.FencedRounds})
	k.save()
	return nil
}

// A signature above the marks of two replicas shows that one of them was rolled back, but not which: the other may
// only lag. Both count as restored until a record that holds the signature repairs them. If the whole cluster was
// rolled back there is no such record, and only a claim ends the state.

func (k *KeyState) isMissingSignature() bool { return k.missing != chain.Position{} }

// GetMissingSignature returns the position of a signature that a majority has lost, or zero.
func (k *KeyState) GetMissingSignature() chain.Position { return k.missing }

// noteMissing records that a majority lacked a signature at position, unless this record covers it.
func (k *KeyState) noteMissing(position chain.Position) {
	if position.Compare(k.GetHighWaterMark()) > 0 && position.Compare(k.missing) > 0 {
		k.missing = position
		k.save()
		k.notify(NoticeRestored, fmt.Sprintf("a signature at %v is above the marks of a majority", position))
		k.effects.MustJoin = true
	}
}

// getRepairState returns the state of a peer's record, without regard to an earlier missing signature that this record
// covers. Two rollbacks of the third replica can leave each of the other two without one vote.
func (k *KeyState) getRepairState(peer *protocol.Join) protocol.KeyState {
	isCovered := peer.Missing.Compare(k.missing) < 0 && peer.Missing.Compare(k.GetHighWaterMark()) <= 0
	if peer.Missing != (chain.Position{}) && isCovered && peer.Provenance == protocol.ProvenanceComplete {
		return protocol.StateIntact
	}
	return peer.State
}

// repairRecord merges another replica's history, in state, if that covers the missing signature. This replica's own
// mark proves nothing: after a halt proof it rises past signatures that the record never held.
func (k *KeyState) repairRecord(history protocol.ProtectionState, state protocol.KeyState) {
	if !k.isMissingSignature() || state <= protocol.StateRestored || history.HighWaterMark.Compare(k.missing) < 0 {
		return
	}
	k.record.merge(history)
	k.notify(NoticeRepaired, fmt.Sprintf("another replica's record covers the signature at %v", k.missing))
	k.missing = chain.Position{}
	k.save()
}
