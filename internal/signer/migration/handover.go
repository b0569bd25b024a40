package migration

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// WaitingAfterHandover is the last wait of a migration during a halt. A handover is not final: a restore of the target
// loses it, and a claim of the source can still commit first.
const WaitingAfterHandover = "the claim to take effect; the target signs already, " +
	"and the source must keep running until then"

// FindHandoverClaim returns the successor of predecessor for which most replicas have begun a handover, or nil.
func FindHandoverClaim(statuses []*protocol.KeyStatus, predecessor *chain.Claim) *chain.Claim {
	var best *chain.Claim
	bestCount := 0
	for _, status := range statuses {
		claim, count := status.Migration.Claim, 0
		for _, other := range statuses {
			if other.Migration.HasBegunHandover() && other.Migration.Claim.HasSameContent(claim) {
				count++
			}
		}
		// An active handover cannot change its claim any more.
		if status.Migration.Handover.IsActive() {
			count += len(statuses)
		}
		if count > bestCount && predecessor != nil && status.Migration.Signed && claim.Sequence == predecessor.Sequence+1 {
			best, bestCount = claim, count
		}
	}
	return best
}

// isHandoverComplete reports whether a majority of the target signs under a handover for claim. Until then it may need
// a supplement.
func isHandoverComplete(target []*protocol.KeyStatus, claim *chain.Claim) bool {
	return hasMajority(target, func(status *protocol.KeyStatus) bool {
		return status.Migration.Handover.IsActive() && status.Migration.Claim.HasSameContent(claim) &&
			status.GetGroup(claim.Sequence-1).Member
	})
}

// findSupplement returns the retirement of the source replica that handover lacks, or nil.
func findSupplement(source []*protocol.KeyStatus, handover *protocol.Handover) *protocol.Retirement {
	for _, status := range source {
		isIncluded := slices.ContainsFunc(handover.Retirements, func(retirement protocol.Retirement) bool {
			return retirement.Index == status.Replica.Index
		})
		if !isIncluded && hasRetiredFor(status, handover.Claim) {
			return status.Migration.Retirement
		}
	}
	return nil
}

// PlanHandover returns the next step of the part that only a halt needs. claim is the fully signed
// successor of claims.Latest. A node that reaches both clusters runs it too, so that a migration in
// which the source has retired does not depend on the administrator.
func PlanHandover(source, target []*protocol.KeyStatus, claims chain.ClaimEntry, claim *chain.Claim) Step {
	source = selectClaimedReplicas(source, claims.Latest)
	var best protocol.Handover
	for _, status := range target {
		if handover := status.Migration.Handover; handover != nil && handover.Claim.HasSameContent(claim) &&
			rankHandover(handover) > rankHandover(&best) {
			best = *handover
		}
	}
	best.GenesisHash = findGenesisHash(slices.Concat(source, target))
	step := Step{Waiting: "the claim to commit"}
	retire := &protocol.Retire{Claim: claim, Receipt: best.Receipt, StorageHeight: best.StorageHeight}
	if best.IsActive() && best.Supplement == nil {
		if best.Supplement = findSupplement(source, &best); best.Supplement == nil {
			step.Source = planRetirement(source, claims.Latest, retire)
		}
	}
	if isHandoverComplete(target, claim) {
		step.Waiting = WaitingAfterHandover
		step.Target = planDelivery(target, &best)
		return step
	}
	if !best.IsActive() {
		if retirements := collectRetirements(source, claims.Latest, claim, best.Stored); retirements == nil {
			step.Source = planRetirement(source, claims.Latest, retire)
		} else if best.Claim == nil || best.Stored {
			best = protocol.Handover{
				Claims: claims, Claim: claim, Retirements: retirements, Stored: best.Stored, Receipt: best.Receipt,
				StorageHeight: best.StorageHeight, GenesisHash: best.GenesisHash,
			}
			best.Supplement = findSupplement(source, &best)
		}
	}
	if best.Claim == nil {
		return step
	}
	switch {
	case best.IsActive():
		step.Waiting = "the target to complete a halt proof; its `signer status` names what is missing"
	case best.Stored:
		step.Waiting = "a majority of the source to confirm its retirement, " +
			"because the key has asked for a halt proof during this halt"
	default:
		step.Waiting = "more than two thirds of the voting power to store the claim"
	}
	step.Target = planDelivery(target, &best)
	return step
}

// selectClaimedReplicas describes the source at the size that predecessor gives it. Replicas that were added since
// cannot retire, and need not: under that claim they sign only together with the first.
func selectClaimedReplicas(source []*protocol.KeyStatus, predecessor *chain.Claim) (selected []*protocol.KeyStatus) {
	for _, status := range source {
		if count := len(predecessor.Members); status.Replica.Index < count {
			status = new(*status)
			status.Replica.Count = count
			selected = append(selected, status)
		}
	}
	return selected
}

// isListedIn reports whether predecessor lists the replica. Any other refuses to retire.
func isListedIn(predecessor *chain.Claim, status *protocol.KeyStatus) bool {
	return protocol.IsSameReplica(predecessor.GetMember(status.Replica.Index), status.Replica.Member)
}

func planDelivery(target []*protocol.KeyStatus, handover *protocol.Handover) []ReplicaCommand {
	return buildCommands(target, func(status *protocol.KeyStatus) bool {
		return !status.Migration.Claim.HasSameContent(handover.Claim) ||
			rankHandover(status.Migration.Handover) < rankHandover(handover)
	}, protocol.Command{Handover: handover})
}

// rankHandover orders handovers by phase, and active ones by whether they have a supplement.
func rankHandover(handover *protocol.Handover) int {
	if handover.IsActive() && handover.Supplement != nil {
		return int(protocol.HandoverActive) + 1
	}
	return int(handover.GetPhase())
}

func hasRetiredFor(status *protocol.KeyStatus, claim *chain.Claim) bool {
	return status.Migration.Retirement != nil && status.Migration.Claim.HasSameContent(claim)
}

// planRetirement takes two passes: each replica retires, and then confirms that it has outlived the others'
// retirements.
func planRetirement(source []*protocol.KeyStatus, predecessor *chain.Claim, command *protocol.Retire) []ReplicaCommand {
	for _, status := range source {
		if hasRetiredFor(status, command.Claim) {
			command.Earlier = append(command.Earlier, *status.Migration.Retirement)
		}
	}
	// A fenced replica may have been rolled back, so it retires only if the whole cluster can.
	hasUnfencedMajority := hasMajority(source, func(status *protocol.KeyStatus) bool {
		group := status.GetGroup(predecessor.GetSequence())
		return group.Member && group.State != protocol.StateRestored && isListedIn(predecessor, status)
	})
	// With a receipt, the attesters already keep the source from signing.
	mayRetireFenced := len(source) > 0 && len(source) == source[0].Replica.Count &&
		(command.Receipt != nil || canCompleteRetirement(source, predecessor))
	hasBegun := len(command.Earlier) > 0 || isHalted(source) && (hasUnfencedMajority || mayRetireFenced)
	return buildCommands(source, func(status *protocol.KeyStatus) bool {
		return isInformed(status, predecessor) && (hasRetiredFor(status, command.Claim) || status.Halted && hasBegun)
	}, protocol.Command{Retire: command})
}

// canCompleteRetirement reports whether the target would get the best record. A machine that predecessor does not list
// refuses to retire, so beside restored replicas the source had better sign on.
func canCompleteRetirement(source []*protocol.KeyStatus, predecessor *chain.Claim) bool {
	return hasMajority(source, func(status *protocol.KeyStatus) bool {
		return isListedIn(predecessor, status) && status.GetGroup(predecessor.Sequence).State != protocol.StateRestored
	}) ||
		!slices.ContainsFunc(source, func(status *protocol.KeyStatus) bool {
			return isInformed(status, predecessor) && !isListedIn(predecessor, status)
		})
}

// collectRetirements returns those of a majority of the source that confirm each other, or nil. It
// prefers unfenced replicas, since a fenced one costs the target a halt proof.
func collectRetirements(
	source []*protocol.KeyStatus, predecessor, claim *chain.Claim, afterStored bool,
) []protocol.Retirement {
	var retirements, chosen []protocol.Retirement
	for _, status := range source {
		// A retirement in a log of format version 1 is unsigned until it is repeated.
		retirement := status.Migration.Retirement
		if hasRetiredFor(status, claim) && retirement.Signature != (chain.Signature{}) &&
			(retirement.AfterStored || !afterStored) {
			retirements = append(retirements, *retirement)
		}
	}
	if len(retirements) == 0 {
		return nil
	}
	bestRank := -1
	for _, majority := range protocol.ListMajorities(retirements, source[0].Replica.Count) {
		if rank := rankRetirements(majority); protocol.AreSimultaneous(majority) && rank > bestRank {
			chosen, bestRank = majority, rank
		}
	}
	// The target inherits the worst state for good, so a restored replica is used only once all have retired.
	if bestRank == 0 && (len(retirements) < countRetirable(source, predecessor) ||
		!protocol.AreSimultaneous(retirements)) {
		return nil
	}
	return chosen
}

// countRetirable returns the number of machines of predecessor, less those in whose place another runs and must refuse.
func countRetirable(source []*protocol.KeyStatus, predecessor *chain.Claim) int {
	count := protocol.CountMachines(predecessor)
	for _, status := range source {
		listed := predecessor.GetMember(status.Replica.Index)
		if !listed.Identity.IsZero() && !protocol.IsSameReplica(listed, status.Replica.Member) {
			count--
		}
	}
	return count
}

// rankRetirements returns 0 if a replica is restored, 1 if one is fenced, and 2 otherwise.
func rankRetirements(majority []protocol.Retirement) int {
	rank := 2
	for _, retirement := range majority {
		if retirement.State == protocol.StateRestored {
			return 0
		}
		if !retirement.Member {
			rank = 1
		}
	}
	return rank
}
