package chain

import (
	"sync"

	cmttypes "github.com/cometbft/cometbft/types"
)

// priorityCalculator runs CometBFT's proposer selection on slices of priorities. All heights of one
// membership share its set, because a copy takes an allocation per validator.
type priorityCalculator struct {
	mutex sync.Mutex
	// comet has the priorities and the proposer of the latest call.
	comet *cmttypes.ValidatorSet
}

func readPriorities(target []int64, source *cmttypes.ValidatorSet) {
	for index, validator := range source.Validators {
		target[index] = validator.ProposerPriority
	}
}

func writePriorities(target *cmttypes.ValidatorSet, source []int64) {
	for index, validator := range target.Validators {
		validator.ProposerPriority = source[index]
	}
}

// incrementPriorities advances priorities by one round or height, and returns its proposer.
func (calculator *priorityCalculator) incrementPriorities(priorities []int64) Address {
	calculator.mutex.Lock()
	defer calculator.mutex.Unlock()
	writePriorities(calculator.comet, priorities)
	calculator.comet.IncrementProposerPriority(1)
	readPriorities(priorities, calculator.comet)
	return Address(calculator.comet.Proposer.Address)
}

// copySet returns a set that the caller owns.
func (calculator *priorityCalculator) copySet(priorities []int64, proposerIndex int) *cmttypes.ValidatorSet {
	calculator.mutex.Lock()
	defer calculator.mutex.Unlock()
	comet := calculator.comet.Copy()
	writePriorities(comet, priorities)
	comet.Proposer = comet.Validators[proposerIndex]
	return comet
}
