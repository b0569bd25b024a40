package recovery

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

const (
	// gatherDelay lets the requests of validators that start together share a challenge.
	gatherDelay = 50 * time.Millisecond
	// For up to a collection period, each later request postpones the challenge until gatherExtension after it.
	gatherExtension = 100 * time.Millisecond
	// maxRequestAge is above the longest interval between the copies of a request.
	maxRequestAge = 8 * time.Second
	// maxOpenAttempts is the number of challenges for which late answers still count.
	maxOpenAttempts = 16
	// maxRequestNonces and maxRequestFirstClaims bound one validator's request. The oldest is dropped.
	maxRequestNonces      = proof.MaxRequestNonces
	maxRequestFirstClaims = 4
	// framingBytes is at least the size of a protobuf tag and length.
	framingBytes = 8
)

// collector batches requests into challenges, and attestations into bundles.
type collector struct {
	*roles
	requests map[requestKey]*queuedRequest
	// gatherStart is the arrival of the first of requests.
	nextAttempt, gatherStart time.Duration
	attempts                 []*collectionAttempt
}

// requestKey keeps a validator's own requests apart from those that another collector has forwarded, or invented.
type requestKey struct {
	validator                 chain.Address
	isFromTarget, isForwarded bool
}

type queuedRequest struct {
	*proofpb.AttestationRequest
	// order puts own requests before forwarded ones, and each kind in the order of arrival.
	order uint64
	// arrival is the time of the latest copy.
	arrival time.Duration
}

func (c *collector) handleRequest(origin chain.Address, request *proofpb.AttestationRequest) {
	key := requestKey{isFromTarget: request.FromTarget}
	err := chain.CopyExact("requester address", key.validator[:], request.Validator)
	if _, isAttester := c.attesters.FindIndex(key.validator); err != nil || !isAttester ||
		len(request.Nonces) > maxRequestNonces || len(request.Nonces) != len(request.IdentityTags) ||
		len(request.FirstClaims) > maxRequestFirstClaims || len(request.Grants) > protocol.MaxGrantRequests {
		return
	}
	if c.isServed(request) {
		return
	}
	if len(c.requests) == 0 {
		c.requests = map[requestKey]*queuedRequest{}
		c.nextAttempt = max(c.nextAttempt, c.Now+gatherDelay+c.OverloadDelay/2+c.getYieldDelay())
		c.gatherStart = c.Now
	}
	key.isForwarded = key.validator != origin
	if c.requests[key] == nil {
		queued := &queuedRequest{
			AttestationRequest: &proofpb.AttestationRequest{Validator: request.Validator, FromTarget: key.isFromTarget},
			order:              c.NewID(),
		}
		if key.isForwarded {
			queued.order |= 1 << 63
		}
		if c.requests[key] = queued; c.Now > c.gatherStart {
			c.nextAttempt = max(c.nextAttempt, min(c.Now+gatherExtension, c.gatherStart+c.period))
		}
	}
	c.requests[key].arrival = c.Now
	mergeRequest(c.requests[key].AttestationRequest, request)
}

// isServed reports whether request has only grants that a recent bundle has completed. Over a slow link it has crossed
// that bundle, and another collection would use up the network's budget for broadcasts.
func (c *collector) isServed(request *proofpb.AttestationRequest) bool {
	isSame := func(other *proofpb.AttestationRequest) bool {
		return bytes.Equal(other.Validator, request.Validator) &&
			slices.Equal(proof.DecodeGrantRequests(0, other), proof.DecodeGrantRequests(0, request))
	}
	hasOnlyGrants := len(request.Grants) > 0 && len(request.Nonces) == 0 && request.MigrationClaim == nil
	return hasOnlyGrants && slices.ContainsFunc(c.attempts, func(attempt *collectionAttempt) bool {
		return c.Now < attempt.servedUntil && slices.ContainsFunc(attempt.challenge.Requests, isSame)
	})
}

// getYieldDelay makes a worse candidate wait longer, so that it can hear a better one first.
func (c *collector) getYieldDelay() time.Duration {
	delay := time.Duration(min(c.election.getRank(c.Address), 8)) * c.period / 8
	if delay > 0 {
		delay += c.OverloadDelay / 2
	}
	// Both nodes of the key receive the request. The standby collects only if the primary does not.
	if c.Standby {
		delay += c.period
	}
	return delay
}

// mergeRequest adds the well-formed content of added to merged. The two nodes of a key may reach different replicas.
func mergeRequest(merged, added *proofpb.AttestationRequest) {
	for index, nonce := range added.Nonces {
		if !slices.Contains(merged.Nonces, nonce) {
			merged.Nonces = base.AppendBounded(merged.Nonces, nonce, maxRequestNonces)
			merged.IdentityTags = base.AppendBounded(merged.IdentityTags, added.IdentityTags[index], maxRequestNonces)
		}
	}
	for _, claim := range proof.DecodeFirstClaims(added) {
		addFirstClaim(merged, claim)
	}
	// The height is no part of the encoding.
	for _, grant := range proof.DecodeGrantRequests(0, added) {
		addGrantRequest(merged, grant)
	}
	if added.MigrationClaim != nil {
		if claim, err := chain.ClaimFromProto(added.MigrationClaim); err == nil {
			merged.MigrationClaim = claim.ToProto()
		}
	}
}

func addFirstClaim(request *proofpb.AttestationRequest, claim protocol.FirstClaim) {
	if !slices.Contains(proof.DecodeFirstClaims(request), claim) {
		request.FirstClaims = base.AppendBounded(request.FirstClaims, proofenc.EncodeFirstClaim(claim),
			maxRequestFirstClaims)
	}
}

// observeChallenge makes a standby drop the requests that its primary is serving.
func (c *collector) observeChallenge(challenge *proofpb.Challenge) {
	isOwn := func(attempt *collectionAttempt) bool { return attempt.challenge == challenge }
	if c.Standby && bytes.Equal(challenge.Collector, c.Address[:]) && !slices.ContainsFunc(c.attempts, isOwn) {
		clear(c.requests)
	}
}

func (c *collector) advanceAttempts() {
	for _, attempt := range c.attempts {
		c.advanceAttempt(attempt)
	}
	// Overloaded signers are still answering the last challenge, even if it was of an earlier term.
	if len(c.requests) == 0 || !c.AwaitDeadline(c.election.nextChallenge+min(c.getYieldDelay(), c.OverloadDelay)) ||
		!c.TryRepeat(&c.nextAttempt, c.period) {
		return
	}
	// The authors of old requests have a proof by now, or ask another collector.
	maps.DeleteFunc(c.requests, func(_ requestKey, queued *queuedRequest) bool {
		return c.isServed(queued.AttestationRequest) ||
			c.Now-queued.arrival > max(maxRequestAge, (maxExtensionPeriods+1)*GetCollectionPeriod(c.View.State))
	})
	if len(c.requests) == 0 {
		return
	}
	keys := slices.SortedFunc(maps.Keys(c.requests), func(first, second requestKey) int {
		return cmp.Compare(c.requests[first].order, c.requests[second].order)
	})
	better, found := c.election.findBetterCollector()
	if !found && c.IsOverloaded() && c.election.getRank(c.Address) >= overloadCandidateCount {
		better, found = c.election.candidates[0], true
	}
	if !found {
		c.startAttempt(keys)
		return
	}
	for _, key := range keys {
		c.send(better, c.requests[key].AttestationRequest)
	}
	clear(c.requests)
}

// startAttempt broadcasts a challenge with the requests of keys. Those that do not fit wait for the next.
func (c *collector) startAttempt(keys []requestKey) {
	polka := c.Certificates.LoadHighestPolka()
	for _, earlier := range c.attempts {
		if base.GetPolkaRound(earlier.polka) > base.GetPolkaRound(polka) {
			polka = earlier.polka
		}
	}
	challenge := &proofpb.Challenge{
		Collector: c.Address[:], Salt: c.Random + c.NewID(), PolkaRound: base.GetPolkaRound(polka),
	}
	size, included := challenge.SizeVT(), map[requestKey]bool{}
	for _, key := range keys {
		request := c.requests[key].AttestationRequest
		if own := (requestKey{key.validator, key.isFromTarget, false}); !included[own] {
			size += request.SizeVT() + framingBytes
			if size > proof.MaxChallengeBytes {
				break
			}
			included[own] = true
			challenge.Requests = append(challenge.Requests, request)
		}
		delete(c.requests, key)
	}
	c.attempts = base.AppendBounded(c.attempts, &collectionAttempt{
		challenge: challenge, digest: proof.HashChallenge(c.GetHeight(), challenge), start: c.Now,
		deadline: c.nextAttempt, awaitsGrants: requestsGrants(challenge),
		answers: map[int]bestAnswers{}, polka: polka,
	}, maxOpenAttempts)
	c.send(chain.Address{}, challenge)
}
