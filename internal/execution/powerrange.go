package execution

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

// powerRange bounds each validator's power in the sets since the last link. A restored signer may trust any of them.
type powerRange struct {
	// The sets are those of the heights above linkHeight, through lastHeight.
	linkHeight, lastHeight int64
	lastHash               chain.Hash
	hasChanged             bool
	// minPowers omits a validator that one of the sets lacks.
	minPowers, maxPowers map[chain.Address]int64
}

// checkCommit reports whether commit, that of the last block of state, is known to be a quorum of every set since link.
func (r *powerRange) checkCommit(link *store.Link, state *chain.State, commit *chain.VoteGroup) bool {
	signers, isContinuous := state.LastValidators, r.linkHeight == link.Header.Height && r.lastHeight == state.Height-1
	if !isContinuous {
		*r = powerRange{linkHeight: link.Header.Height, maxPowers: map[chain.Address]int64{}}
		r.addSet(link.NextValidators)
	}
	r.addSet(signers)
	r.lastHeight = state.Height
	switch {
	case !isContinuous && state.Height > r.linkHeight+2:
		return false // A restart has lost the sets in between.
	case !r.hasChanged:
		return true
	}
	var signedPower, absentPower int64
	for _, power := range r.maxPowers {
		absentPower += power
	}
	for index := range commit.Signers.All() {
		address := signers.At(index).Address
		signedPower, absentPower = signedPower+r.minPowers[address], absentPower-r.maxPowers[address]
	}
	return 0 <= absentPower && absentPower < (signedPower+1)/2
}

func (r *powerRange) addSet(validators *chain.ValidatorSet) {
	if validators.Hash() == r.lastHash {
		return
	}
	r.hasChanged, r.lastHash = !r.lastHash.IsZero(), validators.Hash()
	minPowers := make(map[chain.Address]int64, validators.Len())
	for index := range validators.Len() {
		address, power := validators.At(index).Address, validators.At(index).Power
		r.maxPowers[address] = max(r.maxPowers[address], power)
		if r.hasChanged {
			power = min(power, r.minPowers[address])
		}
		minPowers[address] = power
	}
	r.minPowers = minPowers
}
