package migration

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// planPreparation returns what must precede the signing of the claim, which is irreversible, or the zero step.
func planPreparation(source, target []*protocol.KeyStatus, predecessor *chain.Claim) Step {
	sourceHash, targetHash := findGenesisHash(source), findGenesisHash(target)
	canVerify := func(status *protocol.KeyStatus) bool {
		return status.HoldsKey && status.NodeCount > 0 && status.ProvenHeight > 0 && isInformed(status, predecessor)
	}
	switch {
	case sourceHash != targetHash && !sourceHash.IsZero() && !targetHash.IsZero():
		return Step{Err: fmt.Errorf("the target has pinned genesis hash %v, expected %v", targetHash, sourceHash)}
	case !hasNode(target):
		return Step{Waiting: "a node of the key to connect to the target; install its credential there"}
	case !slices.ContainsFunc(target, canVerify):
		return Step{Waiting: "the target to verify the chain; its `signer status` names what is missing"}
	case !hasMajority(source, func(status *protocol.KeyStatus) bool { return !status.AwaitsPendingClaims }):
		return Step{Waiting: "a new or restored replica of the source to hear both others; start or replace the absent one"}
	}
	orders := append(planMark(source, target), planPendingClaims(source, target)...)
	isListOmitted := func(status *protocol.KeyStatus) bool {
		return !status.PendingDigest.IsZero() && len(status.PendingClaims) == 0
	}
	if len(orders) > 0 || slices.ContainsFunc(source, isListOmitted) {
		return Step{Target: orders, Waiting: "the target to store the source's record"}
	}
	return Step{}
}

// planMark closes at the target the slots that the source has closed above the chain's height, as before a reset.
func planMark(source, target []*protocol.KeyStatus) []ReplicaCommand {
	var closed protocol.ProtectionState
	var provenHeight int64
	for _, status := range source {
		closed = closed.Merge(status.ProtectionState)
	}
	for _, status := range slices.Concat(source, target) {
		provenHeight = max(provenHeight, status.ProvenHeight)
	}
	if max(closed.HighWaterMark.Height, closed.FencedRounds.Height) <= provenHeight {
		return nil
	}
	initialize := &protocol.Initialize{Members: make([]chain.ClaimMember, target[0].Replica.Count), History: &closed}
	isLacking := func(status *protocol.KeyStatus) bool { return status.Merge(closed) != status.ProtectionState }
	return buildCommands(target, isLacking, protocol.Command{Initialize: initialize})
}

// planPendingClaims gives the target the claims that the key has stored as an attester.
func planPendingClaims(source, target []*protocol.KeyStatus) (orders []ReplicaCommand) {
	for _, receiver := range target {
		stored := map[chain.Address][]protocol.PendingClaim{}
		for _, claim := range receiver.PendingClaims {
			stored[claim.Validator] = append(stored[claim.Validator], claim)
		}
		command := protocol.Command{Key: receiver.Key.ID()}
		for _, sender := range source {
			for _, claim := range sender.PendingClaims {
				if !coversClaim(stored[claim.Validator], claim) {
					command.StorePending = append(command.StorePending, claim)
				}
			}
		}
		if command.StorePending != nil {
			orders = append(orders, ReplicaCommand{Index: receiver.Replica.Index, Command: command})
		}
	}
	return orders
}

// coversClaim reports whether an attester that holds stored, which have one validator and sequence, needs no claim.
func coversClaim(stored []protocol.PendingClaim, claim protocol.PendingClaim) bool {
	return slices.ContainsFunc(stored, func(other protocol.PendingClaim) bool {
		return other.IsSameClaim(claim) || other.Sequence > claim.Sequence ||
			other.Sequence == claim.Sequence && len(stored) == protocol.MaxPendingTargets
	})
}
