package chain

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

// ClaimDelay is the distance from the height that commits a claim to the first at which it is in force.
const ClaimDelay = 2

// MaxClaimEntries keeps the table within one frame to a signer. It exceeds the size of two validator sets.
const MaxClaimEntries = 3 * MaxActiveValidators

// ErrStaleClaim means that a claim does not succeed the validator's latest one.
var ErrStaleClaim = errors.New("stale claim")

// ClaimEntry is what the chain stores for one validator.
type ClaimEntry struct {
	Latest *Claim `json:"latest,omitempty"`
	// EffectiveHeight is the first height at which Latest is in force. Previous, which may be nil, is in force below it.
	EffectiveHeight int64  `json:"effective_height,omitempty"`
	Previous        *Claim `json:"previous,omitempty"`
	// PrunedSequence is set without Latest. It is at or above every claim that a pruned key can have signed.
	PrunedSequence uint64 `json:"pruned_sequence,omitempty"`
}

// GetNextSequence returns the sequence number of the key's next claim.
func (e ClaimEntry) GetNextSequence() uint64 {
	return max(e.Latest.GetSequence(), e.PrunedSequence) + 1
}

// GetInForce returns the claim in force at height, or nil.
func (e ClaimEntry) GetInForce(height int64) *Claim {
	if height >= e.EffectiveHeight {
		return e.Latest
	}
	return e.Previous
}

// ClaimTable is the immutable claim state of all validators.
type ClaimTable struct {
	entries map[PublicKey]ClaimEntry
	// prunedSequence keeps the old claims of a key that returns from being replayed.
	prunedSequence uint64
	hash           Hash
}

// NewClaimTable returns the table in which the genesis claims are in force from height 1.
func NewClaimTable(claims []*Claim) (*ClaimTable, error) {
	entries := make(map[PublicKey]ClaimEntry, len(claims))
	for _, claim := range claims {
		if err := claim.Validate(); err != nil {
			return nil, err
		}
		entries[claim.Validator] = ClaimEntry{Latest: claim.withoutSignatures(), EffectiveHeight: 1}
	}
	return sealClaimTable(entries, 0), nil
}

func sealClaimTable(entries map[PublicKey]ClaimEntry, prunedSequence uint64) *ClaimTable {
	table := &ClaimTable{entries: entries, prunedSequence: prunedSequence}
	table.hash = sha256.Sum256(MustMarshal(table.ToProto()))
	return table
}

// Get returns the entry of validator, which has no claim if it has never claimed or has been pruned.
func (t *ClaimTable) Get(validator PublicKey) ClaimEntry {
	return cmp.Or(t.entries[validator], ClaimEntry{PrunedSequence: t.prunedSequence})
}

// ListValidators yields every key that has claimed, in no particular order.
func (t *ClaimTable) ListValidators() iter.Seq[PublicKey] { return maps.Keys(t.entries) }

// Hash commits to every entry.
func (t *ClaimTable) Hash() Hash { return t.hash }

// Apply returns the table after the block at height, whose claims State.CheckClaim has accepted.
func (t *ClaimTable) Apply(height int64, claims []*Claim) (*ClaimTable, error) {
	if len(claims) == 0 {
		return t, nil
	}
	entries := maps.Clone(t.entries)
	for _, claim := range claims {
		entry := entries[claim.Validator]
		if entry.EffectiveHeight == height+ClaimDelay {
			return nil, fmt.Errorf("block %d has two claims for validator %v", height, claim.Validator.Address())
		}
		entries[claim.Validator] = ClaimEntry{
			Latest: claim.withoutSignatures(), EffectiveHeight: height + ClaimDelay, Previous: entry.Latest,
		}
	}
	return sealClaimTable(entries, t.prunedSequence), nil
}

// Prune drops every key outside the two sets, once the table has more than MaxClaimEntries under rules.
func (t *ClaimTable) Prune(rules RulesVersion, validators, nextValidators *ValidatorSet) *ClaimTable {
	if rules < RulesV2 || len(t.entries) <= MaxClaimEntries {
		return t
	}
	entries := map[PublicKey]ClaimEntry{}
	for _, set := range []*ValidatorSet{validators, nextValidators} {
		for index := range set.Len() {
			key := set.At(index).PublicKey
			if entry, found := t.entries[key]; found {
				entries[key] = entry
			}
		}
	}
	prunedSequence := t.prunedSequence
	for key, entry := range t.entries {
		if _, isKept := entries[key]; !isKept {
			// The successor of the latest claim may be signed too.
			prunedSequence = max(prunedSequence, entry.GetNextSequence())
		}
	}
	return sealClaimTable(entries, prunedSequence)
}

// CheckClaim reports whether claim may be committed in the block after state.
func (s *State) CheckClaim(claim *Claim) error { return s.CheckClaims([]*Claim{claim}) }

// CheckClaims reports whether claims may be committed together in the block after state.
func (s *State) CheckClaims(claims []*Claim) error {
	batch := claimBatch{chainID: s.ChainID, genesisHash: s.GenesisHash}
	claimants := make(map[PublicKey]bool, len(claims))
	for _, claim := range claims {
		if claimants[claim.Validator] {
			return fmt.Errorf("block has two claims for validator %v", claim.Validator.Address())
		}
		claimants[claim.Validator] = true
		entry := s.Claims.Get(claim.Validator)
		if err := cmp.Or(s.checkSuccession(entry, claim), batch.addClaim(claim, entry.Latest)); err != nil {
			return err
		}
	}
	return batch.verifySignatures()
}

func (s *State) checkSuccession(entry ClaimEntry, claim *Claim) error {
	address := claim.Validator.Address()
	if _, found := s.NextValidators.IndexOf(address); !found && entry.Latest == nil {
		return fmt.Errorf("first claim names %v, which is not a validator at height %d", address, s.Height+2)
	}
	if expected := entry.GetNextSequence(); claim.Sequence != expected {
		return fmt.Errorf("%w: validator %v has sequence %d, expected %d", ErrStaleClaim, address, claim.Sequence, expected)
	}
	if !claim.OperatorID.IsZero() && s.Rules < RulesV2 {
		return fmt.Errorf("claim of validator %v has an operator ID, which needs rules version %d", address, RulesV2)
	}
	if entry.EffectiveHeight > s.Height+1 {
		return fmt.Errorf("latest claim of validator %v is not in force before height %d", address, entry.EffectiveHeight)
	}
	return nil
}

// ToProto converts the table to its wire form, ordered by validator key.
func (t *ClaimTable) ToProto() *chainpb.ClaimTable {
	wire := &chainpb.ClaimTable{PrunedSequence: t.prunedSequence}
	compareKeys := func(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) }
	for _, validator := range slices.SortedFunc(maps.Keys(t.entries), compareKeys) {
		entry := t.entries[validator]
		wire.Entries = append(wire.Entries, &chainpb.ClaimEntry{
			Latest: entry.Latest.ToProto(), EffectiveHeight: entry.EffectiveHeight, Previous: entry.Previous.ToProto(),
		})
	}
	return wire
}

// ClaimTableFromProto checks the structure of a wire table and converts it.
func ClaimTableFromProto(wire *chainpb.ClaimTable) (*ClaimTable, error) {
	entries := make(map[PublicKey]ClaimEntry, len(wire.GetEntries()))
	for _, wireEntry := range wire.GetEntries() {
		latest, err := ClaimFromProto(wireEntry.GetLatest())
		if err != nil {
			return nil, err
		}
		entry := ClaimEntry{Latest: latest, EffectiveHeight: wireEntry.GetEffectiveHeight()}
		if wireEntry.GetPrevious() != nil {
			if entry.Previous, err = ClaimFromProto(wireEntry.GetPrevious()); err != nil {
				return nil, err
			}
		}
		entries[latest.Validator] = entry
	}
	return sealClaimTable(entries, wire.GetPrunedSequence()), nil
}
