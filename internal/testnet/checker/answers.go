package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// checkAnswers is the part of check 5 that no node's answers go back in height, across its restarts and restores.
func (c *checker) checkAnswers() (failures []string) {
	slices.SortStableFunc(c.answers, func(a, b history.Answer) int { return cmp.Compare(a.Time, b.Time) })
	lastAnswers := map[string]history.Answer{}
	for _, answer := range c.answers {
		if last := lastAnswers[answer.Node]; answer.Height < last.Height {
			failures = append(failures, fmt.Sprintf("%s answered at height %d at %.1f s, and then at height %d at %.1f s",
				answer.Node, last.Height, c.toSeconds(last.Time), answer.Height, c.toSeconds(answer.Time)))
		}
		lastAnswers[answer.Node] = answer
	}
	return failures
}

// checkRecovered exempts only equivocators' keys, which leave the validator set.
func (c *checker) checkRecovered(window scenario.Expectation) (summary string, failures []string) {
	heights := c.listHeights(c.toTime(window.From), c.toTime(window.To))
	if len(heights) == 0 {
		return "no commit", []string{"no block was committed"}
	}
	equivocators, signingKeyCount := c.listEquivocators(), 0
	for _, key := range c.run.Keys {
		if slices.ContainsFunc(heights, func(height int64) bool { return c.hasSigned(key, c.commits[height][0]) }) {
			signingKeyCount++
		} else if !equivocators[key] {
			failures = append(failures, fmt.Sprintf("%s signed none of %d blocks", c.describeKey(key), len(heights)))
		}
	}
	hasAnswered := map[string]bool{}
	for _, answer := range c.answers {
		if answer.Height >= heights[0] && answer.Time <= c.toTime(window.To) {
			hasAnswered[answer.Node] = true
		}
	}
	for _, process := range c.layout.Processes {
		if process.IsNode() && !process.IsClone() && !hasAnswered[process.Name] {
			failures = append(failures,
				fmt.Sprintf("%s answered no state query at height %d or above", process.Name, heights[0]))
		}
	}
	return fmt.Sprintf("%d keys signed, %d nodes answered", signingKeyCount, len(hasAnswered)), failures
}

// hasSigned reports whether the history has the key's precommit for the block and round of commit.
func (c *checker) hasSigned(key chain.PublicKey, commit history.Commit) bool {
	position := chain.Position{Height: commit.Height, Round: commit.Round, Step: chain.StepPrecommit}
	isForBlock := func(value signedValue) bool { return value.block == commit.BlockHash }
	return slices.ContainsFunc(c.signatures[slot{key, position}], isForBlock)
}
