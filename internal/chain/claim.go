package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

// MaxClaimMembers is the size of the largest signer cluster.
const MaxClaimMembers = 3

// Incarnation numbers one run of a replica.
type Incarnation struct {
	Counter uint64 `json:"counter"`
	Random  uint64 `json:"random,string"`
}

// Compare orders incarnations by counter and then by random part.
func (incarnation Incarnation) Compare(other Incarnation) int {
	return cmp.Or(cmp.Compare(incarnation.Counter, other.Counter), cmp.Compare(incarnation.Random, other.Random))
}

// ClaimMember is one replica of the cluster that a claim names.
type ClaimMember struct {
	ReplicaKey PublicKey `json:"replica_key"`
	// Identity hashes the replica's machine, data directory and listen address.
	Identity    Hash        `json:"identity"`
	Incarnation Incarnation `json:"incarnation"`
}

// ClaimSignature is a signature of Claim.SignBytes by a replica key or by the consensus key.
type ClaimSignature struct {
	Signer    PublicKey `json:"signer"`
	Signature Signature `json:"signature"`
}

// Claim names the replica incarnations that may sign for a validator. It is immutable once signed.
type Claim struct {
	Validator PublicKey `json:"validator"`
	// Sequence is one more than that of the predecessor, and 1 in a validator's first claim.
	Sequence   uint64           `json:"sequence"`
	ClusterID  Hash             `json:"cluster_id"`
	Members    []ClaimMember    `json:"members"`
	Signatures []ClaimSignature `json:"signatures,omitempty"`
}

// Validate checks the structure of the claim.
func (claim *Claim) Validate() error {
	if claim.Sequence == 0 || len(claim.Members) == 0 || len(claim.Members) > MaxClaimMembers || len(claim.Signatures) > MaxClaimMembers+1 {
		return fmt.Errorf("claim has sequence %d, %d members and %d signatures, expected at least 1, 1 to %d and at most %d",
			claim.Sequence, len(claim.Members), len(claim.Signatures), MaxClaimMembers, MaxClaimMembers+1)
	}
	return nil
}

// SignBytes covers every field but the signatures.
func (claim *Claim) SignBytes(chainID string, genesisHash Hash) []byte {
	return slices.Concat(NewSigningDomain("claim/1", chainID), genesisHash[:], MustMarshal(claim.withoutSignatures().ToProto()))
}

func (claim *Claim) withoutSignatures() *Claim {
	unsigned := *claim
	unsigned.Signatures = nil
	return &unsigned
}

// ToProto converts the claim to its wire form. A nil claim gives nil.
func (claim *Claim) ToProto() *chainpb.Claim {
	if claim == nil {
		return nil
	}
	wire := &chainpb.Claim{Validator: claim.Validator[:], Sequence: claim.Sequence, ClusterId: claim.ClusterID[:]}
	for _, member := range claim.Members {
		wire.Members = append(wire.Members, &chainpb.ClaimMember{
			ReplicaKey: member.ReplicaKey[:], Identity: member.Identity[:],
			IncarnationCounter: member.Incarnation.Counter, IncarnationRandom: member.Incarnation.Random,
		})
	}
	for _, signature := range claim.Signatures {
		wire.Signatures = append(wire.Signatures, &chainpb.ClaimSignature{Signer: signature.Signer[:], Signature: signature.Signature[:]})
	}
	return wire
}

// ClaimFromProto checks the structure of a wire claim and copies it.
func ClaimFromProto(wire *chainpb.Claim) (*Claim, error) {
	claim := &Claim{Sequence: wire.GetSequence()}
	errs := []error{
		CopyExact("claim validator", claim.Validator[:], wire.GetValidator()),
		CopyExact("claim cluster ID", claim.ClusterID[:], wire.GetClusterId()),
	}
	for _, entry := range wire.GetMembers() {
		member := ClaimMember{Incarnation: Incarnation{entry.GetIncarnationCounter(), entry.GetIncarnationRandom()}}
		errs = append(errs, CopyExact("replica key", member.ReplicaKey[:], entry.GetReplicaKey()), CopyExact("replica identity", member.Identity[:], entry.GetIdentity()))
		claim.Members = append(claim.Members, member)
	}
	for _, entry := range wire.GetSignatures() {
		var signature ClaimSignature
		errs = append(errs, CopyExact("claim signer", signature.Signer[:], entry.GetSigner()), CopyExact("claim signature", signature.Signature[:], entry.GetSignature()))
		claim.Signatures = append(claim.Signatures, signature)
	}
	if err := claim.Validate(); err != nil {
		return nil, err
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return claim, nil
}
