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
		for _, covered := range request.ListCovered() {
			entries, offset := decoded.selectValid(NewGrantFilter(height.number, covered)), int(covered.Height-height.number)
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

// NewGrantFilter returns the test of whether the author of an entry of height has stored grant.
func NewGrantFilter(height int64, grant protocol.Grant) func(Entry) bool {
	isAnswer := NewGrantAnswerFilter(height, grant)
	isRefused := memoizeByPending(func(entry Entry) bool { return slices.ContainsFunc(entry.Pending, grant.IsRefusedBy) })
	return func(entry Entry) bool { return isAnswer(entry) && !isRefused(entry) }
}

// NewGrantAnswerFilter returns the test of whether the challenge of an entry of height requests grant.
func NewGrantAnswerFilter(height int64, grant protocol.Grant) func(Entry) bool {
	results := map[*proofpb.Challenge]bool{}
	isCovering := func(request protocol.GrantRequest) bool {
		return request.Target == grant.Target && request.Contains(grant.Window)
	}
	return func(entry Entry) bool {
		result, found := results[entry.Source]
		if !found {
			result = slices.ContainsFunc(listGrantRequests(height, entry.Source, grant.Validator), isCovering)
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
		decoded.First = protocol.Window{Height: height, Index: wire.GetWindowIndex()}
		decoded.LaterCount, decoded.CoversNextHeight = wire.GetLaterWindowCount(), wire.GetCoversNextHeight()
		if decoded.IsValid() && chain.CopyExact("validator", decoded.Validator[:], request.GetValidator()) == nil &&
			chain.CopyExact("target", decoded.Target[:], wire.GetTarget()) == nil &&
			chain.CopyExact("signature", decoded.Signature[:], wire.GetSignature()) == nil {
			requests = append(requests, decoded)
		}
	}
	return requests
}

// addGrants adds to the record the requested grants that their validators have signed, and rejects the others.
func (c *Challenge) addGrants(height *Height) {
	var requested, candidates []protocol.GrantRequest
	var checks []chain.SignatureCheck
	for _, wire := range c.wire.Requests {
		for _, request := range DecodeGrantRequests(height.number, wire) {
			requested = append(requested, request)
			if key, isKnown := height.getKeys()[request.Validator]; isKnown {
				signBytes := request.SignBytes(height.chainID, height.genesisHash)
				checks = append(checks, chain.SignatureCheck{Key: key, SignBytes: signBytes, Signature: request.Signature})
				candidates = append(candidates, request)
			}
		}
	}
	isSigned := map[protocol.GrantRequest]bool{}
	for index, isValid := range height.signatures.verifyBatch(checks) {
		if isValid {
			isSigned[candidates[index]] = true
		}
	}
	for _, request := range requested {
		if isSigned[request] {
			c.record.Grants = append(c.record.Grants, request.ListCovered()...)
		} else {
			c.rejectedClaims = append(c.rejectedClaims, protocol.ListRefusals(request.ListCovered())...)
		}
	}
}
