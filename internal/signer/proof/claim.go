package proof

import (
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Custody is what a replica knows about the claims of one key, from a Height or from its administrator.
type Custody struct {
	ChainID     string
	GenesisHash chain.Hash
	Claims      chain.ClaimEntry
	signatures  *signatureCache
}

// Claim is an authorized successor of a claim on the chain. It may have been committed.
type Claim struct{ claim, predecessor *chain.Claim }

func (c *Claim) isMigration() bool {
	return c.predecessor.IsBound() && c.predecessor.ClusterID != c.claim.ClusterID
}

// VerifyClaim verifies that claim succeeds one of the two claims of custody.
func VerifyClaim(custody Custody, claim *chain.Claim) (*Claim, error) {
	if claim == nil {
		return nil, errors.New("claim is missing")
	}
	if err := claim.Validate(); err != nil {
		return nil, err
	}
	entry := custody.Claims
	verified := &Claim{claim: claim, predecessor: entry.Latest}
	if claim.Sequence == entry.Latest.GetSequence() {
		verified.predecessor = entry.Previous
	}
	if predecessor := verified.predecessor; predecessor == nil || predecessor.Validator != claim.Validator ||
		predecessor.Sequence+1 != claim.Sequence {
		return nil, fmt.Errorf("claim %d of validator %v has no known predecessor: the key's latest claim is %d",
			claim.Sequence, claim.Validator.Address(), entry.Latest.GetSequence())
	}
	// The chain does not keep the signatures of a committed claim.
	if entry.Latest.HasSameContent(claim) {
		return verified, nil
	}
	signBytes := claim.SignBytes(custody.ChainID, custody.GenesisHash)
	checks := make([]chain.SignatureCheck, len(claim.Signatures))
	for index, signature := range claim.Signatures {
		checks[index] = chain.SignatureCheck{
			Key: signature.Signer, SignBytes: signBytes, Signature: signature.Signature,
		}
	}
	if !claim.IsFullySigned(verified.predecessor) || slices.Contains(custody.signatures.verifyBatch(checks), false) {
		return nil, fmt.Errorf("claim %d of validator %v lacks valid signatures by its consensus key or by a majority "+
			"of its registered replica keys", claim.Sequence, claim.Validator.Address())
	}
	return verified, nil
}

// CountCosigners returns the number of members of claim, other than the one at ownIndex, that have signed it.
func CountCosigners(custody Custody, claim *chain.Claim, ownIndex int) (count int) {
	signBytes := claim.SignBytes(custody.ChainID, custody.GenesisHash)
	for index := range protocol.MaxReplicas {
		key := claim.GetMember(index).ReplicaKey
		found := slices.IndexFunc(claim.Signatures, func(s chain.ClaimSignature) bool { return s.Signer == key })
		if index != ownIndex && found >= 0 && IsSignedByReplica(key, signBytes, claim.Signatures[found].Signature) {
			count++
		}
	}
	return count
}

// Storage shows that more than 2/3 have stored the claim of a migration, and no other cluster's.
type Storage struct {
	claim     *chain.Claim
	attesters *AttesterSet
	entries   []Entry
	// previousValidators are those of the height below the attestations.
	previousValidators *chain.ValidatorSet
}

// Claim returns the stored claim.
func (s *Storage) Claim() *chain.Claim { return s.claim }

// GetHeight returns the height of the attestations.
func (s *Storage) GetHeight() int64 { return s.attesters.height }

// IsUncontested reports whether a source that retired at retiredHeight cannot have completed a halt proof since.
// After a restore it could do so one height lower at the earliest. Such a proof needs the validators of retiredHeight,
// and a later set may have heard nothing of it.
func (s *Storage) IsUncontested(retiredHeight int64) bool {
	entries := SelectEntries(s.entries, s.attesters.NewUncontestedFilter(s.claim, retiredHeight))
	includesRetiredSet := s.GetHeight() <= retiredHeight ||
		s.GetHeight() == retiredHeight+1 && s.hasQuorum(entries, s.previousValidators)
	return includesRetiredSet && s.attesters.JudgeQuorum(entries) == Sufficient
}

// GetSets returns the validators of the attestations' height, and those of the next.
func (s *Storage) GetSets() [2]*chain.ValidatorSet { return s.attesters.sets }

// CoversValidators reports whether more than 2/3 of validators have stored the claim before any request of the source
// above coveredHeight.
func (s *Storage) CoversValidators(validators *chain.ValidatorSet, coveredHeight int64) bool {
	return s.hasQuorum(SelectEntries(s.entries, NewRenewalFilter(s.claim, coveredHeight)), validators)
}

func (s *Storage) hasQuorum(entries []Entry, validators *chain.ValidatorSet) bool {
	powers := make([]int64, validators.Len())
	for _, entry := range entries {
		index, isValidator := validators.IndexOf(s.attesters.At(entry.AttesterIndex).Address)
		if isValidator && max(entry.States[0], entry.States[1]) > protocol.StateNone {
			powers[index] = validators.At(index).Power
		}
	}
	var totalPower int64
	for _, power := range powers {
		totalPower += power
	}
	return validators.HasQuorum(totalPower)
}

// VerifyStorage verifies that more than 2/3 of both validator sets have stored claim.
func VerifyStorage(height *Height, claim *Claim, encoded []byte) (*Storage, error) {
	decoded, err := decodeEvidence(height, encoded)
	if err != nil {
		return nil, err
	}
	entries := decoded.selectValid(NewStorageFilter(claim.claim))
	if decoded.attesters.JudgeQuorum(entries) == Insufficient {
		return nil, fmt.Errorf("storage of claim %d at height %d: %w", claim.claim.Sequence, height.number,
			ErrInsufficient)
	}
	return &Storage{
		claim: claim.claim, attesters: decoded.attesters, entries: entries, previousValidators: height.previousValidators,
	}, nil
}

// NewStorageFilter returns the test of whether an entry's author has stored claim, and no rival.
func NewStorageFilter(claim *chain.Claim) func(Entry) bool {
	return newPendingFilter(claim, protocol.NotStored)
}

// NewRenewalFilter adds to NewStorageFilter the condition of Storage.CoversValidators.
func NewRenewalFilter(claim *chain.Claim, coveredHeight int64) func(Entry) bool {
	return newPendingFilter(claim, coveredHeight+1)
}

// NewUncontestedFilter adds to NewStorageFilter the condition of Storage.IsUncontested.
func (s *AttesterSet) NewUncontestedFilter(claim *chain.Claim, retiredHeight int64) func(Entry) bool {
	hasNoRequest := newPendingFilter(claim, max(retiredHeight-1, 1))
	return func(entry Entry) bool {
		// An attester that has changed its cluster since then has forgotten the source's requests.
		effectiveHeight := s.claims.Get(s.At(entry.AttesterIndex).PublicKey).EffectiveHeight
		return min(effectiveHeight, s.height) <= retiredHeight && hasNoRequest(entry)
	}
}

func newPendingFilter(claim *chain.Claim, askedBelow int64) func(Entry) bool {
	target := protocol.HashTarget(claim)
	return memoizeByPending(func(entry Entry) bool {
		pending := entry.findPending(claim.Validator, claim.Sequence)
		return len(pending) == 1 && pending[0].Target == target && pending[0].AskedHeight < askedBelow
	})
}
