package proof

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Handover shows that a majority of the cluster that holds a key has retired it in favor of another cluster.
type Handover struct{ handover protocol.Handover }

// Get returns a copy with only the verified fields.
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
		if !claim.hasRetired(custody, retirement) {
			return nil, fmt.Errorf("retirement of replica %d is not signed by the key that claim %d lists",
				retirement.Index, claim.predecessor.Sequence)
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
	if claim.isSignedByMember(GetReceiptSignBytes(custody, claim.claim, handover.StorageHeight), handover.Receipt) {
		verified.Stored = true
		verified.Receipt, verified.StorageHeight = handover.Receipt, handover.StorageHeight
	}
	if claim.isSignedByMember(GetUncontestedSignBytes(custody, handover), handover.UncontestedReceipt) {
		verified.Uncontested = true
		verified.UncontestedReceipt = handover.UncontestedReceipt
	}
	return &Handover{verified}, nil
}

// RetirementRequest shows that a cluster has signed the claim of a migration.
type RetirementRequest struct{ request protocol.Retire }

// Get returns the claim, with only those retirements and that receipt that are valid for it.
func (r *RetirementRequest) Get() protocol.Retire { return r.request }

// VerifyRetirementRequest verifies the claim of request.
func VerifyRetirementRequest(custody Custody, request *protocol.Retire) (*RetirementRequest, error) {
	claim, err := VerifyClaim(custody, request.Claim)
	if err != nil {
		return nil, err
	}
	verified := protocol.Retire{Claim: request.Claim}
	for _, earlier := range request.Earlier[:min(len(request.Earlier), protocol.MaxReplicas)] {
		if claim.hasRetired(custody, earlier) {
			verified.Earlier = append(verified.Earlier, earlier)
		}
	}
	if claim.isSignedByMember(GetReceiptSignBytes(custody, request.Claim, request.StorageHeight), request.Receipt) {
		verified.Receipt, verified.StorageHeight = request.Receipt, request.StorageHeight
	}
	return &RetirementRequest{verified}, nil
}

// hasRetired reports whether a replica of the claim's predecessor has signed retirement in its favor.
func (c *Claim) hasRetired(custody Custody, retirement protocol.Retirement) bool {
	signer := c.predecessor.GetMember(retirement.Index).ReplicaKey
	return IsSignedByReplica(signer, GetRetirementSignBytes(custody, c.claim, retirement), retirement.Signature)
}

// GetRetirementSignBytes returns what a source replica signs with its own key when it retires in favor of claim.
func GetRetirementSignBytes(custody Custody, claim *chain.Claim, retirement protocol.Retirement) []byte {
	retirement.Signature = chain.Signature{}
	return slices.Concat(chain.NewSigningDomain("retirement/1", custody.ChainID), protocol.EncodeJSON(retirement),
		claim.SignBytes(custody.ChainID, custody.GenesisHash))
}

// GetReceiptSignBytes returns what a target replica signs with its own key once VerifyStorage has accepted claim
// at storageHeight. That is zero for the receipt of an earlier release.
func GetReceiptSignBytes(custody Custody, claim *chain.Claim, storageHeight int64) []byte {
	prefix := chain.NewSigningDomain("receipt/1", custody.ChainID)
	if storageHeight != 0 {
		prefix = binary.AppendVarint(chain.NewSigningDomain("receipt/2", custody.ChainID), storageHeight)
	}
	return append(prefix, claim.SignBytes(custody.ChainID, custody.GenesisHash)...)
}

// GetUncontestedSignBytes returns what a target replica signs once a Storage shows handover to be uncontested.
func GetUncontestedSignBytes(custody Custody, handover *protocol.Handover) []byte {
	// The signatures of the retirements cover the claim.
	return append(chain.NewSigningDomain("uncontested/1", custody.ChainID), protocol.EncodeJSON(handover.Retirements)...)
}

// isSignedByMember also accepts the consensus key, with which the replacement of a lost target signs.
func (c *Claim) isSignedByMember(signBytes []byte, receipt *chain.ClaimSignature) bool {
	isSigner := func(member chain.ClaimMember) bool { return member.ReplicaKey == receipt.Signer }
	return receipt != nil && (receipt.Signer == c.claim.Validator || slices.ContainsFunc(c.claim.Members, isSigner)) &&
		IsSignedByReplica(receipt.Signer, signBytes, receipt.Signature)
}

// IsSignedByReplica refuses the zero key of an unlisted replica. It has small order, so anyone can sign for it.
func IsSignedByReplica(key chain.PublicKey, signBytes []byte, signature chain.Signature) bool {
	return key != chain.PublicKey{} && key.Verify(signBytes, signature)
}
