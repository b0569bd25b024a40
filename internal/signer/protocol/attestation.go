package protocol

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

// PendingClaim is an attester's record of an uncommitted claim that moves a key to another cluster.
// With Sequence zero it is a FirstClaim. In an attestation it may also be the refusal of a Grant.
type PendingClaim struct {
	Validator chain.Address `json:"validator"`
	Sequence  uint64        `json:"sequence"`
	// Target is the result of HashTarget or of NewFirstTarget.
	Target chain.Hash `json:"target"`
	// AskedHeight is the last height at which the attester saw the key ask for a halt proof before it stored the claim.
	AskedHeight int64 `json:"asked_height,omitempty"`
}

// NotStored is the AskedHeight in an attestation whose author holds the claim on a minority of its replicas only.
const NotStored = math.MaxInt64

// IsSameClaim disregards AskedHeight.
func (c PendingClaim) IsSameClaim(other PendingClaim) bool {
	return c.Validator == other.Validator && c.Sequence == other.Sequence && c.Target == other.Target
}

// MaxPendingTargets claims of one sequence are enough to show any third target that it is not the only claimant.
const MaxPendingTargets = 2

// HashTarget identifies the machines that claim names. A clone of the target has its cluster ID, but not its
// identities.
func HashTarget(claim *chain.Claim) chain.Hash {
	content := slices.Clone(claim.ClusterID[:])
	for _, member := range claim.Members {
		content = append(content, member.Identity[:]...)
	}
	return sha256.Sum256(content)
}

// Asked lists the validators that asked for a halt proof at Height.
type Asked struct {
	Height int64 `json:"height"`
	// Validators has 20 bytes per address.
	Validators []byte `json:"validators"`
}

// AttesterRecord is what a cluster remembers, as an attester, about the other validators of one chain.
type AttesterRecord struct {
	Asked   []Asked        `json:"asked,omitempty"`
	Pending []PendingClaim `json:"pending,omitempty"`
	Grants  []Grant        `json:"grants,omitempty"`
}

// IsZero gives empty and nil slices one JSON encoding, which the signature of a Retirement covers.
func (m AttesterRecord) IsZero() bool { return len(m.Asked)+len(m.Pending)+len(m.Grants) == 0 }

// Attestation is a validator's statement about a majority read of its replicas, made after it saw a challenge.
type Attestation struct {
	// Challenge is the digest of the challenge, which covers the height and the nonces.
	Challenge chain.Hash `json:"challenge"`
	// NextValidatorsHash is that of the set of the height after the challenge's.
	NextValidatorsHash chain.Hash `json:"next_validators_hash"`
	// Operator is the tag of the cluster's operator ID. It is set only while the chain has no claim of the key.
	Operator uint64 `json:"operator,omitempty"`
	// HighMark is the highest mark in the majority: the key has signed nothing above it. LowMark is
	// the lowest: the key will accept nothing new at or below it.
	HighMark chain.Position `json:"high_mark"`
	LowMark  chain.Position `json:"low_mark"`
	// LockRound is the round of the highest lock at the challenge's height, or -1.
	LockRound int32 `json:"lock_round"`
	// States are those under the claims in force at the challenge's height and at the next.
	States    [2]KeyState     `json:"states"`
	Pending   []PendingClaim  `json:"pending,omitempty"`
	Signature chain.Signature `json:"signature"`
}

// SignBytes covers every field but the signature.
func (a *Attestation) SignBytes(chainID string, genesisHash chain.Hash) []byte {
	wire := a.ToProto()
	wire.Signature = nil
	return slices.Concat(chain.NewSigningDomain("attestation/2", chainID), genesisHash[:], a.Challenge[:],
		a.NextValidatorsHash[:], chain.MustMarshal(wire), chain.MustMarshal(PendingToProto(a.Pending)))
}

// ToProto converts all but Challenge, NextValidatorsHash and Pending, which many attestations share.
func (a *Attestation) ToProto() *signerpb.Attestation {
	return &signerpb.Attestation{
		HighMark: a.HighMark.ToProto(), LowMark: a.LowMark.ToProto(), LockRound: a.LockRound,
		State: uint32(a.States[0]), NextState: uint32(a.States[1]), Signature: a.Signature[:],
		Operator: a.Operator,
	}
}

// AttestationFromProto checks the structure of a wire attestation and converts it.
func AttestationFromProto(
	wire *signerpb.Attestation,
	challenge chain.Hash,
	pending []PendingClaim,
) (*Attestation, error) {
	var decoder decoder
	attestation := &Attestation{
		Challenge: challenge, Pending: pending, LockRound: wire.GetLockRound(), Operator: wire.GetOperator(),
		HighMark: decoder.decodePosition(wire.GetHighMark()), LowMark: decoder.decodePosition(wire.GetLowMark()),
	}
	for index, state := range []uint32{wire.GetState(), wire.GetNextState()} {
		attestation.States[index] = KeyState(decoder.decodeEnum("key state", state, uint32(StateContinuous)))
	}
	decoder.copyExact("attestation signature", attestation.Signature[:], wire.GetSignature())
	return attestation, decoder.err
}

// PendingToProto converts a list of pending claims to its wire form.
func PendingToProto(pending []PendingClaim) *signerpb.PendingList {
	wire := &signerpb.PendingList{}
	for index := range pending {
		claim := &pending[index]
		wire.Claims = append(wire.Claims, &signerpb.PendingClaim{
			Validator: claim.Validator[:], Sequence: claim.Sequence, Target: claim.Target[:], AskedHeight: claim.AskedHeight,
		})
	}
	return wire
}

// PendingFromProto checks the structure of a wire list and converts it.
func PendingFromProto(wire *signerpb.PendingList) ([]PendingClaim, error) {
	var decoder decoder
	var pending []PendingClaim
	for _, entry := range wire.GetClaims() {
		claim := PendingClaim{Sequence: entry.GetSequence(), AskedHeight: entry.GetAskedHeight()}
		decoder.copyExact("validator address", claim.Validator[:], entry.GetValidator())
		decoder.copyExact("claim target", claim.Target[:], entry.GetTarget())
		pending = append(pending, claim)
	}
	return pending, decoder.err
}
