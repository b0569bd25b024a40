package proof

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Grant shows that over 2/3 of the power have stored a grant. An attester stores no two rivals for one window.
type Grant struct{ content protocol.Grant }

// Get returns what has been proven.
func (g *Grant) Get() protocol.Grant { return g.content }

// VerifyGrants returns the grants of validator that the evidence proves. Its first challenge must request them.
func VerifyGrants(height *Height, validator chain.Address, encoded []byte) (grants []*Grant, err error) {
	decoded, err := decodeEvidence(height, encoded)
	if err != nil {
		return nil, err
	}
	var requests []protocol.GrantRequest
	if len(decoded.entries) > 0 {
		requests = listGrantRequests(height.number, decoded.entries[0].Source, validator)
	}
	for _, request := range requests[:min(len(requests), maxChallengeGrants)] {
		for offset, covered := range request.ListCovered() {
			entries := decoded.selectValid(NewGrantFilter(request.Grant, covered))
			if decoded.attesters.sets[offset].HasQuorum(decoded.attesters.sumPowers(entries, offset).SumAttested()) {
				grants = append(grants, &Grant{covered})
			}
		}
	}
	if len(grants) == 0 {
		return nil, fmt.Errorf("grant of height %d: %w", height.number, ErrInsufficient)
	}
	return grants, nil
}

// JudgeGrant requires more than 2/3 of the height's validators, in any state. With less, no block can commit.
func (s *AttesterSet) JudgeGrant(entries []Entry) Verdict {
	if s.sets[0].HasQuorum(s.SumPower(entries)) {
		return Sufficient
	}
	return Insufficient
}

// SumPower returns that of the authors of entries that hold their key at the height.
func (s *AttesterSet) SumPower(entries []Entry) int64 { return s.sumPowers(entries, 0).SumAttested() }

// NewGrantFilter returns the test of whether an entry's author has stored covered, one of requested.ListCovered.
func NewGrantFilter(requested, covered protocol.Grant) func(Entry) bool {
	isAnswer := NewGrantAnswerFilter(requested)
	isRefused := memoizeByPending(func(entry Entry) bool {
		return slices.ContainsFunc(entry.Pending, covered.ToRefusal().IsSameClaim)
	})
	return func(entry Entry) bool { return isAnswer(entry) && !isRefused(entry) }
}

// NewGrantAnswerFilter returns the test of whether an entry's challenge requests grant.
func NewGrantAnswerFilter(grant protocol.Grant) func(Entry) bool {
	results := map[*proofpb.Challenge]bool{}
	return func(entry Entry) bool {
		result, found := results[entry.Source]
		if !found {
			result = slices.ContainsFunc(listGrantRequests(grant.Height, entry.Source, grant.Validator),
				func(request protocol.GrantRequest) bool { return request.Grant == grant })
			results[entry.Source] = result
		}
		return result
	}
}

func listGrantRequests(
	height int64, challenge *proofpb.Challenge, validator chain.Address,
) (requests []protocol.GrantRequest) {
	for _, request := range challenge.GetRequests() {
		if bytes.Equal(request.GetValidator(), validator[:]) {
			requests = append(requests, DecodeGrantRequests(height, request)...)
		}
	}
	return requests
}

// DecodeGrantRequests returns the well-formed requests for grants of height in request, unverified.
func DecodeGrantRequests(height int64, request *proofpb.AttestationRequest) (requests []protocol.GrantRequest) {
	for _, wire := range request.GetGrants() {
		var decoded protocol.GrantRequest
		decoded.Window = protocol.Window{Height: height, Index: wire.GetWindowIndex()}
		if chain.CopyExact("validator", decoded.Validator[:], request.GetValidator()) == nil &&
			chain.CopyExact("target", decoded.Target[:], wire.GetTarget()) == nil &&
			chain.CopyExact("signature", decoded.Signature[:], wire.GetSignature()) == nil {
			requests = append(requests, decoded)
		}
	}
	return requests
}

// addGrants adds to the record the requested grants that their validators have signed, and rejects the others.
func (c *Challenge) addGrants(height *Height) {
	var requested, candidates []protocol.Grant
	var checks []chain.SignatureCheck
	for _, wire := range c.wire.Requests {
		for _, request := range DecodeGrantRequests(height.number, wire) {
			requested = append(requested, request.Grant)
			if key, isKnown := height.getKeys()[request.Validator]; isKnown {
				signBytes := request.SignBytes(height.chainID, height.genesisHash)
				checks = append(checks, chain.SignatureCheck{Key: key, SignBytes: signBytes, Signature: request.Signature})
				candidates = append(candidates, request.Grant)
			}
		}
	}
	isSigned := map[protocol.Grant]bool{}
	for index, isValid := range height.signatures.verifyBatch(checks) {
		if isValid {
			isSigned[candidates[index]] = true
		}
	}
	for _, grant := range requested {
		for _, covered := range grant.ListCovered() {
			if isSigned[grant] {
				c.record.Grants = append(c.record.Grants, covered)
			} else {
				c.rejectedClaims = append(c.rejectedClaims, covered.ToRefusal())
			}
		}
	}
}
