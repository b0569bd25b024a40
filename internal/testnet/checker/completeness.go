package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
)

// maxClockDrift is how far the wall clock may fall behind the monotonic one, which ends a run.
const maxClockDrift = time.Second

// checkHosts verifies that the history of every host is present from before time 0 to the end, and is whole.
func (c *checker) checkHosts() (failures []string) {
	if c.run == nil {
		if len(c.launches) > 0 {
			return []string{"the history lacks the run record, which the load's host writes at time 0"}
		}
		return nil
	}
	hasStarted, hasFinished := map[string]bool{}, map[string]bool{}
	for _, launch := range c.launches {
		hasStarted[launch.Host] = hasStarted[launch.Host] || launch.Time <= c.run.Start
	}
	for _, usage := range c.usages {
		if usage.To.Add(maxClockDrift) >= c.toTime(c.run.Scenario.Duration) {
			hasFinished[usage.Host] = true
		}
	}
	if len(hasFinished) == 0 {
		return []string{"the run did not finish: no usage record reaches its end"}
	}
	for _, host := range c.run.Hosts {
		hasInventory := slices.ContainsFunc(c.inventories, func(other history.Inventory) bool { return other.Host == host })
		name, isComplete := cmp.Or(host, "localhost"), hasInventory && hasFinished[host]
		switch {
		case !hasStarted[host] && !isComplete:
			failures = append(failures, fmt.Sprintf("the history of host %s is missing", name))
		case !hasStarted[host]:
			failures = append(failures, fmt.Sprintf("the history of host %s starts after time 0", name))
		case !isComplete:
			failures = append(failures, fmt.Sprintf("the history of host %s ends before the run does", name))
		}
	}
	for _, inventory := range c.inventories {
		for _, process := range slices.Sorted(maps.Keys(inventory.RecordCounts)) {
			if count, expected := c.recordCounts[process], inventory.RecordCounts[process]; count < expected {
				failures = append(failures,
					fmt.Sprintf("the history has %d signatures and commits of %s, expected %d", count, process, expected))
			}
		}
	}
	return failures
}

// checkPrecommits verifies that the history has the signature behind each precommit in a commit or a block.
// Without that, a signer that bypassed the recorder, or whose record was lost, would pass check 1.
func (c *checker) checkPrecommits() (failures []string) {
	type precommit struct {
		key   chain.PublicKey
		block chain.Hash
	}
	isRecorded := map[precommit]bool{}
	for slot, values := range c.signatures {
		for _, value := range values {
			if slot.position.Step == chain.StepPrecommit {
				isRecorded[precommit{slot.key, value.block}] = true
			}
		}
	}
	addFailure := func(source string, key chain.PublicKey, height int64) {
		failures = append(failures, fmt.Sprintf("%s counts %s at height %d, but no signer recorded that precommit",
			source, c.describeKey(key), height))
	}
	for _, height := range slices.Sorted(maps.Keys(c.commits)) {
		first := c.commits[height][0]
		keys, lateSigners := c.validators[first.ValidatorsHash].Keys, c.blocks[height+1].LastCommit
		checkedSigners := map[int32]chain.Bitmap{}
		for _, commit := range c.commits[height] {
			checked := checkedSigners[commit.Round]
			for index := range commit.Signers.Without(checked).All() {
				if index < len(keys) && !c.hasSigned(keys[index], commit) {
					addFailure("the commit of "+commit.Node, keys[index], height)
				}
			}
			checked.Merge(commit.Signers)
			checkedSigners[commit.Round] = checked
			lateSigners = lateSigners.Without(commit.Signers)
		}
		for index := range lateSigners.All() {
			if index < len(keys) && !isRecorded[precommit{keys[index], first.BlockHash}] {
				addFailure("the next block", keys[index], height)
			}
		}
	}
	c.report.UnrecordedPrecommits = len(failures)
	return failures
}
