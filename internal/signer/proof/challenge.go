package proof

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// MaxChallengeBytes leaves the rest of a recovery payload to the attestations.
	MaxChallengeBytes = 96 << 10
	// MaxPendingClaims bounds the pending claims in one attestation.
	MaxPendingClaims = 2048
	// MaxRequestNonces bounds one request, and so the vetoes that it costs. A key has one per cluster of a migration.
	MaxRequestNonces = 2 * protocol.MaxReplicas
	// maxChallengeGrants bounds the grants that one evidence proves: a validator has a request for each of two clusters.
	maxChallengeGrants = 2 * protocol.MaxGrantRequests
)

// Challenge is a set of requests for attestations, reduced to what an attester may store.
type Challenge struct {
	wire   proofpb.Challenge
	digest chain.Hash
	record protocol.AttesterRecord
	// rejectedClaims are the well-formed first claims that record lacks, and the refusals of such grants.
	rejectedClaims []protocol.PendingClaim
}

// VerifyChallenge decodes a challenge of height. It leaves out of Record the keys that the chain does not know, and
// the claims that their validators have not authorized.
func VerifyChallenge(height *Height, encoded []byte) (*Challenge, error) {
	if len(encoded) > MaxChallengeBytes {
		return nil, fmt.Errorf("challenge has %d bytes, limit is %d", len(encoded), MaxChallengeBytes)
	}
	challenge := &Challenge{}
	if err := challenge.wire.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode challenge: %w", err)
	}
	challenge.digest = HashChallenge(height.number, &challenge.wire)
	asked := protocol.Asked{Height: height.number}
	var candidates []protocol.PendingClaim
	var checks []chain.SignatureCheck
	isRejected := map[protocol.PendingClaim]bool{}
	nonceCounts := map[chain.Address]int{}
	for _, request := range challenge.wire.Requests {
		var address chain.Address
		if err := chain.CopyExact("requester address", address[:], request.GetValidator()); err != nil {
			return nil, err
		}
		nonceCounts[address] += len(request.Nonces)
		if limit := 2 * MaxRequestNonces; nonceCounts[address] > limit {
			return nil, fmt.Errorf("challenge has more than %d nonces of validator %v", limit, address)
		}
		key, isKnown := height.getKeys()[address]
		for _, claim := range DecodeFirstClaims(request) {
			pending := protocol.PendingClaim{Validator: address, Target: claim.Target}
			isRejected[pending] = true
			if isKnown && !height.Claims(key).GetInForce(height.number).IsBound() {
				signBytes := claim.SignBytes(height.chainID, height.genesisHash, height.Claims(key).PrunedSequence)
				checks = append(checks, chain.SignatureCheck{
					Key: key, SignBytes: signBytes, Signature: claim.Signature,
				})
				candidates = append(candidates, pending)
			}
		}
		if isKnown && !request.FromTarget && len(request.Nonces) > 0 {
			asked.Validators = append(asked.Validators, address[:]...)
		}
		challenge.addMigrationClaim(height, request)
	}
	for index, isValid := range height.signatures.verifyBatch(checks) {
		if isValid {
			challenge.record.Pending = append(challenge.record.Pending, candidates[index])
			delete(isRejected, candidates[index])
		}
	}
	for claim := range isRejected {
		claim.AskedHeight = protocol.NotStored
		challenge.rejectedClaims = append(challenge.rejectedClaims, claim)
	}
	challenge.addGrants(height)
	if len(asked.Validators) > 0 {
		challenge.record.Asked = []protocol.Asked{asked}
	}
	return challenge, nil
}

func (c *Challenge) addMigrationClaim(height *Height, request *proofpb.AttestationRequest) {
	if request.GetMigrationClaim() == nil {
		return
	}
	claim, err := chain.ClaimFromProto(request.MigrationClaim)
	if err != nil || claim.Sequence != height.Claims(claim.Validator).GetInForce(height.number).GetSequence()+1 {
		return
	}
	if verified, err := VerifyClaim(height.Custody(claim.Validator), claim); err == nil && verified.isMigration() {
		c.record.Pending = append(c.record.Pending, protocol.PendingClaim{
			Validator: claim.Validator.Address(), Sequence: claim.Sequence, Target: protocol.HashTarget(claim),
		})
	}
}

// Digest returns the value of Attestation.Challenge.
func (c *Challenge) Digest() chain.Hash { return c.digest }

// Record returns what a majority of replicas must store before they attest.
func (c *Challenge) Record() protocol.AttesterRecord { return c.record }

// ListRejectedClaims returns, in no order, the first claims that no attester stores. At genesis every validator has a
// first claim, so an attestation names only those that its author has not stored.
func (c *Challenge) ListRejectedClaims() []protocol.PendingClaim {
	return slices.Clone(c.rejectedClaims)
}

// ListAllNonces returns the nonces of validator.
func (c *Challenge) ListAllNonces(validator chain.Address) (nonces []uint64) {
	for _, request := range c.wire.Requests {
		if bytes.Equal(request.GetValidator(), validator[:]) {
			nonces = append(nonces, request.Nonces...)
		}
	}
	return nonces
}

// ListNonces returns the nonces of validator that bear one of identities.
func (c *Challenge) ListNonces(validator chain.Address, identities ...chain.Hash) (nonces []uint64) {
	for _, request := range c.wire.Requests {
		if bytes.Equal(request.GetValidator(), validator[:]) {
			nonces = append(nonces, ListNonces(request, identities...)...)
		}
	}
	return nonces
}

// ListNonces returns the nonces of request that bear one of identities.
func ListNonces(request *proofpb.AttestationRequest, identities ...chain.Hash) (nonces []uint64) {
	for index := range min(len(request.Nonces), len(request.IdentityTags)) {
		hasTag := func(identity chain.Hash) bool { return request.IdentityTags[index] == protocol.GetTag(identity) }
		if slices.ContainsFunc(identities, hasTag) {
			nonces = append(nonces, request.Nonces[index])
		}
	}
	return nonces
}

// DecodeFirstClaims returns the well-formed first claims of request, unverified.
func DecodeFirstClaims(request *proofpb.AttestationRequest) (claims []protocol.FirstClaim) {
	for _, wire := range request.GetFirstClaims() {
		var claim protocol.FirstClaim
		if chain.CopyExact("target", claim.Target[:], wire.GetTarget()) == nil &&
			chain.CopyExact("signature", claim.Signature[:], wire.GetSignature()) == nil {
			claims = append(claims, claim)
		}
	}
	return claims
}
