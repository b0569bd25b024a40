package proof

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Requester is a fenced replica that needs a halt proof.
type Requester struct {
	Validator chain.PublicKey
	ClusterID chain.Hash
	// Index is the replica's, of Count.
	Index, Count int
	Identity     chain.Hash
	Nonce        uint64
	// Handover is the claim of a migration to this cluster that has begun during the halt, or nil.
	Handover *chain.Claim
	// IsTargetDead is the operator's statement that the machines of the key's pending claims will never run again.
	IsTargetDead bool
}

// Halt shows that the chain had not left a round when a nonce was drawn. No key can then have signed above the next
// round, except in round 0 of the next height.
type Halt struct{ content HaltContent }

// HaltContent is what a Halt has proven.
type HaltContent struct {
	// Round is the highest of Height in which an attester has signed.
	Height int64
	Round  int32
	// Sequences names the key's claims in force at Height and at the next height.
	Sequences [2]uint64
	// HasFirstClaim reports whether the attesters have stored a first claim that lists the requester's machine. Without
	// one, a proof for a key whose claim in force lists no machine does not exclude a second copy of that key.
	HasFirstClaim bool
	// RoundOpening, which may be nil, must be stored with the proof's effect.
	RoundOpening *Certificate
}

// Get returns what has been proven.
func (h *Halt) Get() HaltContent { return h.content }

// VerifyHalt verifies that attestations to the nonce of requester meet a threshold in both validator sets.
func VerifyHalt(height *Height, requester Requester, encoded []byte) (*Halt, error) {
	decoded, err := decodeEvidence(height, encoded)
	if err != nil {
		return nil, err
	}
	opening, err := decoded.verifyRound()
	if err != nil {
		return nil, err
	}
	// A mark in an unproven round would let one attester burn every round of the height.
	var provenRound int32
	if opening != nil {
		provenRound = min(opening.stored.Round, math.MaxInt32-1)
	}
	attesters, claims := decoded.attesters, height.Claims(requester.Validator)
	entries := decoded.selectValid(attesters.NewHaltFilter(requester, provenRound))
	storing := SelectEntries(entries, NewFirstClaimFilter(requester))
	halt := HaltContent{
		Height: height.number, RoundOpening: opening, HasFirstClaim: attesters.JudgeHalt(storing) != Insufficient,
	}
	if attesters.JudgeHalt(entries) == Insufficient {
		return nil, fmt.Errorf("halt proof of height %d for nonce %d: %w", height.number, requester.Nonce,
			ErrInsufficient)
	}
	for offset := range halt.Sequences {
		halt.Sequences[offset] = claims.GetInForce(height.number + int64(offset)).GetSequence()
	}
	for _, entry := range entries {
		if entry.HighMark.Height == height.number {
			halt.Round = max(halt.Round, entry.HighMark.Round)
		}
	}
	return &Halt{halt}, nil
}

// NewHaltFilter returns the test of whether an entry counts toward a halt proof for requester at or below round.
func (s *AttesterSet) NewHaltFilter(requester Requester, round int32) func(Entry) bool {
	findRequest := requester.newRequestFinder()
	isBlocked := memoizeByPending(func(entry Entry) bool { return s.IsBlockedByPendingClaim(entry, requester) })
	return func(entry Entry) bool {
		return findRequest(entry.Source).hasNonce && s.IsAtOrBelow(entry, round) && !isBlocked(entry)
	}
}

// memoizeByPending remembers the results of test, which must depend only on the entry's pending claims. The entries of
// a bundle share a few lists, each with a claim for every key of a migration.
func memoizeByPending(test func(Entry) bool) func(Entry) bool {
	type listID struct {
		first  *protocol.PendingClaim
		length int
	}
	results := map[listID]bool{}
	return func(entry Entry) bool {
		id := listID{length: len(entry.Pending)}
		if id.length > 0 {
			id.first = &entry.Pending[0]
		}
		result, found := results[id]
		if !found {
			result = test(entry)
			results[id] = result
		}
		return result
	}
}

// NewFirstClaimFilter returns the test of whether an entry's author has stored a first claim that lists requester.
func NewFirstClaimFilter(requester Requester) func(Entry) bool {
	address, findRequest := requester.Validator.Address(), requester.newRequestFinder()
	return func(entry Entry) bool {
		return slices.ContainsFunc(findRequest(entry.Source).firstTargets, func(target chain.Hash) bool {
			return !slices.ContainsFunc(entry.Pending,
				protocol.PendingClaim{Validator: address, Target: target}.IsSameClaim)
		})
	}
}

// IsAtOrBelow reports whether the author of entry has signed nothing above round of the height.
func (s *AttesterSet) IsAtOrBelow(entry Entry, round int32) bool {
	return protocol.CompareRounds(entry.HighMark.Height, entry.HighMark.Round, s.height, round) <= 0
}

// IsBlockedByPendingClaim reports whether the author of entry has stored a claim that moves the key to other machines
// than those of requester. That still binds once the claim has committed, for the height before it is in force.
func (s *AttesterSet) IsBlockedByPendingClaim(entry Entry, requester Requester) bool {
	if len(entry.Pending) == 0 || requester.IsTargetDead {
		return false
	}
	sequence := s.claims.Get(requester.Validator).GetInForce(s.height).GetSequence() + 1
	return slices.ContainsFunc(entry.findPending(requester.Validator, sequence),
		func(claim protocol.PendingClaim) bool {
			return requester.Handover == nil || claim.Target != protocol.HashTarget(requester.Handover)
		})
}

func (e Entry) findPending(validator chain.PublicKey, sequence uint64) (found []protocol.PendingClaim) {
	address := validator.Address()
	for _, claim := range e.Pending {
		if claim.Validator == address && claim.Sequence == sequence {
			found = append(found, claim)
		}
	}
	return found
}

// ownRequest is what a challenge says about one requester.
type ownRequest struct {
	hasNonce bool
	// firstTargets are those of the first claims that list the requester's machine.
	firstTargets []chain.Hash
}

// newRequestFinder memoizes findRequest, because all entries of a bundle share one challenge.
func (r Requester) newRequestFinder() func(*proofpb.Challenge) ownRequest {
	requests := map[*proofpb.Challenge]ownRequest{}
	return func(challenge *proofpb.Challenge) ownRequest {
		request, found := requests[challenge]
		if !found {
			request = r.findRequest(challenge)
			requests[challenge] = request
		}
		return request
	}
}

// findRequest accepts the nonce only with the requester's identity and role. Otherwise a node could hide the request
// from a running replica with that identity, or from the attesters' state.
func (r Requester) findRequest(challenge *proofpb.Challenge) (own ownRequest) {
	address := r.Validator.Address()
	for _, request := range challenge.GetRequests() {
		if !bytes.Equal(request.GetValidator(), address[:]) || request.GetFromTarget() != (r.Handover != nil) {
			continue
		}
		own.hasNonce = own.hasNonce || slices.Contains(ListNonces(request, r.Identity), r.Nonce)
		for _, claim := range DecodeFirstClaims(request) {
			if protocol.IsInFirstTarget(claim.Target, r.ClusterID, protocol.NewMachines(r.Index, r.Count, r.Identity)) {
				own.firstTargets = append(own.firstTargets, claim.Target)
			}
		}
	}
	return own
}
