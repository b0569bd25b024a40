package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

func (r *Replica) describeRefusal(request *request, outcome protocol.Outcome) protocol.VoteReply {
	key := request.key
	reply := protocol.VoteReply{Outcome: outcome, Lock: key.GetProtectionState().Lock}
	switch group := key.GetGroupAt(request.Height); {
	case request.Height < r.minimumMarks[key.id].MinHeight:
		reply.Reason = fmt.Sprintf("request %v is %v: the key may have signed that height for a former genesis",
			request.Message, outcome)
	case outcome != protocol.OutcomeFenced:
		reply.Reason = fmt.Sprintf("request %v is %v: the mark is %v", request.Message, outcome, key.GetHighWaterMark())
		if proven := key.chain.GetProvenHeight(); proven > request.Height {
			reply.Reason += fmt.Sprintf(", and the chain has reached height %d", proven)
		}
	case group.GetSequence() != request.Sequence:
		reply.Reason = fmt.Sprintf("request %v names claim %d, but the replica knows claim %d at that height",
			request.Position, request.Sequence, group.GetSequence())
	case request.Height < group.GetFirstHeight():
		reply.Reason = fmt.Sprintf("request %v names claim %d, which is in force only from height %d",
			request.Position, request.Sequence, group.GetFirstHeight())
	case group.IsMember() && key.LacksGrant(request.Position):
		reply.Reason = fmt.Sprintf("request %v needs a grant of its round by over two thirds of the power", request.Position)
	default:
		reply.Reason = "the key is fenced"
		// A handover may not cover the height before its claim, although the key can sign the current one.
		if fence := r.describeFence(key, group); fence != nil {
			reply.Reason += ": missing " + fence.Missing
		}
	}
	return reply
}

// describeFence says which proof is missing and what would supply it, or returns nil if the key can sign.
func (r *Replica) describeFence(key *keyState, group *safety.Group) *protocol.Fence {
	if fence := cmp.Or(describeTrustFence(key), r.describeTargetFence(key, group)); fence != nil {
		return fence
	}
	switch {
	case key.IsSuspended(group):
		return r.describeSuspension(key, group)
	case protocol.IsMajority(r.countLiveMembers(group), r.config.Count):
		return nil
	case group.IsMember():
		return &protocol.Fence{
			Missing: "a second replica that can sign",
			Remedy:  "start or reconnect another replica of this cluster",
		}
	case key.IsRetired(group):
		return &protocol.Fence{
			Missing: "custody: the key has been retired here",
			Remedy:  "sign with the cluster that it moved to, move it back or, if that is lost, `signer recover` it",
		}
	}
	return key.policy.describeMissingProof(key, group)
}

// describeTrustFence returns nil while a connected node of the key is at a height that the replica has verified.
func describeTrustFence(key *keyState) *protocol.Fence {
	proven := key.chain.GetProvenHeight()
	isVerified := func(node *subscription) bool { return node.report != nil && node.report.Height <= proven }
	pinCommand := "signer pin --chain-id " + key.ChainID
	switch {
	case key.chain.isRootRefused() && !key.Stock:
		return &protocol.Fence{
			Missing: fmt.Sprintf("a pin of genesis hash %v, for which keys have signed (the pin of %v is refused)",
				key.chain.GetGenesisHash(), key.chain.refusedGenesisHash),
			Remedy:  "pin the chain's genesis file; a relaunch needs a new chain ID",
			Command: pinCommand + " --genesis FILE",
		}
	case errors.Is(key.trustError, errUnpinned):
		return &protocol.Fence{
			Missing: "a trust root, without which the replica cannot verify the chain",
			Remedy:  "pin the chain's genesis file",
			Command: pinCommand + " --genesis FILE",
		}
	// A node that catches up sends no proof of a verified height, so in a halt nothing would replace its error.
	case key.trustError == nil, errors.Is(key.trustError, errObsoleteProof) && slices.ContainsFunc(key.nodes, isVerified):
		return nil
	case !errors.Is(key.trustError, errForeignGenesis):
		return &protocol.Fence{
			Missing: fmt.Sprintf("a trust root from which the node's chain follows (%.512s)", key.trustError),
			Remedy: "pin a recent header whose hash you have from a source that you trust or, if an external application " +
				"changes the genesis in InitChain, the genesis file with --proxy-app",
			Command: pinCommand + " --genesis FILE --node URL --height HEIGHT --header-hash HASH",
		}
	case slices.ContainsFunc(key.nodes, isVerified):
		return nil
	}
	return &protocol.Fence{
		Missing: fmt.Sprintf("a node of the pinned chain (%.512s)", key.trustError),
		Remedy:  "correct the node's genesis file or, if the pinned one was a draft, pin the final one",
		Command: pinCommand + " --genesis FILE",
	}
}

// describeCustodyFence covers the cases in which another cluster or process may hold the key. Otherwise it returns nil.
func (r nativePolicy) describeCustodyFence(key *keyState, group *safety.Group) *protocol.Fence {
	_, isHalted := key.getReport()
	listed := group.GetClaim().GetMember(r.config.Index).Identity
	missingClaim := "a custody claim that lists this machine, data directory and listen address"
	isDisplaced := !listed.IsZero() && !r.process.HasIdentity(listed) && group.GetClaim().ClusterID == r.config.ClusterID
	if isDisplaced {
		missingClaim += fmt.Sprintf(" (in claim %d this replica is displaced by another machine)", group.GetSequence())
	}
	switch phase := key.GetHandoverPhase(group); {
	case key.GetLatestGroup().IsMember() && !isHalted:
		return &protocol.Fence{
			Missing: fmt.Sprintf("height %d, at which the committed claim takes effect", key.GetClaims().EffectiveHeight),
			Remedy:  "the next two blocks",
		}
	case (phase == protocol.HandoverReceived || phase == protocol.HandoverStored) && !key.IsTakingOver(group):
		return &protocol.Fence{
			Missing: "proof that the source of the migration cannot sign again",
			Remedy: "more than two thirds of the power must store the pending claim; keep the source running until then " +
				"or, if it is lost, `signer recover` it to this cluster",
		}
	case key.IsForeign(group) && !key.IsTakingOver(group):
		return &protocol.Fence{
			Missing: fmt.Sprintf("custody: claim %d names cluster %v", group.GetSequence(), group.GetClaim().ClusterID),
			Remedy: fmt.Sprintf("migrate the key to this cluster or, if the other cluster has lost its majority, "+
				"take it over with `signer recover %v`", key.PublicKey.Address()),
		}
	case key.HasOutdatedRegistry(group):
		return &protocol.Fence{
			Missing: fmt.Sprintf("the current registry: claim %d shows that the cluster has grown", group.GetSequence()),
			Remedy: "run `signer status` with the current admin home or the other key holder's home, which sends it; " +
				"if both are lost, `signer recover` the key to a new cluster",
		}
	case key.HasDisjointMajority(group) && isHalted:
		return &protocol.Fence{
			Missing: "a custody claim that lists three replicas, which a halted chain cannot commit",
			Remedy:  "until then only the first two replicas can sign",
		}
	case key.IsVetoedTarget(group) && !key.IsForeign(group):
		return r.newConfirmationFence(group.GetClaim().ClusterID, "",
			"proof that the key has no other signer: the migration's source, or a copy of this cluster, has vetoed it",
			"stop every copy of this cluster, and then wait until the migration's claim is in force")
	case key.IsVetoed():
		return r.askForConfirmation(key, group,
			"proof that this replica is no clone: another process in its place, or with its node's key, has vetoed it",
			"stop this clone")
	case group.IsDisplaced():
		return &protocol.Fence{
			Missing: "custody: this replica is displaced by a later process of the same replica, which is running",
			Remedy:  "stop one of the two",
		}
	case !isHalted && isDisplaced:
		return &protocol.Fence{
			Missing: missingClaim,
			Remedy:  "if a copy of this replica runs there, stop one of the two; a claim then takes a few blocks",
		}
	case !isHalted:
		return nil
	case !key.MayUseHaltProof(group):
		return r.askForConfirmation(key, group,
			missingClaim+", which a halted chain cannot commit", "start the replica at its previous location")
	case key.isBlockedByPendingClaim() && group.GetClaim().IsBound():
		return &protocol.Fence{
			Missing: "custody: validators have stored the claim of a migration during this halt",
			Remedy:  "sign with the migration's target; if that is fenced too, repeat the migration",
		}
	case key.isBlockedByPendingClaim() && !key.IsPredecessorDead(group) || key.HasRivalFirstClaim(group):
		return r.askForConfirmation(key, group,
			"custody: validators have stored a first claim of this key that lists other machines", "sign with those machines")
	}
	return nil
}

func (r *Replica) describeSuspension(key *keyState, group *safety.Group) *protocol.Fence {
	handover := key.GetMigration().Handover
	missing := fmt.Sprintf("proof that no quorum has answered the migration's source above height %d",
		handover.GetLastCoveredHeight())
	remedy := "wait until the migration's claim is in force"
	if _, isHalted := key.getReport(); !isHalted {
		return &protocol.Fence{Missing: missing, Remedy: remedy}
	}
	if handover.IsRenewableAt(key.chain.GetProvenHeight()) {
		remedy = "wait until more than two thirds of the power have stored the claim again"
	}
	return r.newConfirmationFence(group.GetClaim().ClusterID, "", missing, remedy)
}

// askForConfirmation returns a fence that alternative ends, or else a statement about the group's former machines.
func (r nativePolicy) askForConfirmation(
	key *keyState, group *safety.Group, missing, alternative string,
) *protocol.Fence {
	formerID, formerName := key.GetFormerCluster(group)
	return r.newConfirmationFence(formerID, formerName, missing, alternative)
}

// describeTargetFence returns nil unless a recovery during a halt needs a statement about a migration's target.
func (r *Replica) describeTargetFence(key *keyState, group *safety.Group) *protocol.Fence {
	targetID, targetName := key.GetUnconfirmedTarget(group)
	if _, isHalted := key.getReport(); targetID.IsZero() || !isHalted || !group.GetClaim().IsBound() {
		return nil
	}
	latest := key.GetLatestGroup()
	hasCommitted := key.IsForeign(latest) && !key.MayUseHaltProof(latest)
	if !key.IsRetired(group) && !hasCommitted && (group.IsMember() || !key.isBlockedByPendingClaim()) {
		return nil
	}
	return r.newConfirmationFence(targetID, targetName,
		"custody: the key has begun to migrate during this halt", "sign with the migration's target")
}

func (r *Replica) newConfirmationFence(formerID chain.Hash, formerName, missing, alternative string) *protocol.Fence {
	// An earlier replacement signs in the same place, and nothing on a halted chain names it.
	const replacements = ", or of a cluster to which that was recovered earlier,"
	machines := "no replica of cluster " + cmp.Or(formerName, formerID.String()) + replacements
	switch formerID {
	case r.config.ClusterID:
		machines = "no other copy of this cluster's replicas"
	case protocol.UnknownTargetID:
		machines = "no replica of that target" + replacements
	}
	return &protocol.Fence{
		Missing: missing, Remedy: fmt.Sprintf("%s or, if %s can ever run again, confirm that", alternative, machines),
		Command: "signer confirm-moved --cluster " + protocol.AbbreviateClusterID(formerID), FormerClusterID: formerID,
	}
}

func (r nativePolicy) describeProofFence(key *keyState, group *safety.Group) *protocol.Fence {
	fence := &protocol.Fence{
		Missing: "a custody claim", Remedy: "about three blocks, with a majority of replicas connected to a caught-up node",
	}
	switch report, isHalted := key.getReport(); {
	case report == nil:
		fence.Missing = "a custody claim or a halt proof, which need a node"
		fence.Remedy = "connect a node of this key"
	case group.GetClaim() == nil && !key.isValidator():
		fence.Missing = "a first custody claim, which only a validator can make"
		fence.Remedy = "stake the key"
	case isHalted:
		fence.Missing = fmt.Sprintf("a halt proof at height %d", report.Height)
		fence.Remedy = describeProgress(report)
		// This is no Command, because an empty node of a running chain looks the same.
		firstHeight := int64(1)
		if highest := key.chain.highest; highest != nil && highest.Commit() == nil {
			firstHeight = highest.Number()
		}
		switch missing := key.GetMissingSignature(); {
		case key.getShownHeight() > firstHeight:
		case missing.Height == firstHeight:
			fence.Remedy += fmt.Sprintf("; the logs lack the key's signature at %v in an earlier attempt to launch this "+
				"chain: return to the original logs, or launch with a new chain ID", missing)
		case key.GetState(group) == protocol.StateRestored && !key.IsTakingOver(group):
			fence.Remedy += "; if the chain has blocks, connect the node to its peers; " +
				"only if it has never had one, and the key has not voted in an earlier attempt to launch it, " +
				"run `signer confirm-launch`; after such a vote, launch with a new chain ID"
		}
	}
	if len(r.peers) > 0 {
		fence.Remedy += "; a peer proof needs both other replicas unfenced and reachable"
	}
	return fence
}

func describeProgress(report *protocol.Report) string {
	return fmt.Sprintf("%.512s", cmp.Or(report.Progress, "validators with more than two thirds of the power must answer"))
}

// describeLockWait returns nil unless the key prevotes only nil at its height.
func describeLockWait(key *keyState) *protocol.Fence {
	fenced := key.GetProtectionState().FencedRounds
	report, _ := key.getReport()
	if report == nil || !fenced.LockUnknown || fenced.Height != key.getHeight() {
		return nil
	}
	return &protocol.Fence{
		Missing: fmt.Sprintf("a lock proof at height %d, without which the key prevotes only nil", fenced.Height),
		Remedy:  describeProgress(report),
	}
}

// isValidator returns true before the first proven height.
func (k *keyState) isValidator() bool {
	if k.chain.highest == nil {
		return true
	}
	_, found := k.chain.highest.Validators().IndexOf(k.PublicKey.Address())
	return found
}
