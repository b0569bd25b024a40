package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// listEquivocators returns the keys of the outsiders that the timeline tells to equivocate.
func (c *checker) listEquivocators() map[chain.PublicKey]bool {
	keys := map[chain.PublicKey]bool{}
	if c.run == nil || !c.run.Scenario.HasEvent(scenario.Equivocate) {
		return keys
	}
	for _, event := range c.run.Scenario.Timeline {
		if event.Do != scenario.Equivocate {
			continue
		}
		processes, _ := c.layout.Select(event.Who) // The scenario is valid, and so are its selectors.
		for _, process := range processes {
			if process.Role == layout.RoleOutsiderNode {
				keys[c.run.Keys[process.Validator-1]] = true
			}
		}
	}
	return keys
}

// checkSignatures is check 1: no key signs two byte strings in one slot.
func (c *checker) checkSignatures() (failures []string) {
	equivocators := c.listEquivocators()
	for slot, values := range c.signatures {
		c.report.SignatureCount += len(values)
		switch {
		case len(values) == 1:
		case equivocators[slot.key]:
			c.report.EquivocationCount++
		default:
			c.report.ConflictingSignatures++
			failures = append(failures, fmt.Sprintf(
				"double signature: %s signed %d messages at %v: block %.12s from %s, block %.12s from %s",
				c.describeKey(slot.key), len(values), slot.position, values[0].block, values[0].signer, values[1].block,
				values[1].signer))
		}
	}
	slices.Sort(failures)
	return failures
}

// checkForks is the first half of check 2: all commits at a height are for one block.
func (c *checker) checkForks() (failures []string) {
	for _, height := range slices.Sorted(maps.Keys(c.commits)) {
		commits := c.commits[height]
		if index := slices.IndexFunc(commits,
			func(commit history.Commit) bool { return commit.BlockHash != commits[0].BlockHash }); index >= 0 {
			c.report.Forks++
			failures = append(failures, fmt.Sprintf("fork at height %d: %s committed %v, %s committed %v",
				height, commits[0].Node, commits[0].BlockHash, commits[index].Node, commits[index].BlockHash))
		}
	}
	return failures
}

// checkQuorums is the second half of check 2: every commit carries more than two thirds of the power.
func (c *checker) checkQuorums() (failures []string) {
	lastDetailedHeight := slices.Max(append(slices.Collect(maps.Keys(c.blocks)), 0))
	for _, height := range slices.Sorted(maps.Keys(c.commits)) {
		for _, commit := range c.commits[height] {
			set, found := c.validators[commit.ValidatorsHash]
			if !found {
				// Across hosts, the nodes that record details may stop a block or two before the others.
				if !c.run.MultiHost || height <= lastDetailedHeight {
					failures = append(failures, fmt.Sprintf("%s committed height %d under validator set %v, which the history lacks",
						commit.Node, height, commit.ValidatorsHash))
				}
				continue
			}
			var signedPower, totalPower int64
			for index, power := range set.Powers {
				if totalPower += power; commit.Signers.Has(index) {
					signedPower += power
				}
			}
			if commit.Signers == nil {
				signedPower = commit.Power
			}
			if 3*signedPower <= 2*totalPower {
				failures = append(failures, fmt.Sprintf("%s committed height %d with power %d of %d, expected more than two thirds",
					commit.Node, height, signedPower, totalPower))
			}
		}
	}
	return failures
}

// checkStates is the part of check 4 that nodes agree on state at equal heights.
func (c *checker) checkStates() (failures []string) {
	for _, height := range slices.Sorted(maps.Keys(c.states)) {
		states := c.states[height]
		// A compact history has only the start of each hash.
		isDifferent := func(state history.State) bool {
			return !strings.HasPrefix(state.AppHash, states[0].AppHash) && !strings.HasPrefix(states[0].AppHash, state.AppHash)
		}
		if index := slices.IndexFunc(states, isDifferent); index >= 0 {
			failures = append(failures, fmt.Sprintf("state differs at height %d: %s has %s, %s has %s",
				height, states[0].Node, states[0].AppHash, states[index].Node, states[index].AppHash))
		}
	}
	return failures
}

// checkTransfers is the rest of check 4: the load's ledger, and that clients were told of the blocks that
// nodes committed.
func (c *checker) checkTransfers() []string {
	if !c.hasLoad {
		if c.run != nil && c.run.Scenario.Transactions.PerSecond > 0 {
			return []string{"the history has no record of the load"}
		}
		return nil
	}
	commitTimes := make(map[int64]time.Time, len(c.commitTimes))
	for height, instant := range c.commitTimes {
		commitTimes[height] = time.Unix(0, int64(instant))
	}
	result := c.load.Finish(commitTimes)
	c.transfers = result
	failures := result.Failures
	for _, height := range slices.Sorted(maps.Keys(result.BlockHashes)) {
		reported, commits := result.BlockHashes[height], c.commits[height]
		if len(commits) == 0 || commits[0].BlockHash.String() != reported {
			failures = append(failures, fmt.Sprintf("a client was told of block %s at height %d, which no node committed",
				reported, height))
		}
	}
	return failures
}

// checkStakes verifies that each equivocator was slashed and tombstoned, and that no other validator was tombstoned.
func (c *checker) checkStakes() (failures []string) {
	equivocators, stakes := c.listEquivocators(), map[chain.PublicKey]history.Stake{}
	for _, stake := range c.stakes {
		stakes[stake.PublicKey] = stake
	}
	for _, key := range c.run.Keys {
		stake := stakes[key]
		if stake.Tombstoned {
			c.report.Tombstoned = append(c.report.Tombstoned, c.numbers[key])
		}
		switch {
		case equivocators[key] && (!stake.Slashed || !stake.Tombstoned):
			failures = append(failures, fmt.Sprintf("%s equivocated, but has slashed=%t and tombstoned=%t", c.describeKey(key),
				stake.Slashed, stake.Tombstoned))
		case !equivocators[key] && stake.Tombstoned:
			failures = append(failures, fmt.Sprintf("%s was tombstoned, but did not equivocate", c.describeKey(key)))
		}
	}
	return failures
}

// checkProcesses verifies that every event was applied, and that no process crashed.
func (c *checker) checkProcesses() (failures []string) {
	for _, event := range c.events {
		if event.Error != "" {
			failures = append(failures, fmt.Sprintf("at %.1f s, %s failed: %s", c.toSeconds(event.Time), event.Description,
				event.Error))
		}
	}
	for _, exit := range c.exits {
		failures = append(failures, fmt.Sprintf("at %.1f s, %s exited by itself: %s", c.toSeconds(exit.Time), exit.Process,
			exit.Reason))
	}
	return failures
}
