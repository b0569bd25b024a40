package checker

import (
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
)

// measureSignedShare finds the operator's worst key, and returns the blocks that any of its keys missed.
func (c *checker) measureSignedShare(figures *Figures, heights []int64) (missed []MissedBlock) {
	figures.WorstKeySignedShare = 1
	// The final block has no successor to record its commit.
	// Nor does a block whose successor was decided but never executed.
	finalHeight := slices.Max(append(c.listHeights(c.run.Start, c.toTime(c.run.Scenario.Duration)), 0))
	heights = slices.DeleteFunc(slices.Clone(heights), func(height int64) bool {
		return height == finalHeight || (height == finalHeight-1 && c.blocks[height+1].Height == 0)
	})
	numbers := c.run.Scenario.Operator.ListValidators()
	if len(heights) == 0 && len(numbers) > 0 {
		figures.WorstKeySignedShare = 0
		return nil
	}
	missedByHeight := map[int64]*MissedBlock{}
	for _, number := range numbers {
		key, missedCount, runLength := c.run.Keys[number-1], 0, 0
		for _, height := range heights {
			commit := c.commits[height][0]
			index := slices.Index(c.validators[commit.ValidatorsHash].Keys, key)
			if c.blocks[height+1].LastCommit.Has(index) {
				runLength = 0
				continue
			}
			missedCount, runLength = missedCount+1, runLength+1
			figures.LongestMissedRun = max(figures.LongestMissedRun, runLength)
			if missedByHeight[height] == nil {
				missedByHeight[height] = &MissedBlock{Height: height, At: c.toSeconds(c.commitTimes[height])}
			}
			c.addMissedKey(missedByHeight[height], number, commit)
		}
		figures.WorstKeySignedShare = min(figures.WorstKeySignedShare, 1-float64(missedCount)/float64(len(heights)))
	}
	for _, height := range slices.Sorted(maps.Keys(missedByHeight)) {
		missed = append(missed, *missedByHeight[height])
	}
	return missed
}

// addMissedKey classifies a miss by what the key signed in the commit's round.
func (c *checker) addMissedKey(missed *MissedBlock, number int, commit history.Commit) {
	position := chain.Position{Height: commit.Height, Round: commit.Round, Step: chain.StepPrecommit}
	switch values := c.signatures[slot{c.run.Keys[number-1], position}]; {
	case len(values) == 0:
		missed.Unsigned = append(missed.Unsigned, number)
	case values[0].block != commit.BlockHash:
		missed.SignedNil = append(missed.SignedNil, number)
	default:
		missed.Omitted = append(missed.Omitted, number)
		missed.OmittedDelay = max(missed.OmittedDelay, roundSeconds(values[0].time.Sub(c.commitTimes[commit.Height])))
		missed.NextProposer = c.findProposer(commit.Height + 1)
	}
}

// findProposer returns the validator number of a block's proposer, or 0.
func (c *checker) findProposer(height int64) int {
	proposer := c.blocks[height].Proposer
	return 1 + slices.IndexFunc(c.run.Keys, func(key chain.PublicKey) bool { return key.Address() == proposer })
}
