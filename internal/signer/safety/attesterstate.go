package safety

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// maxCarriedClaims bounds the pending claims in a retirement. With more, the key arrives as restored.
	maxCarriedClaims = 1024
	// carriedRequestHeights is the age of the requests in a retirement. One matters until its key's next claim.
	carriedRequestHeights = 16
	// maxSettledChallenges covers two challenges, each from a node and from both peers.
	maxSettledChallenges = 6
)

// contestedTarget is compatible with no first claim: tags are odd.
var contestedTarget = chain.Hash{7: 2}

// AttesterState is what a replica has stored about the other validators of a chain. It orders the halt proofs of a
// migration's source against the pending claim of its target, and rival first claims against each other, so that at
// most one of them signs. Only keys that the chain knows get into it, which bounds its size. The zero value is empty.
type AttesterState struct {
	requestHeights map[chain.Address]int64
	// pending has, by validator, one first claim or the migration claims of one sequence.
	pending map[chain.Address][]protocol.PendingClaim
	grantStore
	// unsaved has the changes that TakeUnsaved has not returned yet, in order.
	unsaved []protocol.AttesterRecord
	// carried caches GetCarriedClaims, and is nil after a change.
	carried *CarriedClaims
	// settled has the latest challenges whose storing changes nothing, and is nil after a change.
	settled []*settledChallenge
}

// settledChallenge spares each of a cluster's keys a pass over a challenge that names them all.
type settledChallenge struct {
	content protocol.AttesterRecord
	// exceptions is the result of listExceptions, or nil before its first call.
	exceptions *[]protocol.PendingClaim
}

// findSettled compares addresses, since the content of a challenge never changes. It returns nil if none matches.
func (s *AttesterState) findSettled(content protocol.AttesterRecord) *settledChallenge {
	for _, settled := range s.settled {
		if isSameSlice(settled.content.Asked, content.Asked) && isSameSlice(settled.content.Pending, content.Pending) &&
			isSameSlice(settled.content.Grants, content.Grants) {
			return settled
		}
	}
	return nil
}

func isSameSlice[Element any](first, second []Element) bool {
	return len(first) == len(second) && (len(first) == 0 || &first[0] == &second[0])
}

// StoreChallenge adds the content of a challenge that this replica or a peer has verified, claims before requests.
func (s *AttesterState) StoreChallenge(update protocol.AttesterRecord) {
	if s.pending == nil {
		s.requestHeights = map[chain.Address]int64{}
		s.pending = map[chain.Address][]protocol.PendingClaim{}
	}
	if s.findSettled(update) != nil {
		return
	}
	var added protocol.AttesterRecord
	for _, claim := range update.Pending {
		if s.storeClaim(&claim) {
			added.Pending = append(added.Pending, claim)
			s.carried = nil
		}
	}
	for _, grant := range update.Grants {
		if s.storeGrant(&grant) {
			added.Grants = append(added.Grants, grant)
		}
	}
	for _, asked := range update.Asked {
		newRequests := protocol.Asked{Height: asked.Height}
		for _, address := range splitAddresses(asked.Validators) {
			if asked.Height > s.requestHeights[address] {
				s.requestHeights[address] = asked.Height
				newRequests.Validators = append(newRequests.Validators, address[:]...)
			}
		}
		if len(newRequests.Validators) > 0 {
			added.Asked = append(added.Asked, newRequests)
		}
	}
	if !added.IsZero() {
		s.unsaved, s.settled = append(s.unsaved, added), nil
	} else {
		s.settled = append(slices.Clip(s.settled[max(0, len(s.settled)+1-maxSettledChallenges):]),
			&settledChallenge{content: update})
	}
}

// storeClaim reports whether the state has changed, and then sets claim to what it holds.
func (s *AttesterState) storeClaim(claim *protocol.PendingClaim) bool {
	claims := s.pending[claim.Validator]
	if len(claims) > 0 && claims[0].Sequence != claim.Sequence {
		if claims[0].Sequence > claim.Sequence {
			return false
		}
		claims = nil
	}
	index := slices.IndexFunc(claims, claim.IsSameClaim)
	switch {
	case index >= 0 && claim.AskedHeight > claims[index].AskedHeight:
		claims[index] = *claim
	case index >= 0 || len(claims) == protocol.MaxPendingTargets:
		return false
	case claim.Sequence == 0 && len(claims) > 0:
		return mergeFirstClaim(&claims[0], claim)
	default:
		claim.AskedHeight = max(claim.AskedHeight, s.requestHeights[claim.Validator])
		s.pending[claim.Validator] = append(claims, *claim)
	}
	return true
}

// mergeFirstClaim adds the machines of claim to stored unless the two are rivals, and reports whether that changed it.
func mergeFirstClaim(stored, claim *protocol.PendingClaim) bool {
	if claim.Target != contestedTarget {
		claim.Target, _ = protocol.MergeFirstTargets(stored.Target, claim.Target)
	}
	isChanged := stored.Target != claim.Target
	stored.Target = claim.Target
	return isChanged
}

// MergeReplica adds the state of another replica, whose majorities an earlier process at this index may have shared.
func (s *AttesterState) MergeReplica(other protocol.AttesterRecord) {
	update := protocol.AttesterRecord{Asked: other.Asked, Pending: slices.Clone(other.Pending), Grants: other.Grants}
	// A request there came before every claim that it lacks, even if this replica has stored such a claim already.
	for _, asked := range other.Asked {
		for _, claim := range s.findClaims(protocol.AttesterRecord{Asked: []protocol.Asked{asked}}) {
			if !slices.ContainsFunc(other.Pending, claim.IsSameClaim) {
				claim.AskedHeight = asked.Height
				update.Pending = append(update.Pending, claim)
			}
		}
	}
	s.StoreChallenge(update)
	// Either of two rival first claims, or grants, may have had a majority.
	rivals := s.listUnstoredFirstClaims(other)
	for index := range rivals {
		rivals[index] = protocol.PendingClaim{Validator: rivals[index].Validator, Target: contestedTarget}
	}
	rivalGrants := s.listUnstoredGrants(other.Grants)
	for index := range rivalGrants {
		rivalGrants[index].Target = contestedTarget
	}
	s.StoreChallenge(protocol.AttesterRecord{Pending: rivals, Grants: rivalGrants})
}

// TakeUnsaved returns the changes for the log. Passing them to StoreChallenge in order repeats them.
func (s *AttesterState) TakeUnsaved() []protocol.AttesterRecord {
	unsaved := s.unsaved
	s.unsaved = nil
	return unsaved
}

// findClaims returns the pending claims of the validators that query names.
func (s *AttesterState) findClaims(query protocol.AttesterRecord) (found []protocol.PendingClaim) {
	for _, claim := range query.Pending {
		found = append(found, s.pending[claim.Validator]...)
	}
	for _, asked := range query.Asked {
		for _, address := range splitAddresses(asked.Validators) {
			found = append(found, s.pending[address]...)
		}
	}
	return found
}

// getFirstTarget returns the target of the validator's stored first claim, or zero.
func (s *AttesterState) getFirstTarget(validator chain.Address) chain.Hash {
	if claims := s.pending[validator]; len(claims) > 0 && claims[0].Sequence == 0 {
		return claims[0].Target
	}
	return chain.Hash{}
}

func (s *AttesterState) listUnstoredFirstClaims(query protocol.AttesterRecord) (unstored []protocol.PendingClaim) {
	for _, claim := range query.Pending {
		_, isCompatible := protocol.MergeFirstTargets(s.getFirstTarget(claim.Validator), claim.Target)
		if claim.Sequence == 0 && !isCompatible {
			claim.AskedHeight = protocol.NotStored
			unstored = append(unstored, claim)
		}
	}
	return unstored
}

// listExceptions returns this replica's part of Attestation.Pending for a challenge that it has stored. The
// caller must not change the result.
func (s *AttesterState) listExceptions(challenge protocol.AttesterRecord) []protocol.PendingClaim {
	settled := cmp.Or(s.findSettled(challenge), &settledChallenge{})
	if settled.exceptions == nil {
		settled.exceptions = new(slices.Concat(
			slices.DeleteFunc(s.findClaims(challenge), isFirstClaim), s.listUnstoredFirstClaims(challenge)))
		*settled.exceptions = append(*settled.exceptions, protocol.ListRefusals(s.listUnstoredGrants(challenge.Grants))...)
	}
	return *settled.exceptions
}

// dropSettledClaims forgets the pending claims that a claim in force, already below height, has replaced.
func (s *AttesterState) dropSettledClaims(height *proof.Height) {
	validators := height.Validators()
	s.carried, s.settled = nil, nil
	maps.DeleteFunc(s.pending, func(address chain.Address, claims []protocol.PendingClaim) bool {
		index, isValidator := validators.IndexOf(address)
		if !isValidator {
			return false
		}
		inForce := height.Claims(validators.At(index).PublicKey).GetInForce(height.Number() - 1)
		return inForce.IsBound() && inForce.Sequence >= claims[0].Sequence
	})
}

// Export returns the whole state in a deterministic order.
func (s *AttesterState) Export() (exported protocol.AttesterRecord) {
	for _, address := range sortAddresses(s.pending) {
		exported.Pending = append(exported.Pending, s.pending[address]...)
	}
	exported.Grants = s.listGrants()
	byHeight := map[int64][]byte{}
	for _, address := range sortAddresses(s.requestHeights) {
		height := s.requestHeights[address]
		byHeight[height] = append(byHeight[height], address[:]...)
	}
	for _, height := range slices.Sorted(maps.Keys(byHeight)) {
		exported.Asked = append(exported.Asked, protocol.Asked{Height: height, Validators: byHeight[height]})
	}
	return exported
}

// exportRecent returns what a retirement at height carries, or false if that is too much.
func (s *AttesterState) exportRecent(height int64) (recent protocol.AttesterRecord, isComplete bool) {
	recent = s.Export()
	// Release 0.4.0 could not verify the signature of a retirement with grants.
	recent.Grants = nil
	if len(recent.Pending) > maxCarriedClaims {
		return protocol.AttesterRecord{}, false
	}
	isOld := func(asked protocol.Asked) bool { return asked.Height < height-carriedRequestHeights }
	recent.Asked = slices.DeleteFunc(recent.Asked, isOld)
	return recent, true
}

func splitAddresses(packed []byte) []chain.Address {
	const addressSize = len(chain.Address{})
	addresses := make([]chain.Address, len(packed)/addressSize)
	for index := range addresses {
		addresses[index] = chain.Address(packed[index*addressSize:])
	}
	return addresses
}

func sortAddresses[Value any](values map[chain.Address]Value) []chain.Address {
	return slices.SortedFunc(maps.Keys(values), func(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) })
}
