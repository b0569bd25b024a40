package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
)

// Round describes one round of a height, from the times at which signers released its signatures.
// Times are in seconds after the first commit of the previous height.
type Round struct {
	// Proposer is 0, and ProposedAfter nil, if no proposal was signed.
	Proposer      int      `json:"proposer"`
	ProposedAfter *float64 `json:"proposed_after_s"`
	Prevotes      Votes    `json:"prevotes"`
	Precommits    Votes    `json:"precommits"`
	// Failure is empty for the round that decided.
	Failure string `json:"failure,omitempty"`
}

// Votes describes the votes of one step. Shares are fractions of the total power.
type Votes struct {
	BlockShare float64 `json:"block_share"`
	NilShare   float64 `json:"nil_share"`
	// QuorumAfter is when over two thirds had signed any vote, and FirstNilAfter when the first nil vote was signed.
	QuorumAfter   *float64 `json:"quorum_after_s"`
	FirstNilAfter *float64 `json:"first_nil_after_s"`

	hasBlockQuorum bool
}

// explainHeight adds the proposer and the rounds to the description of a height.
func (c *checker) explainHeight(detail *Height) {
	height := detail.Height
	detail.Proposer = c.findProposer(height)
	start, validators := cmp.Or(c.commitTimes[height-1], c.run.Start), c.validators[c.commits[height][0].ValidatorsHash]
	for number := range detail.Round + 1 {
		getPosition := func(step chain.Step) chain.Position {
			return chain.Position{Height: height, Round: number, Step: step}
		}
		round := Round{
			Prevotes:   c.summarizeVotes(getPosition(chain.StepPrevote), validators, start),
			Precommits: c.summarizeVotes(getPosition(chain.StepPrecommit), validators, start),
		}
		for _, key := range validators.Keys {
			if values := c.signatures[slot{key, getPosition(chain.StepProposal)}]; len(values) > 0 {
				round.Proposer, round.ProposedAfter = c.numbers[key], new(roundSeconds(values[0].time.Sub(start)))
			}
		}
		if number < detail.Round {
			round.Failure = round.describeFailure()
		}
		detail.Rounds = append(detail.Rounds, round)
	}
}

// summarizeVotes counts one vote of each validator.
func (c *checker) summarizeVotes(position chain.Position, validators history.Validators, start history.Time) Votes {
	type vote struct {
		signedValue
		power int64
	}
	var votes []vote
	var totalPower, signedPower int64
	for index, key := range validators.Keys {
		totalPower += validators.Powers[index]
		if values := c.signatures[slot{key, position}]; len(values) > 0 {
			votes = append(votes, vote{values[0], validators.Powers[index]})
		}
	}
	slices.SortFunc(votes, func(first, second vote) int { return cmp.Compare(first.time, second.time) })
	var summary Votes
	powerByBlock := map[chain.Hash]int64{}
	for _, vote := range votes {
		signedPower += vote.power
		powerByBlock[vote.block] += vote.power
		seconds, share := roundSeconds(vote.time.Sub(start)), float64(powerByBlock[vote.block])/float64(totalPower)
		if 3*signedPower > 2*totalPower {
			summary.QuorumAfter = cmp.Or(summary.QuorumAfter, &seconds)
		}
		if vote.block == (chain.Hash{}) {
			summary.NilShare, summary.FirstNilAfter = share, cmp.Or(summary.FirstNilAfter, &seconds)
		} else if share > summary.BlockShare {
			summary.BlockShare, summary.hasBlockQuorum = share, 3*powerByBlock[vote.block] > 2*totalPower
		}
	}
	return summary
}

// describeFailure names the first step at which a round lacked what a decision needs.
func (r Round) describeFailure() string {
	switch {
	case r.ProposedAfter == nil:
		return "no proposal was signed"
	case r.Prevotes.QuorumAfter == nil:
		return "too little power prevoted"
	case !r.Prevotes.hasBlockQuorum && r.Prevotes.FirstNilAfter != nil && *r.Prevotes.FirstNilAfter < *r.ProposedAfter:
		return "the proposal was signed after the first nil prevotes"
	case !r.Prevotes.hasBlockQuorum:
		return "the block arrived too late for a polka, or was rejected"
	case !r.Precommits.hasBlockQuorum:
		return "too little power precommitted the block of the polka"
	default:
		return "a quorum precommitted the block, but a later round's commit arrived first"
	}
}

func (r Round) String() string {
	text := fmt.Sprintf("proposal %s; prevotes %v; precommits %v", formatOptionalSeconds(r.ProposedAfter), r.Prevotes,
		r.Precommits)
	if r.Failure != "" {
		text += ": " + r.Failure
	}
	return text
}

func (v Votes) String() string {
	return fmt.Sprintf("%s (%.0f%% block, %.0f%% nil)", formatOptionalSeconds(v.QuorumAfter), 100*v.BlockShare,
		100*v.NilShare)
}
