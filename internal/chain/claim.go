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
func (i Incarnation) Compare(other Incarnation) int {
	return cmp.Or(cmp.Compare(i.Counter, other.Counter), cmp.Compare(i.Random, other.Random))
}

// ClaimMember is one replica of the cluster that a claim names. A replica that took no part in the
// claim has no incarnation, and one that no claim has ever listed has no key or identity either.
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
	// Sequence is the result of ClaimEntry.GetNextSequence: one more than that of any predecessor.
	Sequence  uint64 `json:"sequence"`
	ClusterID Hash   `json:"cluster_id"`
	// OperatorID is shared by all clusters of one operator. Zero stands for ClusterID.
	OperatorID Hash             `json:"operator_id,omitzero"`
	Members    []ClaimMember    `json:"members"`
	Signatures []ClaimSignature `json:"signatures,omitempty"`
}

// Validate checks the structure of the claim.
func (c *Claim) Validate() error {
	return checkClaimCounts(c.Sequence, len(c.Members), len(c.Signatures))
}

func checkClaimCounts(sequence uint64, memberCount, signatureCount int) error {
	if sequence == 0 || memberCount == 0 || memberCount > MaxClaimMembers || signatureCount > MaxClaimMembers+1 {
		return fmt.Errorf("claim has sequence %d, %d members and %d signatures, expected at least 1, 1 to %d and at most %d",
			sequence, memberCount, signatureCount, MaxClaimMembers, MaxClaimMembers+1)
	}
	return nil
}

// GetSequence returns the sequence number, which is zero for a nil claim.
func (c *Claim) GetSequence() uint64 {
	if c == nil {
		return 0
	}
	return c.Sequence
}

// GetOperatorID returns the ID of the operator whose cluster the claim names.
func (c *Claim) GetOperatorID() Hash { return cmp.Or(c.OperatorID, c.ClusterID) }

// ChooseOperatorID returns the OperatorID of a claim for clusterID that succeeds predecessor, which may be nil.
// Unless the cluster has a configured operator ID, the key stays with its operator.
func ChooseOperatorID(rules RulesVersion, predecessor *Claim, clusterID, configured Hash) Hash {
	operatorID := configured
	if operatorID.IsZero() && predecessor != nil {
		operatorID = predecessor.GetOperatorID()
	}
	if rules < RulesV2 || operatorID == clusterID {
		return Hash{}
	}
	return operatorID
}

// GetMember returns the member at index, or the zero member if there is none.
func (c *Claim) GetMember(index int) ClaimMember {
	if c == nil || index < 0 || index >= len(c.Members) {
		return ClaimMember{}
	}
	return c.Members[index]
}

// IsBound reports whether the claim names any machine. A nil claim does not, and one in the genesis file need not.
func (c *Claim) IsBound() bool {
	return c != nil && slices.ContainsFunc(c.Members, func(member ClaimMember) bool { return !member.Identity.IsZero() })
}

// HasSameContent reports whether the claims differ at most in their signatures. Nil equals no claim.
func (c *Claim) HasSameContent(other *Claim) bool {
	return c != nil && other != nil && c.Validator == other.Validator && c.Sequence == other.Sequence &&
		c.ClusterID == other.ClusterID && c.OperatorID == other.OperatorID &&
		slices.Equal(c.Members, other.Members)
}

// IsAuthority reports whether a signature by key counts for the successor of predecessor.
func (c *Claim) IsAuthority(key PublicKey, predecessor *Claim) bool {
	// The zero key has small order, so under ZIP-215 anyone can sign for it.
	return key == c.Validator || key != PublicKey{} && predecessor != nil &&
		slices.ContainsFunc(predecessor.Members, func(member ClaimMember) bool { return member.ReplicaKey == key })
}

// WithSignatures returns a copy of the claim with those of signatures that count and that it lacks. It adds none to a
// fully signed claim, because every node verifies each one.
func (c *Claim) WithSignatures(signatures []ClaimSignature, predecessor *Claim) *Claim {
	merged := *c
	merged.Signatures = slices.Clone(c.Signatures)
	for _, signature := range signatures {
		isPresent := slices.ContainsFunc(merged.Signatures, func(other ClaimSignature) bool {
			return other.Signer == signature.Signer
		})
		if !isPresent && c.IsAuthority(signature.Signer, predecessor) && !merged.IsFullySigned(predecessor) {
			merged.Signatures = append(merged.Signatures, signature)
		}
	}
	return &merged
}

// IsFullySigned reports whether the claim carries a signature by the consensus key, or by a majority
// of the replica keys in predecessor. It verifies none of them.
func (c *Claim) IsFullySigned(predecessor *Claim) bool {
	signers := map[PublicKey]bool{}
	for _, signature := range c.Signatures {
		if c.IsAuthority(signature.Signer, predecessor) {
			signers[signature.Signer] = true
		}
	}
	return signers[c.Validator] || predecessor != nil && 2*len(signers) > len(predecessor.Members)
}

// VerifySignatures checks that the claim is fully signed, and that every signature is valid and counts.
func (c *Claim) VerifySignatures(chainID string, genesisHash Hash, predecessor *Claim) error {
	batch := claimBatch{chainID: chainID, genesisHash: genesisHash}
	if err := batch.addClaim(c, predecessor); err != nil {
		return err
	}
	return batch.verifySignatures()
}

// claimBatch verifies the signatures of many claims together. checks[index] comes from claims[index].
type claimBatch struct {
	chainID     string
	genesisHash Hash
	checks      []SignatureCheck
	claims      []*Claim
}

// addClaim checks that claim is fully signed and that every signature counts.
func (b *claimBatch) addClaim(claim, predecessor *Claim) error {
	if !claim.IsFullySigned(predecessor) {
		return fmt.Errorf(
			"claim %d of validator %v is signed neither by its consensus key nor by a majority of its registered replica keys",
			claim.Sequence, claim.Validator.Address())
	}
	signBytes := claim.SignBytes(b.chainID, b.genesisHash)
	for _, signature := range claim.Signatures {
		if !claim.IsAuthority(signature.Signer, predecessor) {
			return fmt.Errorf("claim %d of validator %v has an unauthorized signature by %v", claim.Sequence,
				claim.Validator.Address(), signature.Signer)
		}
		b.checks = append(b.checks, SignatureCheck{
			Key: signature.Signer, SignBytes: signBytes, Signature: signature.Signature,
		})
		b.claims = append(b.claims, claim)
	}
	return nil
}

func (b *claimBatch) verifySignatures() error {
	isValid, verdicts := VerifyBatch(b.checks)
	if isValid {
		return nil
	}
	index := slices.Index(verdicts, false)
	claim := b.claims[index]
	return fmt.Errorf("claim %d of validator %v has an invalid signature by %v", claim.Sequence, claim.Validator.Address(),
		b.checks[index].Key)
}

// SignBytes covers every field but the signatures.
func (c *Claim) SignBytes(chainID string, genesisHash Hash) []byte {
	return slices.Concat(NewSigningDomain("claim/1", chainID), genesisHash[:],
		MustMarshal(c.withoutSignatures().ToProto()))
}

func (c *Claim) withoutSignatures() *Claim {
	unsigned := *c
	unsigned.Signatures = nil
	return &unsigned
}

// ToProto converts the claim to its wire form. A nil claim gives nil.
func (c *Claim) ToProto() *chainpb.Claim {
	if c == nil {
		return nil
	}
	wire := &chainpb.Claim{Validator: c.Validator[:], Sequence: c.Sequence, ClusterId: c.ClusterID[:]}
	if !c.OperatorID.IsZero() {
		wire.OperatorId = c.OperatorID[:]
	}
	for _, member := range c.Members {
		wire.Members = append(wire.Members, &chainpb.ClaimMember{
			ReplicaKey: member.ReplicaKey[:], Identity: member.Identity[:],
			IncarnationCounter: member.Incarnation.Counter, IncarnationRandom: member.Incarnation.Random,
		})
	}
	for _, signature := range c.Signatures {
		wire.Signatures = append(wire.Signatures, &chainpb.ClaimSignature{
			Signer: signature.Signer[:], Signature: signature.Signature[:],
		})
	}
	return wire
}

// ClaimFromProto checks the structure of a wire claim and copies it.
func ClaimFromProto(wire *chainpb.Claim) (*Claim, error) {
	if err := checkClaimCounts(wire.GetSequence(), len(wire.GetMembers()), len(wire.GetSignatures())); err != nil {
		return nil, err
	}
	claim := &Claim{Sequence: wire.GetSequence()}
	errs := []error{
		CopyExact("claim validator", claim.Validator[:], wire.GetValidator()),
		CopyExact("claim cluster ID", claim.ClusterID[:], wire.GetClusterId()),
	}
	if len(wire.GetOperatorId()) > 0 {
		errs = append(errs, CopyExact("claim operator ID", claim.OperatorID[:], wire.GetOperatorId()))
	}
	for _, entry := range wire.GetMembers() {
		member := ClaimMember{Incarnation: Incarnation{entry.GetIncarnationCounter(), entry.GetIncarnationRandom()}}
		errs = append(errs, CopyExact("replica key", member.ReplicaKey[:], entry.GetReplicaKey()),
			CopyExact("replica identity", member.Identity[:], entry.GetIdentity()))
		claim.Members = append(claim.Members, member)
	}
	for _, entry := range wire.GetSignatures() {
		var signature ClaimSignature
		errs = append(errs, CopyExact("claim signer", signature.Signer[:], entry.GetSigner()),
			CopyExact("claim signature", signature.Signature[:], entry.GetSignature()))
		claim.Signatures = append(claim.Signatures, signature)
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return claim, nil
}
