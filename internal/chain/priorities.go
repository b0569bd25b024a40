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
func (c *priorityCalculator) incrementPriorities(priorities []int64) Address {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	writePriorities(c.comet, priorities)
	c.comet.IncrementProposerPriority(1)
	readPriorities(priorities, c.comet)
	return Address(c.comet.Proposer.Address)
}

// copySet returns a set that the caller owns.
func (c *priorityCalculator) copySet(priorities []int64, proposerIndex int) *cmttypes.ValidatorSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	comet := c.comet.Copy()
	writePriorities(comet, priorities)
	comet.Proposer = comet.Validators[proposerIndex]
	return comet
}
