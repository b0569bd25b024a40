// Package migration decides the next step in moving a key between two signer clusters. It keeps no
// state: all progress is in the replicas' statuses, so a migration can be repeated after any crash.
//
// On a live chain the source signs a claim that names the target, and signs on until that claim is in
// force. During a halt the source also retires the key, and hands its record over.
package migration

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// ReplicaCommand is a command for the replica at Index.
type ReplicaCommand struct {
	Index   int
	Command protocol.Command
}

// Step is what to do next. Unless Done or Err is set, send the orders, read the statuses and plan again.
type Step struct {
	Source, Target []ReplicaCommand
	// Done means that the target signs under a claim in force, so that the source may be stopped.
	Done bool
	// Waiting says what the migration is waiting for.
	Waiting string
	Err     error
}

// Plan returns the next step for one key, given the statuses of the reachable replicas of each cluster.
func Plan(source, target []*protocol.KeyStatus) Step {
	step := planStep(source, target)
	if !step.Done && step.Err == nil && hasNode(target) {
		step.Source = append(planReports(source, target), step.Source...)
	}
	return step
}

func hasNode(statuses []*protocol.KeyStatus) bool {
	return slices.ContainsFunc(
		statuses,
		func(status *protocol.KeyStatus) bool { return status.HoldsKey && status.NodeCount > 0 },
	)
}

// planReports tells the source's replicas that have no node what the target knows of the chain.
func planReports(source, target []*protocol.KeyStatus) []ReplicaCommand {
	report := &protocol.Report{Halted: isHalted(target), GenesisHash: findGenesisHash(target)}
	report.Claims, report.Height = FindLatest(target)
	return buildCommands(source, func(status *protocol.KeyStatus) bool {
		return status.NodeCount == 0 &&
			(status.Halted != report.Halted || status.Height < report.Height ||
				status.Claims.Latest.GetSequence() < report.Claims.Latest.GetSequence())
	}, protocol.Command{Report: report})
}

func findGenesisHash(statuses []*protocol.KeyStatus) (genesisHash chain.Hash) {
	for _, status := range statuses {
		genesisHash = cmp.Or(genesisHash, status.GenesisHash)
	}
	return genesisHash
}

// FindLatest returns the latest claims and the greatest height that any replica knows.
func FindLatest(statuses []*protocol.KeyStatus) (claims chain.ClaimEntry, height int64) {
	for _, status := range statuses {
		if status.Claims.Latest.GetSequence() > claims.Latest.GetSequence() {
			claims = status.Claims
		}
		height = max(height, status.Height)
	}
	return claims, height
}

func planStep(source, target []*protocol.KeyStatus) Step {
	if !isMajority(target) {
		return Step{Waiting: "a majority of the target's replicas, with the key imported"}
	}
	all := slices.Concat(source, target)
	claims, height := FindLatest(all)
	targetID := target[0].Replica.ClusterID
	switch latest := claims.Latest; {
	case target[0].Key.Stock:
		return Step{Err: fmt.Errorf("key %v is a stock key, which moves by export and import", target[0].Key.ID())}
	case !latest.IsBound():
		return Step{Waiting: "the key's first claim, which needs a connected node and a live chain"}
	case latest.ClusterID == targetID && mayHaveSuccessor(all, target, latest):
		return planEarlierMigration(source, target, latest)
	// The claims may come from a stale node, and name a target that held the key long ago. So it must also sign.
	case latest.ClusterID == targetID && height >= claims.EffectiveHeight && isUnfenced(target, latest):
		return Step{Done: true}
	case latest.ClusterID == targetID &&
		(height >= claims.EffectiveHeight || claims.Previous == nil || claims.Previous.ClusterID == targetID):
		return Step{Waiting: "the target to sign under its claim; its `signer status` names what is missing"}
	case height < claims.EffectiveHeight:
		step := planLastHeight(source, target, claims, GetEntryInForce(claims, height))
		if step.Waiting != WaitingAfterHandover {
			step.Waiting = fmt.Sprintf("height %d, at which claim %d takes effect", claims.EffectiveHeight, latest.Sequence)
		}
		return step
	case len(source) > 0 && latest.ClusterID != source[0].Replica.ClusterID:
		return Step{
			Err: fmt.Errorf(
				"claim %d names cluster %v, which is neither the source nor the target",
				latest.Sequence,
				latest.ClusterID,
			),
		}
	}
	claim := cmp.Or(FindHandoverClaim(all, claims.Latest), FindSignedClaim(all, claims.Latest))
	switch {
	case claim == nil:
		return planSigning(source, target, claims.Latest)
	case claim.ClusterID != targetID:
		return Step{Err: fmt.Errorf("a migration to cluster %v has already begun", claim.ClusterID)}
	}
	step := PlanHandover(source, target, claims, claim)
	// The target gets the claim first, so that a source that has given up the key is never its only holder.
	isLacking := func(status *protocol.KeyStatus) bool {
		isBusy := status.Migration.HasBegunHandover() && status.Migration.Claim.Sequence == claim.Sequence
		return !isBusy && (!status.Migration.Signed || !status.Migration.Claim.HasSameContent(claim))
	}
	step.Target = append(buildCommands(target, isLacking, protocol.Command{SubmitClaim: claim}), step.Target...)
	step.Source = append(buildCommands(source, isLacking, protocol.Command{SubmitClaim: claim}), step.Source...)
	return step
}

// mayHaveSuccessor reports whether holder, the cluster that latest names, may have signed the key away.
func mayHaveSuccessor(all, holder []*protocol.KeyStatus, latest *chain.Claim) bool {
	hasSigned := func(status *protocol.KeyStatus) bool { return status.Migration.Claim.GetSequence() > latest.Sequence }
	return FindSignedClaim(all, latest) != nil ||
		len(holder) < holder[0].Replica.Count && slices.ContainsFunc(holder, hasSigned)
}

// planEarlierMigration waits for a migration away from the target. A signed claim cannot be withdrawn.
func planEarlierMigration(source, target []*protocol.KeyStatus, latest *chain.Claim) Step {
	switch claim := FindSignedClaim(slices.Concat(source, target), latest); {
	case claim == nil:
		return Step{Waiting: "every replica of the target, which has begun to sign an earlier migration"}
	case len(source) > 0 && claim.ClusterID != source[0].Replica.ClusterID:
		return Step{Err: fmt.Errorf("a migration to cluster %v has already begun", claim.ClusterID)}
	}
	return Step{Waiting: "the claim of the opposite migration to commit, after which the key can move back"}
}

// planLastHeight hands over the one height that remains before the latest claim takes effect, if the chain may need it.
func planLastHeight(source, target []*protocol.KeyStatus, claims, inForce chain.ClaimEntry) Step {
	all, targetID := slices.Concat(source, target), target[0].Replica.ClusterID
	claim := FindHandoverClaim(all, inForce.Latest)
	// A source cannot sign it without nodes, or if both clusters have lost a handover that the attesters remember.
	isPromised := slices.ContainsFunc(
		source,
		func(status *protocol.KeyStatus) bool { return status.BlockedByPendingClaim },
	)
	if claim == nil && inForce.Latest != nil && isHalted(source) && (!hasNode(source) || isPromised) {
		if claim = claims.Latest; claim.ClusterID != targetID {
			claim = FindSignedClaim(all, inForce.Latest)
		}
		if claim == nil {
			return planSigning(source, target, inForce.Latest)
		}
	}
	if claim == nil || claim.ClusterID != targetID {
		return Step{}
	}
	return PlanHandover(source, target, inForce, claim)
}

// isUnfenced reports whether a majority of a cluster are members of the claim's group.
func isUnfenced(statuses []*protocol.KeyStatus, claim *chain.Claim) bool {
	return hasMajority(
		statuses,
		func(status *protocol.KeyStatus) bool { return status.GetGroup(claim.GetSequence()).Member },
	)
}

// isInformed reports whether the replica knows claim.
func isInformed(status *protocol.KeyStatus, claim *chain.Claim) bool {
	return status.Claims.Latest.HasSameContent(claim) || status.Claims.Previous.HasSameContent(claim)
}

// hasMajority reports whether matches holds for a majority of the cluster that statuses come from.
func hasMajority(statuses []*protocol.KeyStatus, matches func(*protocol.KeyStatus) bool) bool {
	matchCount := 0
	for _, status := range statuses {
		if matches(status) {
			matchCount++
		}
	}
	return matchCount > 0 && protocol.IsMajority(matchCount, statuses[0].Replica.Count)
}

func isMajority(statuses []*protocol.KeyStatus) bool {
	return hasMajority(statuses, func(*protocol.KeyStatus) bool { return true })
}

// GetEntryInForce returns claims without a latest claim that is not in force at height yet.
func GetEntryInForce(claims chain.ClaimEntry, height int64) chain.ClaimEntry {
	if height >= claims.EffectiveHeight {
		return claims
	}
	return chain.ClaimEntry{Latest: claims.Previous, EffectiveHeight: claims.EffectiveHeight - chain.ClaimDelay}
}

func isHalted(statuses []*protocol.KeyStatus) bool {
	return hasMajority(statuses, func(status *protocol.KeyStatus) bool { return status.Halted })
}

func buildCommands(
	statuses []*protocol.KeyStatus,
	needsCommand func(*protocol.KeyStatus) bool,
	command protocol.Command,
) []ReplicaCommand {
	var orders []ReplicaCommand
	for _, status := range statuses {
		if needsCommand(status) {
			command.Key = status.Key.ID()
			orders = append(orders, ReplicaCommand{Index: status.Replica.Index, Command: command})
		}
	}
	return orders
}

// FindSignedClaim returns the fully signed successor of predecessor, from one replica or from the
// signatures of several, or nil.
func FindSignedClaim(statuses []*protocol.KeyStatus, predecessor *chain.Claim) *chain.Claim {
	var assembled *chain.Claim
	for _, status := range statuses {
		claim := status.Migration.Claim
		if claim.GetSequence() != predecessor.Sequence+1 {
			continue
		}
		if status.Migration.Signed {
			return claim
		}
		merged := new(*claim)
		merged.Signatures = nil
		for _, other := range statuses {
			if other.Migration.Claim.HasSameContent(claim) {
				merged = merged.WithSignatures(other.Migration.Claim.Signatures, predecessor)
			}
		}
		if merged.IsFullySigned(predecessor) {
			assembled = merged
		}
	}
	return assembled
}

func planSigning(source, target []*protocol.KeyStatus, predecessor *chain.Claim) Step {
	source = slices.DeleteFunc(
		slices.Clone(source),
		func(status *protocol.KeyStatus) bool { return !isInformed(status, predecessor) },
	)
	if !isMajority(source) {
		return Step{Waiting: "a majority of the source's replicas, and a node of the key connected to either cluster"}
	}
	// A replica that the claim does not list cannot take part in a halt proof.
	if len(target) < target[0].Replica.Count ||
		slices.ContainsFunc(target, func(status *protocol.KeyStatus) bool { return status.Starting }) {
		return Step{Waiting: "every replica of the target, with the key imported"}
	}
	if step := planPreparation(source, target, predecessor); step.Waiting != "" || step.Err != nil {
		return step
	}
	var rules chain.RulesVersion
	for _, status := range slices.Concat(source, target) {
		rules = max(rules, status.Rules)
	}
	identity := target[0].Replica
	claim := &chain.Claim{
		Validator: predecessor.Validator, Sequence: predecessor.Sequence + 1,
		ClusterID: identity.ClusterID, Members: protocol.ListMembers(target, nil),
		OperatorID: chain.ChooseOperatorID(rules, predecessor, identity.ClusterID, identity.OperatorID),
	}
	isLacking := func(status *protocol.KeyStatus) bool {
		return !status.AwaitsPendingClaims && !status.Migration.Claim.HasSameContent(claim)
	}
	step := Step{Waiting: "the source to sign the claim"}
	for index, status := range source {
		command := protocol.Command{SignClaim: claim, CarriedDigest: status.PendingDigest}
		step.Source = append(step.Source, buildCommands(source[index:index+1], isLacking, command)...)
	}
	return step
}
