package safety

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// DescribeGroup returns the status of group.
func (k *KeyState) DescribeGroup(group *Group) protocol.GroupStatus {
	isSuspended := k.IsSuspended(group)
	return protocol.GroupStatus{
		Sequence: group.GetSequence(), State: k.GetState(group), Incarnations: group.incarnations,
		Member: group.IsMember() && !isSuspended, Listed: k.MayUseHaltProof(group) && !isSuspended,
		IsResumed: group.membership == MembershipResumed,
		Omitted:   k.isOmitted(group) && !group.IsMember(),
	}
}

// ReadRecord returns this replica's part of a majority read, for a challenge that the chain's AttesterState has stored.
// The caller uses it only once every change so far is durable.
func (k *KeyState) ReadRecord(request protocol.RecordRequest, challenge protocol.AttesterRecord) protocol.RecordReply {
	reply := protocol.RecordReply{
		Key: k.id, ID: request.ID, Index: k.process.Index, ProtectionState: k.record.state,
		Pending: k.chain.listExceptions(challenge), IsLeaving: k.isLeaving(request.Sequences[1]),
	}
	for offset, sequence := range request.Sequences {
		if group := k.findGroup(sequence); group != nil && k.mayAttest(group) {
			reply.Groups[offset] = k.DescribeGroup(group)
			if k.AwaitsPendingClaims() && !k.isAddedByGrowth(group) {
				reply.Groups[offset].State = protocol.StateRestored
			}
		}
	}
	return reply
}

func (k *KeyState) mayAttest(group *Group) bool {
	if !group.IsMember() && k.HasRivalFirstClaim(group) {
		return false
	}
	return k.isCustodian(group) || k.GetHandoverPhase(group) != protocol.HandoverNone
}

// HasRivalFirstClaim reports whether the pending first claim that stands in for the group's names another machine.
func (k *KeyState) HasRivalFirstClaim(group *Group) bool {
	own := protocol.NewMachines(k.process.Index, k.process.Count, k.process.Member.Identity)
	stored := k.chain.getFirstTarget(k.key.PublicKey.Address())
	_, isCompatible := protocol.MergeFirstTargets(stored, protocol.NewFirstTarget(k.process.ClusterID, own))
	return !isCompatible && !group.claim.IsBound() && !k.IsPredecessorDead(group)
}

// MajorityRead collects the records of a key's replicas, all read after they stored Challenge.
type MajorityRead struct {
	Height    *proof.Height
	Challenge *proof.Challenge
	// Observed dates from before the read, so a majority that has lost nothing is at or above it. It may be zero.
	Observed proof.Signature
	// IsHalted is false on a live chain, where a clone could prove a halt between two blocks.
	IsHalted bool
	// Replies has at most one per replica index.
	Replies []protocol.RecordReply
}

// ComposeAttestation returns the fields of an attestation that come from read, or nil if no majority has replied.
func (k *KeyState) ComposeAttestation(read *MajorityRead) *protocol.Attestation {
	attestation := k.combineReplies(read)
	if attestation != nil && (!read.IsHalted || k.lacksObserved(read, attestation)) {
		for offset, state := range attestation.States {
			attestation.States[offset] = min(state, protocol.StateRestored)
		}
	}
	return attestation
}

// ReadCompleted follows the attestation of Read, which may have revealed a rollback.
type ReadCompleted struct{ Read *MajorityRead }

func (e ReadCompleted) apply(k *KeyState) error {
	if k.lacksObserved(e.Read, k.combineReplies(e.Read)) {
		k.noteMissing(e.Read.Observed.Position())
	}
	return nil
}

// lacksObserved reports whether a majority that looks intact lacks a signature which this cluster has made. The target
// of a migration has no record of its source's signatures, and has not been restored for that.
func (k *KeyState) lacksObserved(read *MajorityRead, combined *protocol.Attestation) bool {
	observed := read.Observed.Position()
	group := k.GetGroupAt(observed.Height)
	return observed.Compare(combined.HighMark) > 0 && combined.States[0] == protocol.StateIntact &&
		observed.Height >= group.firstHeight && !k.IsForeign(group)
}

func (k *KeyState) combineReplies(read *MajorityRead) *protocol.Attestation {
	current, next := k.chooseMajority(read, 0), k.chooseMajority(read, 1)
	if current == nil {
		return nil
	}
	// The third replica holds what a silent rollback has taken from one of the other two.
	var history protocol.ProtectionState
	pending := read.Challenge.ListRejectedClaims()
	for _, reply := range read.Replies {
		history = history.Merge(reply.ProtectionState)
		pending = append(pending, reply.Pending...)
	}
	attestation := &protocol.Attestation{
		Challenge: read.Challenge.Digest(), HighMark: history.HighWaterMark, LowMark: getLowMark(current, 0), LockRound: -1,
		States: [2]protocol.KeyState{combineStates(current, 0), combineStates(next, 1)}, Pending: mergePending(pending),
	}
	// A claim that one replica of a majority lacks binds this attestation, but a later read may miss it.
	holders, majorities := mapClaimHolders(read.Replies), slices.Concat(current, next)
	for index, claim := range attestation.Pending {
		claim.AskedHeight = 0
		isHolder := holders[claim]
		hasClaim := func(reply protocol.RecordReply) bool { return isHolder[reply.Index] }
		lacksClaim := func(reply protocol.RecordReply) bool { return !hasClaim(reply) }
		if slices.ContainsFunc(majorities, lacksClaim) || !k.hasStayingMajority(read.Replies, hasClaim) {
			attestation.Pending[index].AskedHeight = protocol.NotStored
		}
	}
	if history.Lock.Height == read.Height.Number() {
		attestation.LockRound = history.Lock.Round
	}
	return attestation
}

// mapClaimHolders returns, for each pending claim without its AskedHeight, the replica indexes whose replies have it.
func mapClaimHolders(replies []protocol.RecordReply) map[protocol.PendingClaim][protocol.MaxReplicas]bool {
	holders := map[protocol.PendingClaim][protocol.MaxReplicas]bool{}
	for _, reply := range replies {
		for _, claim := range reply.Pending {
			claim.AskedHeight = 0
			isHolder := holders[claim]
			isHolder[reply.Index] = true
			holders[claim] = isHolder
		}
	}
	return holders
}

// chooseMajority returns the replies with the best state at the read's height plus offset, and among those the highest
// low mark, or nil.
func (k *KeyState) chooseMajority(read *MajorityRead, offset int) []protocol.RecordReply {
	majorities := protocol.ListMajorities(read.Replies, k.process.Count)
	if len(majorities) == 0 {
		return nil
	}
	return slices.MaxFunc(majorities, func(a, b []protocol.RecordReply) int {
		return cmp.Or(cmp.Compare(combineStates(a, offset), combineStates(b, offset)),
			getLowMark(a, offset).Compare(getLowMark(b, offset)))
	})
}

// getLowMark returns the position up to which the key accepts nothing new. A vote that only one replica has accepted
// does not stop the other two from accepting a lower one.
func getLowMark(majority []protocol.RecordReply, offset int) chain.Position {
	var marks []chain.Position
	for _, reply := range majority {
		if !reply.Groups[offset].Omitted {
			marks = append(marks, reply.HighWaterMark)
		}
	}
	if len(marks) == 0 {
		return chain.Position{}
	}
	return slices.MinFunc(marks, chain.Position.Compare)
}

// combineStates returns the worst state of a majority. The record of a process that another has superseded says
// nothing, and two continuous members that do not name each other include one.
func combineStates(majority []protocol.RecordReply, offset int) protocol.KeyState {
	first, last := majority[0].Groups[offset], majority[len(majority)-1].Groups[offset]
	state := min(first.State, last.State)
	for _, reply := range majority {
		own := reply.Groups[offset].Incarnations[reply.Index]
		for _, named := range []chain.Incarnation{first.Incarnations[reply.Index], last.Incarnations[reply.Index]} {
			if named.Random != 0 && named.Compare(own) > 0 || state == protocol.StateContinuous && named != own {
				return protocol.StateNone
			}
		}
	}
	return state
}

// mergePending sorts the claims, and keeps the highest AskedHeight of each.
func mergePending(pending []protocol.PendingClaim) []protocol.PendingClaim {
	slices.SortFunc(pending, func(a, b protocol.PendingClaim) int {
		return cmp.Or(bytes.Compare(a.Validator[:], b.Validator[:]), cmp.Compare(a.Sequence, b.Sequence),
			bytes.Compare(a.Target[:], b.Target[:]), cmp.Compare(b.AskedHeight, a.AskedHeight))
	})
	return slices.CompactFunc(pending, protocol.PendingClaim.IsSameClaim)
}
