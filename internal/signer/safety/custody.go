package safety

import (
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// GetClaims returns the latest entry of the chain that this process knows.
func (k *KeyState) GetClaims() chain.ClaimEntry { return k.claims }

// HeightProven shows the key its claims at a verified height.
type HeightProven struct{ Height *proof.Height }

func (e HeightProven) apply(k *KeyState) error {
	claims := e.Height.Claims(k.key.PublicKey)
	if claims.Latest == nil && claims != k.claims && e.Height.Number() >= k.claims.EffectiveHeight {
		// The chain has pruned its claim table.
		if k.claims.Latest != nil {
			k.forgetClaims()
		}
		k.claims = claims
		k.effects.IsStatusChanged = true
	}
	k.followClaims(claims)
	if k.provenHeight < max(1, k.latest.firstHeight) {
		k.effects.IsStatusChanged = true // The claim in force may have changed.
	}
	isFirstHeight := k.provenHeight == 0
	k.provenHeight, k.highestHeight = e.Height.Number(), e.Height
	k.extendCoverage()
	if k.IsSuspended(k.getCurrentGroup()) {
		k.effects.IsStatusChanged = true
	}
	k.closeRetiredHeights()
	if k.expireVeto(); k.isVetoed && isFirstHeight {
		k.notify(NoticeVetoed, "the log holds the veto of an earlier process")
	}
	return nil
}

// ClaimsRelayed has claims that another replica has verified. Only a peer or an administrator may relay them.
type ClaimsRelayed struct {
	GenesisHash chain.Hash
	Claims      chain.ClaimEntry
}

func (e ClaimsRelayed) apply(k *KeyState) error {
	if k.chain.IsForeign(e.GenesisHash) {
		return fmt.Errorf("claims belong to genesis hash %v, expected %v", e.GenesisHash, k.chain.genesisHash)
	}
	k.followClaims(e.Claims)
	return nil
}

// followClaims takes a later entry. The sequence only rises, so a dropped group never returns with its first members.
func (k *KeyState) followClaims(claims chain.ClaimEntry) {
	if claims.Latest.GetSequence() <= k.latest.GetSequence() {
		return
	}
	// A claim commits only while its predecessor is in force.
	commitHeight := claims.EffectiveHeight - chain.ClaimDelay
	k.claims = claims
	if claims.Latest.ClusterID != k.process.ClusterID {
		k.foreignHeight = max(k.foreignHeight, claims.EffectiveHeight)
		k.save()
	} else if k.foreignHeight == unknownForeignHeight && k.process.IsListedIn(claims.Latest.Members) {
		k.foreignHeight = max(claims.EffectiveHeight-1, k.GetHighWaterMark().Height)
		k.save()
	}
	// After a handover or the loss of its target, the statements were already about the machines of its claim.
	if !k.migration.Handover.IsActive() && !k.isTargetDead(k.latest) || !k.migration.Claim.HasSameContent(claims.Latest) {
		k.statements = statements{}
	}
	k.previous = k.latest
	k.latest = k.newGroup(claims.Latest, claims.EffectiveHeight)
	if k.previous.claim != claims.Previous && !k.previous.claim.HasSameContent(claims.Previous) {
		k.previous = k.newGroup(claims.Previous, commitHeight)
		k.enterIfListed(k.previous)
	}
	k.enterIfListed(k.latest)
	// The log then covers the heights of both claims, even if the latest omits this replica's process.
	if k.provenance != protocol.ProvenanceComplete && k.coversClaim(claims.Previous) {
		k.provenance = protocol.ProvenanceComplete
		// A stale node can prove older claims after a restart, and must not get an intact mark from before them.
		k.record.merge(protocol.ProtectionState{HighWaterMark: chain.Position{Height: commitHeight}})
		k.save()
	}
	if claim := k.migration.Claim; claim != nil && claim.Sequence < claims.Latest.Sequence {
		k.migration = protocol.Migration{}
		k.save()
	}
	k.effects.IsStatusChanged = true
	k.effects.MustJoin = true
}

// enterIfListed unfences a new group whose claim lists this process: no other process, clone or backup can have signed
// the claim's heights.
func (k *KeyState) enterIfListed(group *Group) {
	if claim := group.claim; claim != nil && group.membership == MembershipNone &&
		claim.ClusterID == k.process.ClusterID &&
		k.process.IsListedIn(claim.Members) {
		k.enterGroup(group, MembershipContinuous, listIncarnations(claim.Members), fmt.Sprintf("claim %d", claim.Sequence))
	}
}

// getListingClaim returns the claim that lists the group's machines: its own, or after a handover the next.
func (k *KeyState) getListingClaim(group *Group) *chain.Claim {
	if k.GetHandoverPhase(group) == protocol.HandoverActive {
		return k.migration.Claim
	}
	return group.claim
}

// IsForeign reports whether another cluster holds the key under the group's claim.
func (k *KeyState) IsForeign(group *Group) bool {
	claim := k.getListingClaim(group)
	return claim != nil && claim.ClusterID != k.process.ClusterID
}

// getListedMachine returns the identity that may hold the replica index in the group, or zero if none is known.
func (k *KeyState) getListedMachine(group *Group, index int) chain.Hash {
	if claim := k.getListingClaim(group); claim.IsBound() {
		return claim.GetMember(index).Identity
	}
	return k.machines[index]
}

// isListed reports whether this machine may sign under the group's claim. Until a claim lists machines any may try,
// and the attesters choose one.
func (k *KeyState) isListed(group *Group) bool {
	return !k.IsRetired(group) && !k.IsForeign(group) && (!group.claim.IsBound() || k.isAddedByGrowth(group) ||
		k.isOwnMachineListed(group))
}

// HasOutdatedRegistry reports whether the group's claim shows that the cluster has more replicas than this one knows.
func (k *KeyState) HasOutdatedRegistry(group *Group) bool {
	return k.countOwnMembers(group) > k.process.Count
}

// HasDisjointMajority reports whether, around a growth, this process could be in a majority that misses another under
// the group's claim. A claim with one member admits only indexes 0 and 1, so that every majority has index 0.
func (k *KeyState) HasDisjointMajority(group *Group) bool {
	return k.HasOutdatedRegistry(group) || k.process.Index > k.countOwnMembers(group)
}

// isAddedByGrowth reports whether this is the second replica under a claim of one. It signs only together with the
// first, so neither its machine nor its record matters.
func (k *KeyState) isAddedByGrowth(group *Group) bool {
	return k.process.Index == k.countOwnMembers(group)
}

// countOwnMembers returns the size of this cluster by the group's claim, or by the registry if that claim lists none
// of its machines.
func (k *KeyState) countOwnMembers(group *Group) int {
	if claim := k.getListingClaim(group); claim.IsBound() && !k.IsForeign(group) {
		return len(claim.Members)
	}
	return k.process.Count
}

// isOmitted reports whether the group's claim lists no machine at this index, because this replica was unreachable
// when the cluster first claimed the key. It cannot sign under that claim, so its record lacks none of its votes.
func (k *KeyState) isOmitted(group *Group) bool {
	claim := k.getListingClaim(group)
	return claim.IsBound() && !k.IsForeign(group) && !k.IsRetired(group) && len(claim.Members) == k.process.Count &&
		claim.Members[k.process.Index].Identity.IsZero()
}

// isCustodian reports whether this replica keeps the key's record under the group's claim. Any other, such as a target
// that has only imported the key, a retired source or a clone, knows neither how far the key has signed nor what it has
// stored as an attester.
func (k *KeyState) isCustodian(group *Group) bool {
	return group.IsMember() || k.MayUseHaltProof(group) || k.isOmitted(group)
}

// ClaimProposed is a claim for this cluster that a node has composed. Without an error the replica may sign it.
type ClaimProposed struct {
	Claim *chain.Claim
	// OperatorID is the one that the claim must have.
	OperatorID chain.Hash
	// Peers has, by index, the processes that this replica has heard itself.
	Peers [protocol.MaxReplicas][]chain.ClaimMember
	// IsSigning marks the peers that this replica can sign with now, under the latest claim.
	IsSigning [protocol.MaxReplicas]bool
}

func (e ClaimProposed) apply(k *KeyState) error {
	claim, predecessor := e.Claim, k.claims.Latest
	if err := k.checkNextClaim(claim, k.claims.GetNextSequence()); err != nil {
		return err
	}
	switch {
	case claim.ClusterID != k.process.ClusterID || !k.process.IsListedIn(claim.Members):
		return errors.New("claim does not list this process")
	case claim.OperatorID != e.OperatorID:
		return fmt.Errorf("claim has operator ID %v, expected %v", claim.OperatorID, e.OperatorID)
	case k.HasOutdatedRegistry(k.latest):
		return fmt.Errorf("claim has %d members, but this cluster has grown", len(claim.Members))
	case k.IsTakingOver(k.latest):
	case predecessor != nil && predecessor.ClusterID != claim.ClusterID:
		return fmt.Errorf("key belongs to cluster %v", predecessor.ClusterID)
	case k.migration.Signed && k.migration.Claim.Sequence == claim.Sequence:
		return errors.New("key is migrating to another cluster")
	}
	return e.checkMembers(k)
}

// checkMembers keeps a node from listing replica keys of its own, with which it could sign claims and retirements.
func (e ClaimProposed) checkMembers(k *KeyState) error {
	runningCount := 0
	for index, member := range e.Claim.Members {
		known := append(slices.Clone(e.Peers[index]), k.claims.Latest.GetMember(index))
		if !k.claims.Latest.IsBound() {
			known = append(known, chain.ClaimMember{ReplicaKey: known[len(known)-1].ReplicaKey, Identity: k.machines[index]})
		}
		isSameReplica := func(other chain.ClaimMember) bool { return protocol.IsSameReplica(member, other) }
		if index != k.process.Index && !slices.ContainsFunc(known, isSameReplica) {
			return fmt.Errorf("claim lists a replica %d that neither its predecessor lists nor this replica has heard", index)
		}
		if e.IsSigning[index] && member.Identity != k.machines[index] {
			return fmt.Errorf("claim replaces replica %d, which is still signing", index)
		}
		if member.Incarnation != (chain.Incarnation{}) {
			runningCount++
		}
	}
	if !protocol.IsMajority(runningCount, k.process.Count) {
		return fmt.Errorf("claim lists %d running replicas of %d, expected a majority", runningCount, k.process.Count)
	}
	return nil
}

// MayUseConsensusKey reports whether the consensus key may sign a proposed claim that cosignerCount of its other
// members have signed. That signature suffices alone, so it needs a majority, which intersects any that has given up
// the key.
func (k *KeyState) MayUseConsensusKey(cosignerCount int) bool {
	return protocol.IsMajority(cosignerCount+1, k.process.Count)
}

func (k *KeyState) checkNextClaim(claim *chain.Claim, expectedSequence uint64) error {
	switch {
	case k.chain.genesisHash.IsZero():
		return errors.New("the key's chain has no trust root")
	case claim.Sequence != expectedSequence:
		return fmt.Errorf("claim has sequence %d, expected %d", claim.Sequence, expectedSequence)
	}
	return k.checkClaimOfKey(claim)
}

func (k *KeyState) checkClaimOfKey(claim *chain.Claim) error {
	if claim.Validator != k.key.PublicKey {
		return fmt.Errorf("claim is for key %v, expected %v", claim.Validator, k.key.PublicKey)
	}
	return claim.Validate()
}

// SignAsReplica returns claim with only the signature of this replica's key.
func (k *KeyState) SignAsReplica(claim *chain.Claim) *chain.Claim {
	signed := *claim
	signed.Signatures = []chain.ClaimSignature{k.signAsReplica(claim.SignBytes(k.key.ChainID, k.chain.genesisHash))}
	return &signed
}

func (k *KeyState) signAsReplica(signBytes []byte) chain.ClaimSignature {
	return chain.ClaimSignature{Signer: k.process.Member.ReplicaKey, Signature: k.process.SignAsReplica(signBytes)}
}
