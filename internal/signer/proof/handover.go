package proof

import (
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Handover shows that a majority of the cluster that holds a key has retired it in favor of another cluster.
type Handover struct {
	claim    *Claim
	handover protocol.Handover
}

// Claim returns the claim that names the target.
func (h *Handover) Claim() *Claim { return h.claim }

// Get returns a copy with only the verified fields. Stored follows from VerifyStorage or VerifyReceipt.
func (h *Handover) Get() *protocol.Handover { return new(h.handover) }

// VerifyHandover verifies the claim of handover, and that the replicas of its predecessor signed the retirements.
func VerifyHandover(custody Custody, handover *protocol.Handover) (*Handover, error) {
	claim, err := VerifyClaim(custody, handover.Claim)
	if err != nil {
		return nil, err
	}
	if !claim.isMigration() {
		return nil, fmt.Errorf("claim %d does not move the key to another cluster", claim.claim.Sequence)
	}
	for _, retirement := range handover.ListRecords() {
		if err := VerifyRetirement(custody, claim, retirement); err != nil {
			return nil, err
		}
	}
	// The supplement may come from a handover by another majority, and so repeat a replica.
	var retired chain.Bitmap
	for _, retirement := range handover.Retirements {
		if retired.Has(retirement.Index) {
			return nil, fmt.Errorf("handover has two retirements of replica %d", retirement.Index)
		}
		retired.Set(retirement.Index)
	}
	count, replicaCount := len(handover.Retirements), len(claim.predecessor.Members)
	if !protocol.IsMajority(count, replicaCount) || !protocol.AreSimultaneous(handover.Retirements) {
		return nil, fmt.Errorf(
			"handover has retirements of %d replicas of %d, expected a majority that confirm each other",
			count, replicaCount)
	}
	claims := custody.Claims
	if claims.Latest != claim.predecessor {
		// A claim commits only while its predecessor is in force.
		claims = chain.ClaimEntry{Latest: claim.predecessor, EffectiveHeight: claims.EffectiveHeight - chain.ClaimDelay}
	}
	verified := protocol.Handover{
		Claims: claims, Claim: claim.claim, Retirements: handover.Retirements, Supplement: handover.Supplement,
	}
	if verifyTargetSignature(claim, GetUncontestedSignBytes(custody, handover), handover.UncontestedReceipt) == nil {
		verified.Uncontested = true
		verified.UncontestedReceipt = handover.UncontestedReceipt
	}
	return &Handover{claim: claim, handover: verified}, nil
}

// VerifyRetirement verifies that a replica of the predecessor of claim has retired in its favor.
func VerifyRetirement(custody Custody, claim *Claim, retirement protocol.Retirement) error {
	signer := claim.predecessor.GetMember(retirement.Index).ReplicaKey
	if !isSignedByReplica(signer, GetRetirementSignBytes(custody, claim.claim, retirement), retirement.Signature) {
		return fmt.Errorf("retirement of replica %d is not signed by the key that claim %d lists",
			retirement.Index, claim.predecessor.Sequence)
	}
	return nil
}

// GetRetirementSignBytes returns what a source replica signs with its own key when it retires in favor of claim.
func GetRetirementSignBytes(custody Custody, claim *chain.Claim, retirement protocol.Retirement) []byte {
	retirement.Signature = chain.Signature{}
	return slices.Concat(chain.NewSigningDomain("retirement/1", custody.ChainID), protocol.EncodeJSON(retirement),
		claim.SignBytes(custody.ChainID, custody.GenesisHash))
}

// GetReceiptSignBytes returns what a target replica signs with its own key once VerifyStorage has accepted claim.
func GetReceiptSignBytes(custody Custody, claim *chain.Claim) []byte {
	return append(chain.NewSigningDomain("receipt/1", custody.ChainID),
		claim.SignBytes(custody.ChainID, custody.GenesisHash)...)
}

// VerifyReceipt verifies that a replica that claim lists has seen more than 2/3 store it.
func VerifyReceipt(custody Custody, claim *Claim, receipt *chain.ClaimSignature) error {
	return verifyTargetSignature(claim, GetReceiptSignBytes(custody, claim.claim), receipt)
}

// GetUncontestedSignBytes returns what a target replica signs once a Storage shows handover to be uncontested.
func GetUncontestedSignBytes(custody Custody, handover *protocol.Handover) []byte {
	// The signatures of the retirements cover the claim.
	return append(chain.NewSigningDomain("uncontested/1", custody.ChainID), protocol.EncodeJSON(handover.Retirements)...)
}

func verifyTargetSignature(claim *Claim, signBytes []byte, receipt *chain.ClaimSignature) error {
	if receipt == nil {
		return errors.New("receipt is missing")
	}
	isSigner := func(member chain.ClaimMember) bool { return member.ReplicaKey == receipt.Signer }
	if !slices.ContainsFunc(claim.claim.Members, isSigner) ||
		!isSignedByReplica(receipt.Signer, signBytes, receipt.Signature) {
		return fmt.Errorf("receipt for claim %d is not signed by a replica that it lists", claim.claim.Sequence)
	}
	return nil
}

// isSignedByReplica refuses the zero key of an unlisted replica. It has small order, so anyone can sign for it.
func isSignedByReplica(key chain.PublicKey, signBytes []byte, signature chain.Signature) bool {
	return key != chain.PublicKey{} && key.Verify(signBytes, signature)
}
