package proof

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// AttesterSet holds the validators that attest at one height: those of that height, and those of the next.
type AttesterSet struct {
	chainID     string
	genesisHash chain.Hash
	height      int64
	sets        [2]*chain.ValidatorSet
	claims      *chain.ClaimTable
	signatures  *signatureCache
	valid       Memo[struct{}, []Entry]
	// powers is by the offset of the validator set.
	powers Memo[int, Powers]
}

// NewAttesterSet returns the attesters of the height after state. A node assembles evidence with it.
func NewAttesterSet(state *chain.State) *AttesterSet {
	return &AttesterSet{
		chainID: state.ChainID, genesisHash: state.GenesisHash, height: state.Height + 1, claims: state.Claims,
		sets: [2]*chain.ValidatorSet{state.Validators, state.NextValidators}, signatures: &signatureCache{},
	}
}

// Entry is an attestation, whose signature may be invalid, with its author and its challenge.
type Entry struct {
	*protocol.Attestation
	// AttesterIndex is the author's result of FindIndex.
	AttesterIndex int
	Source        *proofpb.Challenge
}

// GetSets returns the validators of the height, and those of the next.
func (s *AttesterSet) GetSets() [2]*chain.ValidatorSet { return s.sets }

// Len returns the bound of attester indexes.
func (s *AttesterSet) Len() int { return s.sets[0].Len() + s.sets[1].Len() }

// FindIndex returns the first index of address among the validators of the height, followed by those of the next.
func (s *AttesterSet) FindIndex(address chain.Address) (int, bool) {
	if index, found := s.sets[0].IndexOf(address); found {
		return index, true
	}
	index, found := s.sets[1].IndexOf(address)
	return s.sets[0].Len() + index, found
}

// At returns the attester at index, which must be below Len.
func (s *AttesterSet) At(index int) chain.Validator {
	if index < s.sets[0].Len() {
		return s.sets[0].At(index)
	}
	return s.sets[1].At(index - s.sets[0].Len())
}

// HashChallenge returns the digest by which an attestation names challenge and its height.
func HashChallenge(height int64, challenge *proofpb.Challenge) chain.Hash {
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(height)), chain.MustMarshal(challenge)...))
}

// DecodeBundle returns the well-formed entries of bundle. Their signatures cover the hash of the next validator set,
// which no header names yet, so an entry is valid only if its author agrees on that set.
func (s *AttesterSet) DecodeBundle(bundle *proofpb.Bundle) []Entry {
	digest := HashChallenge(s.height, bundle.GetChallenge())
	pendingLists := make([][]protocol.PendingClaim, len(bundle.GetPending()))
	for index, list := range bundle.GetPending() {
		// A list that is left out fails the signature check of every attestation that names it.
		if len(list.GetClaims()) <= MaxPendingClaims {
			pendingLists[index], _ = protocol.PendingFromProto(list)
		}
	}
	var entries []Entry
	for _, wire := range bundle.GetEntries() {
		index, pendingIndex := int(wire.GetAttesterIndex()), int(wire.GetPendingIndex())
		if index >= s.Len() || pendingIndex >= len(pendingLists) {
			continue
		}
		attestation, err := protocol.AttestationFromProto(wire.GetAttestation(), digest, pendingLists[pendingIndex])
		if err == nil {
			attestation.NextValidatorsHash = s.sets[1].Hash()
			entries = append(entries, Entry{attestation, index, bundle.GetChallenge()})
		}
	}
	return entries
}

// SelectValid returns the entries that their authors have signed.
func (s *AttesterSet) SelectValid(entries []Entry) []Entry {
	return slices.Clone(s.valid.GetOrCompute(entries, struct{}{}, func() []Entry { return s.verifyEntries(entries) }))
}

func (s *AttesterSet) verifyEntries(entries []Entry) []Entry {
	checks := make([]chain.SignatureCheck, len(entries))
	for offset, entry := range entries {
		set, index := s.sets[0], entry.AttesterIndex
		if index >= set.Len() {
			set, index = s.sets[1], index-set.Len()
		}
		checks[offset] = set.NewSignatureCheck(index, entry.SignBytes(s.chainID, s.genesisHash), entry.Signature)
	}
	valid := make([]Entry, 0, len(entries))
	for offset, isValid := range s.signatures.verifyBatch(checks) {
		if isValid {
			valid = append(valid, entries[offset])
		}
	}
	return valid
}

// CountEntries returns the tally of entries in the validator set of the height plus offset, which is 0 or 1.
func (s *AttesterSet) CountEntries(entries []Entry, offset int) Tally {
	validators := s.sets[offset]
	tally := make(Tally, validators.Len())
	for _, entry := range entries {
		index, found := validators.IndexOf(s.At(entry.AttesterIndex).Address)
		if found && entry.States[offset] > tally[index].State {
			tally[index] = Member{Operator: entry.Operator, State: entry.States[offset]}
		}
	}
	for index := range tally {
		member := &tally[index]
		member.Validator = validators.At(index)
		claims := s.claims.Get(member.PublicKey)
		inForce := claims.GetInForce(s.height + int64(offset))
		member.IsUnclaimed = inForce == nil
		if claim := cmp.Or(inForce, claims.Latest); claim != nil {
			member.Operator = protocol.GetTag(claim.GetOperatorID())
		}
	}
	return tally
}

func (s *AttesterSet) sumPowers(entries []Entry, offset int) Powers {
	return s.powers.GetOrCompute(entries, offset, func() Powers { return s.CountEntries(entries, offset).SumPowers() })
}

// JudgeHalt applies the thresholds in both validator sets. The first shows that the chain has not left the round after
// the attested marks, and the second that it has not left round 0 of the next height.
func (s *AttesterSet) JudgeHalt(entries []Entry) Verdict {
	return min(s.JudgeLock(entries), s.sumPowers(entries, 1).GetVerdict())
}

// JudgeLock applies the thresholds in the set of the height, because only its validators can have locked.
func (s *AttesterSet) JudgeLock(entries []Entry) Verdict {
	return s.sumPowers(entries, 0).GetVerdict()
}

// JudgeQuorum requires more than 2/3 of both validator sets, in any state.
func (s *AttesterSet) JudgeQuorum(entries []Entry) Verdict {
	for offset, validators := range s.sets {
		if !validators.HasQuorum(s.sumPowers(entries, offset).SumAttested()) {
			return Insufficient
		}
	}
	return Sufficient
}

// SelectEntries returns those for which counts is true.
func SelectEntries(entries []Entry, counts func(Entry) bool) []Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return !counts(entry) })
}
