//go:build integration

package promises_test

import (
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func TestPromisesHoldThroughFailovers(t *testing.T) {
	t.Parallel()
	run := startRun(t)
	run.saveSnapshot()
	for _, startFault := range []func() (end func()){
		func() func() { return run.applyFault(scenario.Kill, "primary signer@dc-b") },
		func() func() { return run.applyFault(scenario.Pause, "site:dc-a") },
		func() func() { return run.cutLinks("site:dc-a", "site:dc-b") },
		func() func() { return run.applyFault(scenario.PowerLoss, "site:dc-b validator:3") },
		func() func() { return run.applyFault(scenario.DiskError, "signer@dc-a node:4") },
		func() func() {
			defer run.restoreSnapshot("site:dc-a node:5", true)
			return run.applyFault(scenario.PowerLoss, "site:dc-a node:5")
		},
		func() func() {
			defer run.wipeData("site:dc-b validator:6")
			return run.applyFault(scenario.Kill, "site:dc-b validator:6")
		},
	} {
		endFault := startFault()
		run.expectCommits()
		endFault()
		run.expectCommits()
	}
	run.finish()
}

func TestPromisesHoldThroughHalts(t *testing.T) {
	t.Parallel()
	run := startRun(t)
	run.saveSnapshot()

	heal := run.cutLinks("primary standby signer validator:3", "validator:4-6")
	run.expectHalt()
	heal()
	run.expectCommits()

	restart := run.applyFault(scenario.PowerLoss, "all")
	restart()
	run.expectCommits()

	restart = run.applyFault(scenario.PowerLoss, "primary standby signer validator:3")
	run.restoreSnapshot("primary standby signer validator:3", false)
	run.expectHalt()
	restart()
	run.expectCommits()

	restart = run.applyFault(scenario.Kill, "signer")
	run.restoreSnapshot("signer", true)
	run.expectHalt()
	restart()
	run.expectCommits()

	requireChecksCanFail(t, run.finish())
}

// One validator of six misbehaves at a time, on links of 20 Mbit/s, while the operator's signer restarts.
func TestPromisesHoldBesideMisbehavingNode(t *testing.T) {
	t.Parallel()
	run := startRun(t)
	run.applyEvent(scenario.Event{Do: scenario.Throttle, Who: []string{"all"}, Rate: new(scenario.MegabitsPerSecond(20))})
	for _, behaviors := range [][]scenario.Behavior{
		{scenario.ReorderTransactions, scenario.FalseAttestation},
		{scenario.InvalidTransactions, scenario.FloodChallenges},
		{scenario.BadShards, scenario.ForgeProofs},
		{scenario.Withhold, scenario.FalseReachability},
	} {
		var ends []func()
		for _, behavior := range behaviors {
			event := scenario.Event{Do: scenario.Misbehave, Who: []string{"node:6"}, Behavior: behavior}
			ends = append(ends, run.applyEvent(event))
		}
		run.expectCommits()
		restart := run.applyFault(scenario.PowerLoss, "signer")
		if slices.Contains(behaviors, scenario.FalseReachability) {
			run.expectHalt()
		}
		restart()
		run.expectCommits()
		for _, end := range ends {
			end()
		}
	}
	run.finish()
}

// The slow flushes leave a signature that is released too early unrecorded for longer than the power loss takes.
func TestIssuedVotesSurvivePowerLoss(t *testing.T) {
	t.Parallel()
	run := startRun(t)
	endSlowDisk := run.applyEvent(scenario.Event{
		Do: scenario.SlowDisk, Who: []string{"signer"}, FlushTime: new(scenario.Milliseconds(800)),
	})
	run.expectCommits()
	restartNodes := run.applyFault(scenario.Kill, "primary standby node")
	restartSigners := run.applyFault(scenario.PowerLoss, "signer validator")
	endSlowDisk()
	restartSigners()
	run.waitForNewMarks()
	var found violations
	run.record.update(func() { found = checkDurability(run.record) })
	requireNoViolation(t, found)
	restartNodes()
	run.expectCommits()
	run.finish()
}

// A node with an old or empty disk must not answer from it, even when it cannot reach a current peer.
func TestRolledBackNodesGiveNoStaleAnswers(t *testing.T) {
	t.Parallel()
	run := startRun(t)
	run.saveSnapshot()
	run.expectCommits()
	restart := run.applyFault(scenario.Kill, "standby node:3")
	run.restoreSnapshot("standby", true)
	run.wipeData("node:3")
	// The standbys reach only each other, and node 3 reaches nobody.
	healStandbys, healOutsider := run.cutLinks("standby", "primary validator signer"), run.cutLinks("node:3", "all")
	restart()
	time.Sleep(25 * time.Second)
	healStandbys()
	healOutsider()
	run.expectCommits()
	run.finish()
}
