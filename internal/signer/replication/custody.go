package replication

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// observeClaims follows the chain's claim entry for the key. The sequence only rises, so a group that
// has been dropped never returns with its first table.
func (replica *Replica) observeClaims(key *keyState, claims chain.ClaimEntry) error {
	if claims.Latest.GetSequence() <= key.latest.getSequence() {
		return nil
	}
	if key.Stock {
		return errors.New("a stock key has no claims")
	}
	for _, claim := range []*chain.Claim{claims.Previous, claims.Latest} {
		if claim == nil {
			continue
		}
		if err := checkClaimOfKey(key, claim); err != nil {
			return err
		}
	}
	if claims.Previous != nil && claims.Previous.Sequence+1 != claims.Latest.Sequence {
		return fmt.Errorf("claim %d follows claim %d", claims.Latest.Sequence, claims.Previous.Sequence)
	}
	if key.previous = key.latest; key.previous.getSequence() != claims.Previous.GetSequence() {
		key.previous = replica.newGroup(key, claims.Previous)
		// A claim commits only while its predecessor is in force.
		key.previous.firstHeight = claims.EffectiveHeight - chain.ClaimDelay
	}
	key.claims, key.latest = claims, replica.newGroup(key, claims.Latest)
	key.latest.firstHeight = claims.EffectiveHeight
	key.takeOver = key.takeOver && !key.latest.isMember
	// The log then covers the heights of both claims, even if the latest omits this replica's process.
	if (key.imported || key.restored) && replica.coversClaim(key, claims.Previous) {
		key.imported, key.restored = false, false
		// A stale node can report older claims after a restart, and must not get an intact mark from before them.
		key.Merge(protocol.History{Mark: chain.Position{Height: claims.EffectiveHeight - chain.ClaimDelay}})
		replica.saveKey(key)
	}
	if claim := key.migration.Claim; claim != nil && claim.Sequence < claims.Latest.Sequence {
		key.migration = protocol.Migration{}
		replica.saveKey(key)
	}
	replica.announceStatus(key)
	replica.sendJoins(key)
	return nil
}

func checkClaimOfKey(key *keyState, claim *chain.Claim) error {
	if claim.Validator != key.PublicKey {
		return fmt.Errorf("claim is for key %v, expected %v", claim.Validator, key.PublicKey)
	}
	return claim.Validate()
}

// checkSuccessor checks that claim could follow predecessor.
func checkSuccessor(key *keyState, predecessor, claim *chain.Claim) error {
	switch expected := predecessor.GetSequence() + 1; {
	case key.Stock || key.genesisHash.IsZero():
		return errors.New("no node of a Haltsafe chain has used this key here")
	case claim.Sequence != expected:
		return fmt.Errorf("claim has sequence %d, expected %d", claim.Sequence, expected)
	}
	return checkClaimOfKey(key, claim)
}

// signOwnClaim signs a claim, composed by a node, that lists this process.
func (replica *Replica) signOwnClaim(key *keyState, claim *chain.Claim) (*chain.Claim, error) {
	predecessor := key.claims.Latest
	if err := checkSuccessor(key, predecessor, claim); err != nil {
		return nil, err
	}
	switch {
	case claim.ClusterID != replica.config.ClusterID || !replica.isListedProcess(claim.Members):
		return nil, errors.New("claim does not list this process")
	case key.takeOver:
	case predecessor != nil && predecessor.ClusterID != claim.ClusterID:
		return nil, fmt.Errorf("key belongs to cluster %v", predecessor.ClusterID)
	case key.isRetired(key.latest) || key.migration.Signed && key.migration.Claim.Sequence == claim.Sequence:
		return nil, errors.New("key is migrating to another cluster")
	}
	for _, peer := range replica.peers {
		identity := claim.Members[peer.index].Identity
		if replica.canSignWith(key.latest, peer) && !replica.isListedMachine(key, key.latest, peer.index, identity) {
			return nil, fmt.Errorf("claim replaces replica %d, which is still signing", peer.index)
		}
	}
	if key.ownClaimSequence < claim.Sequence {
		key.ownClaimSequence = claim.Sequence
		replica.saveKey(key)
	}
	return replica.signClaim(key, claim, predecessor == nil || key.takeOver), nil
}

func (replica *Replica) canSignWith(group *group, peer *peer) bool {
	return group.confirmed[peer.index] && peer.isAlive(group.table[peer.index].Random, replica.now)
}

// signClaim returns claim with only this replica's signatures.
func (replica *Replica) signClaim(key *keyState, claim *chain.Claim, withConsensusKey bool) *chain.Claim {
	signed, signBytes := *claim, claim.SignBytes(key.ChainID, key.genesisHash)
	signed.Signatures = []chain.ClaimSignature{{Signer: replica.config.ReplicaKey, Signature: replica.config.SignAsReplica(signBytes)}}
	if withConsensusKey && key.signer != nil {
		signed.Signatures = append(signed.Signatures, chain.ClaimSignature{Signer: key.PublicKey, Signature: key.signer(signBytes)})
	}
	return &signed
}

// isEligible reports whether a halt proof can unfence the group. Until a claim lists machines, nothing on
// the chain tells a replica from its clone, so the log must show that the key was generated on this machine.
func (replica *Replica) isEligible(key *keyState, group *group) bool {
	return replica.isListed(key, group) && (group.claim.IsBound() || replica.isOrigin(key) || key.takeOver)
}

func (replica *Replica) isOrigin(key *keyState) bool {
	return !key.imported && key.machines[replica.config.Index] == replica.config.Identity
}

// isOmitted reports whether the group's claim lists no machine at this index, because this replica was unreachable
// when the cluster first claimed the key. It cannot sign under that claim, so its record lacks none of its votes.
func (replica *Replica) isOmitted(key *keyState, group *group) bool {
	claim := key.getListingClaim(group)
	return claim.IsBound() && claim.ClusterID == replica.config.ClusterID && claim.GetMember(replica.config.Index).Identity.IsZero() && replica.isOrigin(key)
}

// isOmittedCustodian is isOmitted for a cluster that has not retired the key under the group's claim.
func (replica *Replica) isOmittedCustodian(key *keyState, group *group) bool {
	return replica.isOmitted(key, group) && !key.isRetired(group)
}

// bindMachine notes this machine in the log, unless that may be a copy.
func (replica *Replica) bindMachine(key *keyState) {
	if own := &key.machines[replica.config.Index]; !key.Stock && own.IsZero() && (!key.restored || key.latest.isMember) {
		*own = replica.config.Identity
		replica.saveKey(key)
	}
}

// applyHaltProof burns the rounds that an earlier process at this index may have signed, and unfences the key.
func (replica *Replica) applyHaltProof(key *keyState, proof *protocol.HaltProof) error {
	if key.Stock || proof.Nonce != key.nonce {
		return nil
	}
	// The burn covers proof.Round+1, which must not overflow.
	if proof.Height < 1 || proof.Round < 0 || proof.Round == math.MaxInt32 || key.chain.isFarFuture(proof.Height, proof.Round) {
		return fmt.Errorf("halt proof at height %d, round %d is out of range or lacks a progress proof", proof.Height, proof.Round)
	}
	for _, sequence := range proof.Sequences {
		if group := key.findGroup(sequence); group != nil && !group.isMember && replica.isEligible(key, group) {
			key.ApplyHaltProof(proof.Height, proof.Round)
			replica.enterGroup(key, group, false, fmt.Sprintf("halt proof at height %d, round %d", proof.Height, proof.Round))
			replica.sendJoins(key)
		}
	}
	return nil
}

// coversClaim reports whether claim lists a process that ran on this log since its import or restore. No
// earlier process can have signed under that claim.
func (replica *Replica) coversClaim(key *keyState, claim *chain.Claim) bool {
	return claim != nil && slices.Contains(key.logProcesses, claim.GetMember(replica.config.Index).Incarnation.Random)
}

// getState returns how far the record covers the heights of the group's claim.
func (replica *Replica) getState(key *keyState, group *group) protocol.KeyState {
	if state := replica.getLogState(key, group); state != protocol.StateIntact || !key.isMissingSignature() {
		return state
	}
	return protocol.StateRestored
}

// getLogState is getState without regard to a missing signature, which another record may supply.
func (replica *Replica) getLogState(key *keyState, group *group) protocol.KeyState {
	isCustodian := replica.isListed(key, group) || replica.isOmittedCustodian(key, group)
	switch {
	case group.isMember && group.isContinuous:
		return protocol.StateContinuous
	case (key.restored || key.imported) && !replica.coversClaim(key, group.claim) || !isCustodian:
		return protocol.StateRestored
	}
	return protocol.StateIntact
}

// signAttestation signs the result of a node's majority read.
func signAttestation(key *keyState, attestation protocol.Attestation) (*protocol.Attestation, error) {
	if key.Stock || key.signer == nil {
		return nil, errors.New("this replica cannot attest for the key")
	}
	attestation.Signature = key.signer(attestation.SignBytes(key.ChainID, key.genesisHash))
	return &attestation, nil
}
