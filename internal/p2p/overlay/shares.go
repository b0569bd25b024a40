package overlay

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// maxSharingNodes of a validator's nodes and sentries divide its power equally, and its others have none. A consensus
// key can endorse any number of nodes.
const maxSharingNodes = 3

// shareTable lists the nodes of each validator in order of precedence.
type shareTable map[chain.Address][]ID

// share is what a node's validators contribute to its rank.
type share struct {
	power int64
	// fraction is the node's weight in a uniform draw of validators, from 0 to 1.
	fraction float64
}

// replace changes the validators of id from previous to current. It keeps its precedence where it has any.
func (t shareTable) replace(id ID, previous, current []chain.Address) {
	for _, validator := range previous {
		if slices.Contains(current, validator) {
			continue
		}
		t[validator] = slices.DeleteFunc(t[validator], func(other ID) bool { return other == id })
		if len(t[validator]) == 0 {
			delete(t, validator)
		}
	}
	for _, validator := range current {
		if !slices.Contains(t[validator], id) {
			t[validator] = append(t[validator], id)
		}
	}
}

// computeShare treats an id that is not in the table as the last node of each of validators.
func (t shareTable) computeShare(id ID, validators []chain.Address, set *chain.ValidatorSet) (total share) {
	for _, validator := range validators {
		nodeCount, position := len(t[validator]), slices.Index(t[validator], id)
		if position < 0 {
			nodeCount, position = nodeCount+1, nodeCount
		}
		if power := SumPower(set, validator); power > 0 && position < maxSharingNodes {
			nodeCount = min(nodeCount, maxSharingNodes)
			total.power += max(1, power/int64(nodeCount))
			total.fraction = max(total.fraction, 1/float64(nodeCount))
		}
	}
	return total
}

// SumPower returns the power of distinct validators in set, which may be nil.
func SumPower(set *chain.ValidatorSet, validators ...chain.Address) (power int64) {
	if set == nil {
		return 0
	}
	for _, validator := range validators {
		if index, isMember := set.IndexOf(validator); isMember {
			power += set.At(index).Power
		}
	}
	return power
}
