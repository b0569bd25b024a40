package safety

import (
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// IsVetoed reports whether another process has vetoed this one, or an earlier one on its log.
func (k *KeyState) IsVetoed() bool { return k.isVetoed }

// MayUseHaltProof reports whether a halt proof can unfence the group. It fences the rounds that the previous process at
// this index may have signed so far, so it is sound only if that one signs no more: on the machine that the claim
// lists, where one process runs at a time, or by the operator's statement.
func (k *KeyState) MayUseHaltProof(group *Group) bool {
	if k.HasDisjointMajority(group) || k.isVetoed {
		return false
	}
	if k.IsPredecessorDead(group) {
		return !k.IsRetired(group)
	}
	return k.isListed(group)
}

// GetRequester returns what a halt proof for this process must cover. It bears the identity of the machine that it
// replaces, so that a process which still runs there can veto it.
func (k *KeyState) GetRequester() proof.Requester {
	requester := proof.Requester{
		Validator: k.key.PublicKey, ClusterID: k.process.ClusterID, Index: k.process.Index, Count: k.process.Count,
		Identity: k.process.Member.Identity, Nonce: k.nonce,
	}
	group := k.getCurrentGroup()
	requester.IsTargetDead = k.isTargetDead(group)
	listed := k.getListedMachine(group, k.process.Index)
	if k.process.HasIdentity(listed) || (k.IsPredecessorDead(group) || group.IsMember()) && k.hasMoved(group) {
		requester.Identity = listed
	}
	if k.GetHandoverPhase(group) != protocol.HandoverNone {
		requester.Handover = k.migration.Claim
	}
	return requester
}

func (k *KeyState) getCurrentGroup() *Group { return k.GetGroupAt(k.provenHeight) }

// HaltProven is a halt proof that was verified for Requester. It fences the rounds in which an earlier process may have
// signed, and unfences the key. That process may also have locked.
type HaltProven struct {
	Requester proof.Requester
	Halt      *proof.Halt
}

func (e HaltProven) apply(k *KeyState) error {
	if k.isListedProcessRunning() {
		k.obeyVeto()
	}
	if e.Requester != k.GetRequester() {
		return nil
	}
	halt := e.Halt.Get()
	for _, sequence := range halt.Sequences {
		group := k.findGroup(sequence)
		if group == nil || group.IsMember() || !k.MayUseHaltProof(group) {
			continue
		}
		if !group.claim.IsBound() && !halt.HasFirstClaim && !k.IsPredecessorDead(group) {
			return errors.New("attesters have not stored a first claim that lists this machine")
		}
		fenced := protocol.FencedRounds{Height: halt.Height, Round: halt.Round + 1, LockUnknown: true}
		k.record.merge(protocol.ProtectionState{FencedRounds: fenced})
		reason := fmt.Sprintf("halt proof at height %d, round %d", halt.Height, halt.Round)
		k.enterGroup(group, MembershipResumed, k.getRegistered(group), reason)
	}
	return nil
}

// LockProven adopts the proven lock, and allows non-nil prevotes again. The proof must cover every round in which an
// earlier process can have locked: those before the last fenced one, which had no polka when the halt was attested.
type LockProven struct{ Lock *proof.Lock }

func (e LockProven) apply(k *KeyState) error {
	proven, fenced := e.Lock.Get(), &k.record.state.FencedRounds
	if fenced.LockUnknown && fenced.Height == proven.Height && proven.Round >= fenced.Round-1 {
		k.record.merge(protocol.ProtectionState{Lock: proven.Lock})
		fenced.LockUnknown = false
		k.save()
	}
	return nil
}

// ListVetoes answers the requests in challenge that assume this process to be dead. Of two fenced processes with one
// identity, the one with the higher nonce vetoes the other. The loser still enters any claim that lists it, so it
// vetoes a halt proof under the claims that it has not seen yet.
func (k *KeyState) ListVetoes(challenge *proof.Challenge) (vetoes []protocol.Veto) {
	groups := k.listActiveGroups()
	// A retired replica has given its index to the target, so it vetoes like a member.
	isMember := slices.ContainsFunc(groups, (*Group).IsMember) || k.IsRetired(k.latest)
	isRival := slices.ContainsFunc(groups, k.MayUseHaltProof)
	identities := []chain.Hash{k.process.Member.Identity, k.GetRequester().Identity}
	for _, nonce := range challenge.ListNonces(k.key.PublicKey.Address(), identities...) {
		if nonce == k.nonce {
			continue
		}
		veto := protocol.Veto{Nonce: nonce, Process: k.process.Member.Incarnation.Random}
		if !isMember && (!isRival || nonce > k.nonce) {
			veto.MinSequence = k.latest.GetSequence() + 1
		}
		veto.Signature = k.process.SignAsReplica(veto.SignBytes(k.key))
		vetoes = append(vetoes, veto)
	}
	return vetoes
}

// VetoReceived is a veto that a node has relayed. If it comes after the halt proof, it fences the key again.
type VetoReceived struct{ protocol.Veto }

func (e VetoReceived) apply(k *KeyState) error {
	if e.Nonce != k.nonce {
		return nil
	}
	if k.key.PublicKey.Verify(e.SignBytes(k.key), e.Signature) {
		if k.mustObeyReplacement(e.Veto) {
			k.obeyVeto()
		}
		return nil
	}
	listed := k.getListingClaim(k.getCurrentGroup()).GetMember(k.process.Index)
	isSigner := func(member chain.ClaimMember) bool {
		return proof.IsSignedByReplica(member.ReplicaKey, e.SignBytes(k.key), e.Signature)
	}
	if !slices.ContainsFunc([]chain.ClaimMember{k.process.Member, listed}, isSigner) {
		// Another replacement of the same machine vetoes with its own replica key too.
		if k.statements.takeOver != nil {
			return nil
		}
		return fmt.Errorf("veto of nonce %d is not signed by the key of replica %d", e.Nonce, k.process.Index)
	}
	// This process may learn the claim that the veto concerns only together with its halt proof.
	k.vetoes[e.Process] = e.MinSequence
	if e.MinSequence == 0 || k.isListedProcessRunning() {
		k.obeyVeto()
	}
	return nil
}

// isListedProcessRunning reports whether a claim lists the author of a veto, who had not seen that claim.
func (k *KeyState) isListedProcessRunning() bool {
	return slices.ContainsFunc([]*Group{k.getCurrentGroup(), k.latest}, func(group *Group) bool {
		claim := k.getListingClaim(group)
		minSequence, hasVetoed := k.vetoes[claim.GetMember(k.process.Index).Incarnation.Random]
		return hasVetoed && claim.GetSequence() >= minSequence
	})
}

func (k *KeyState) obeyVeto() {
	const reason = "another process is running in this replica's place"
	k.isVetoed, k.mayBeVetoedBySource = true, false
	k.statements.deadClusterID, k.statements.deadTargetSequence, k.statements.isSourceDead = chain.Hash{}, 0, false
	k.renewNonce()
	k.save()
	k.notify(NoticeVetoed, reason)
	for _, group := range k.ListGroups() {
		if k.isProvisional(group) {
			k.leaveGroup(group, reason)
		}
	}
}

// expireVeto ends a veto once the claim in force proves this process's custody, or shows that the key has left the
// cluster. It would otherwise block a restart in a later halt, or the key's return.
func (k *KeyState) expireVeto() {
	current := k.getCurrentGroup()
	hasLeft := k.IsForeign(current) && k.IsForeign(k.latest) && k.statements.takeOver == nil &&
		k.provenHeight >= k.GetHighWaterMark().Height
	if k.isVetoed && (hasLeft || current.IsMember() && !k.isProvisional(current)) {
		k.isVetoed = false
		k.save()
	}
}
