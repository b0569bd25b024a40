package checker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// listEquivocators returns the keys of the outsiders that the timeline tells to equivocate.
func (checker *checker) listEquivocators() map[chain.PublicKey]bool {
	keys := map[chain.PublicKey]bool{}
	if checker.run == nil || !checker.run.Scenario.HasEvent(scenario.Equivocate) {
		return keys
	}
	// The scenario is valid, so neither its layout nor its selectors can fail.
	network, _ := layout.New(checker.run.Scenario)
	for _, event := range checker.run.Scenario.Timeline {
		if event.Do != scenario.Equivocate {
			continue
		}
		processes, _ := network.Select(event.Who)
		for _, process := range processes {
			if process.Role == layout.RoleOutsiderNode {
				keys[checker.run.Keys[process.Validator-1]] = true
			}
		}
	}
	return keys
}

// checkSignatures is check 1: no key signs two byte strings in one slot.
func (checker *checker) checkSignatures() (failures []string) {
	equivocators := checker.listEquivocators()
	for slot, values := range checker.signatures {
		checker.report.SignatureCount += len(values)
		switch {
		case len(values) == 1:
		case equivocators[slot.key]:
			checker.report.EquivocationCount++
		default:
			checker.report.ConflictingSignatures++
			failures = append(failures, fmt.Sprintf("double signature: %s signed %d messages at %v: block %.12s from %s, block %.12s from %s",
				checker.describeKey(slot.key), len(values), slot.position, values[0].block, values[0].signer, values[1].block, values[1].signer))
		}
	}
	slices.Sort(failures)
	return failures
}

// checkForks is the first half of check 2: all commits at a height are for one block.
func (checker *checker) checkForks() (failures []string) {
	for _, height := range slices.Sorted(maps.Keys(checker.commits)) {
		commits := checker.commits[height]
		if index := slices.IndexFunc(commits, func(commit history.Commit) bool { return commit.BlockHash != commits[0].BlockHash }); index >= 0 {
			checker.report.Forks++
			failures = append(failures, fmt.Sprintf("fork at height %d: %s committed %v, %s committed %v",
				height, commits[0].Node, commits[0].BlockHash, commits[index].Node, commits[index].BlockHash))
		}
	}
	return failures
}

// checkQuorums is the second half of check 2: every commit carries more than two thirds of the power.
func (checker *checker) checkQuorums() (failures []string) {
	lastDetailedHeight := slices.Max(append(slices.Collect(maps.Keys(checker.blocks)), 0))
	for _, height := range slices.Sorted(maps.Keys(checker.commits)) {
		for _, commit := range checker.commits[height] {
			set, found := checker.validators[commit.ValidatorsHash]
			if !found {
				// Across hosts, the nodes that record details may stop a block or two before the others.
				if !checker.run.MultiHost || height <= lastDetailedHeight {
					failures = append(failures, fmt.Sprintf("%s committed height %d under validator set %v, which the history lacks", commit.Node, height, commit.ValidatorsHash))
				}
				continue
			}
			var signedPower, totalPower int64
			for index, power := range set.Powers {
				if totalPower += power; commit.Signers.Has(index) {
					signedPower += power
				}
			}
			if 3*signedPower <= 2*totalPower {
				failures = append(failures, fmt.Sprintf("%s committed height %d with power %d of %d, expected more than two thirds", commit.Node, height, signedPower, totalPower))
			}
		}
	}
	return failures
}

// checkCompleteness verifies that the history has the signature behind each precommit in a commit.
// Without that, a signer that bypassed the recorder would pass check 1.
func (checker *checker) checkCompleteness() (failures []string) {
	for _, height := range slices.Sorted(maps.Keys(checker.commits)) {
		checkedSigners := map[int32]chain.Bitmap{}
		for _, commit := range checker.commits[height] {
			keys, checked := checker.validators[commit.ValidatorsHash].Keys, checkedSigners[commit.Round]
			position := chain.Position{Height: height, Round: commit.Round, Step: chain.StepPrecommit}
			for index := range commit.Signers.Without(checked).All() {
				if index < len(keys) && !slices.ContainsFunc(checker.signatures[slot{keys[index], position}],
					func(value signedValue) bool { return value.block == commit.BlockHash }) {
					failures = append(failures, fmt.Sprintf("the commit of %s counts %s at %v, but no signer recorded that signature",
						commit.Node, checker.describeKey(keys[index]), position))
				}
			}
			checked.Merge(commit.Signers)
			checkedSigners[commit.Round] = checked
		}
	}
	checker.report.UnrecordedPrecommits = len(failures)
	if checker.run.MultiHost {
		return nil // The history of a destroyed host is lost; the report gives the count.
	}
	return failures
}

// checkStates is the part of check 4 that nodes agree on state at equal heights.
func (checker *checker) checkStates() (failures []string) {
	for _, height := range slices.Sorted(maps.Keys(checker.states)) {
		states := checker.states[height]
		if index := slices.IndexFunc(states, func(state history.State) bool { return state.AppHash != states[0].AppHash }); index >= 0 {
			failures = append(failures, fmt.Sprintf("state differs at height %d: %s has %s, %s has %s",
				height, states[0].Node, states[0].AppHash, states[index].Node, states[index].AppHash))
		}
	}
	return failures
}

// checkTransfers is the rest of check 4: the load's ledger, and that clients were told of the blocks that nodes committed.
func (checker *checker) checkTransfers() []string {
	if !checker.hasLoad {
		if checker.run != nil && checker.run.Scenario.Transactions.PerSecond > 0 {
			return []string{"the history has no record of the load"}
		}
		return nil
	}
	commitTimes := make(map[int64]time.Time, len(checker.commitTimes))
	for height, instant := range checker.commitTimes {
		commitTimes[height] = time.Unix(0, int64(instant))
	}
	result := checker.load.Finish(commitTimes)
	failures := result.Failures
	for _, height := range slices.Sorted(maps.Keys(result.BlockHashes)) {
		reported, commits := result.BlockHashes[height], checker.commits[height]
		if len(commits) == 0 || commits[0].BlockHash.String() != reported {
			failures = append(failures, fmt.Sprintf("a client was told of block %s at height %d, which no node committed", reported, height))
		}
	}
	checker.report.TransactionLatency = summarizeLatencies(result.Latencies)
	checker.report.Transactions = TransactionCounts{
		Submitted: result.Submitted, Committed: result.Committed, Refused: result.Refused,
		Resubmitted: result.Resubmitted, Uncommitted: result.Uncommitted,
	}
	return failures
}

// checkStakes verifies that each equivocator was slashed and tombstoned, and that no other validator was tombstoned.
func (checker *checker) checkStakes() (failures []string) {
	equivocators, stakes := checker.listEquivocators(), map[chain.PublicKey]history.Stake{}
	for _, stake := range checker.stakes {
		stakes[stake.PublicKey] = stake
	}
	for _, key := range checker.run.Keys {
		stake := stakes[key]
		if stake.Tombstoned {
			checker.report.Tombstoned = append(checker.report.Tombstoned, checker.numbers[key])
		}
		switch {
		case equivocators[key] && (!stake.Slashed || !stake.Tombstoned):
			failures = append(failures, fmt.Sprintf("%s equivocated, but has slashed=%t and tombstoned=%t", checker.describeKey(key), stake.Slashed, stake.Tombstoned))
		case !equivocators[key] && stake.Tombstoned:
			failures = append(failures, fmt.Sprintf("%s was tombstoned, but did not equivocate", checker.describeKey(key)))
		}
	}
	return failures
}

// checkProcesses verifies that the run finished, that every event was applied, and that no process crashed.
func (checker *checker) checkProcesses() (failures []string) {
	if len(checker.usages) == 0 {
		failures = append(failures, "the run did not finish: the history has no usage record")
	}
	for _, event := range checker.events {
		if event.Error != "" {
			failures = append(failures, fmt.Sprintf("at %.1f s, %s failed: %s", checker.toSeconds(event.Time), event.Description, event.Error))
		}
	}
	for _, exit := range checker.exits {
		failures = append(failures, fmt.Sprintf("at %.1f s, %s exited by itself: %s", checker.toSeconds(exit.Time), exit.Process, exit.Reason))
	}
	return failures
}
