package p2p

import (
	"cmp"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// maxRankedNodes of each validator, a primary and a standby, rank by its stake. A consensus key can
// endorse any number of nodes, so the others rank like nodes that no validator has endorsed.
const maxRankedNodes = 2

// Candidate is a node that may become a relay.
type Candidate struct {
	ID ID
	// Endorser is the validator that has endorsed the node, or zero.
	Endorser chain.Address
	// IsFailing is set if the last dial failed. Retired nodes must not take the rank of their validator's live ones.
	IsFailing bool
}

// RankCandidates returns items in their order of preference as relays: the nodes of validators by
// descending power, and then the rest by ascending ID. IDs are free, so they decide nothing before stake.
func RankCandidates[Item any](items []Item, validators *chain.ValidatorSet, getCandidate func(Item) Candidate) []Item {
	type rankedItem struct {
		item Item
		Candidate
		validatorIndex int
	}
	ranked := make([]rankedItem, len(items))
	for index, item := range items {
		candidate := getCandidate(item)
		ranked[index] = rankedItem{item, candidate, findValidatorIndex(validators, candidate.Endorser)}
	}
	compareRanks := func(first, second rankedItem) int {
		if order := cmp.Compare(first.validatorIndex, second.validatorIndex); order != 0 {
			return order
		}
		return first.ID.Compare(second.ID)
	}
	slices.SortFunc(ranked, compareRanks)
	rankedCounts := make(map[int]int, len(ranked))
	for _, isFailing := range []bool{false, true} {
		for index := range ranked {
			if entry := &ranked[index]; entry.IsFailing == isFailing {
				rankedCounts[entry.validatorIndex]++
				if rankedCounts[entry.validatorIndex] > maxRankedNodes {
					entry.validatorIndex = chain.MaxValidators
				}
			}
		}
	}
	slices.SortFunc(ranked, compareRanks)
	result := make([]Item, len(ranked))
	for index, entry := range ranked {
		result[index] = entry.item
	}
	return result
}

// findValidatorIndex returns MaxValidators for an address outside validators, which may be nil.
func findValidatorIndex(validators *chain.ValidatorSet, address chain.Address) int {
	if validators != nil {
		if index, isMember := validators.IndexOf(address); isMember {
			return index
		}
	}
	return chain.MaxValidators
}
