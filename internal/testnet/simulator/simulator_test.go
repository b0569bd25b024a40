package simulator

import (
	"bytes"
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	quickSeedCount = 300
	// scriptSeedCount is the number of timings under which each scripted schedule runs.
	scriptSeedCount = 5
)

// runScript requires that script violates nothing, under several seeds.
func runScript(t *testing.T, script func(*world)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(scriptSeedCount) {
		result := runWorld(seed, Options{}, script)
		if result.Failure != nil {
			t.Fatalf("seed %d: %v", seed, result.Failure)
		}
	}
}

// startNetwork builds plan and runs it until every key is continuous.
func (w *world) startNetwork(plan *plan) {
	plan.generatesKeysOnline = true
	w.build(plan.addSingleOperators())
	w.waitUntilContinuous()
}

// listProcesses returns the nodes and replicas of validators.
func (w *world) listProcesses(validators ...*validator) []process {
	selected, _ := w.selectProcesses(func(process process) bool {
		for _, validator := range validators {
			if getOperator(process) == validator.operator {
				return true
			}
		}
		return false
	})
	return selected
}

func (w *world) stopValidators(mode stopMode, validators ...*validator) {
	for _, process := range w.listProcesses(validators...) {
		process.stop(mode)
	}
}

func (w *world) startValidators(validators ...*validator) {
	for _, process := range w.listProcesses(validators...) {
		process.start()
	}
}

// waitUntil fails the test, and not the run, if the schedule cannot be arranged.
func (w *world) waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	require.True(t, w.runUntil(time.Minute, isDone), "schedule did not reach: %s\n%s", description, w.describe())
}

func TestQuickSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("takes over a minute of processor time")
	}
	report := Sweep(context.Background(), 0, quickSeedCount, runtime.GOMAXPROCS(0), Options{}, nil)
	for _, result := range report.Failures {
		t.Errorf("seed %d (%s): %v", result.Seed, result.Profile, result.Failure)
	}
	require.EqualValues(t, quickSeedCount, report.SeedCount)
	require.Equal(t, []string{counterNames[counterKeyRemovals]}, report.ListUncovered())
}

func TestSeedsWithManyKeysPerNode(t *testing.T) {
	report := Sweep(context.Background(), layoutPeriod, uint64(len(profileMix)), runtime.GOMAXPROCS(0), Options{}, nil)
	require.Empty(t, report.Failures)
	require.NotContains(t, report.ListUncovered(), counterNames[counterKeyRemovals])
}

func TestSeedReplaysExactly(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(len(profileMix)) {
		var firstTrace, secondTrace bytes.Buffer
		untraced := Run(seed, Options{})
		require.Equal(t, untraced, Run(seed, Options{Trace: &firstTrace}))
		Run(seed, Options{Trace: &secondTrace})
		require.True(t, bytes.Equal(firstTrace.Bytes(), secondTrace.Bytes()), "traces of seed %d differ", seed)
		digests[untraced.digest] = true
	}
	require.Len(t, digests, len(profileMix))
}

func TestCheckerDetectsPlantedViolations(t *testing.T) {
	newVote := func(world *world, round int32, step chain.Step, block chain.BlockID) chain.Message {
		return chain.Message{
			Position: chain.Position{Height: world.ledger.getHeight(), Round: round, Step: step}, Block: block,
		}
	}
	for kind, plant := range map[FailureKind]func(*world){
		failureDoubleSignature: func(world *world) {
			world.checkRelease(world.clusters[0].replicas[0], world.validators[0],
				newVote(world, 0, chain.StepPrecommit, chain.BlockID{}))
		},
		failureBrokenLock: func(world *world) {
			world.checkLock(world.validators[0], newVote(world, 1, chain.StepPrevote, unknownBlock))
		},
		failureInvariant: func(world *world) {
			world.checkRelease(world.clusters[0].replicas[0], world.validators[0],
				newVote(world, 9, chain.StepSkip, chain.BlockID{}))
		},
		failureNotDurable: func(world *world) {
			world.checkDurability(world.clusters[0], world.validators[0],
				newVote(world, 1, chain.StepPrevote, unknownBlock))
		},
		failureFork: func(world *world) {
			node := world.nodes[0]
			other := world.buildBlock(node.view.State, nil, nil, genesisTime)
			commit := &chain.VoteGroup{
				Message: newVote(world, 1, chain.StepPrecommit, other.id), Signers: chain.Bitmap{1},
			}
			world.checker.voters[commit.Message] = commit.Signers
			world.checkDecision(node, commit)
		},
		failureCommitInHalt: func(world *world) {
			node := &nodeProcess{}
			node.view.State = world.ledger.getLatestState()
			world.nodes[0].stop(stopKill)
			world.runFor(2 * maxCommitDelay)
			world.checkCommitGate(node)
		},
		failureStall: func(world *world) {
			world.nodes[0].stop(stopKill)
			world.requireProgress()
		},
	} {
		result := runWorld(0, Options{}, func(world *world) {
			world.startNetwork(newPlan(1))
			plant(world)
		})
		require.NotNil(t, result.Failure, kind)
		require.Equal(t, kind, result.Failure.Kind, result.Failure.Message)
	}
}

func TestExactlyTwoThirdsCommitNothing(t *testing.T) {
	runScript(t, func(world *world) {
		world.startNetwork(newPlan(100, 100, 99, 1))
		world.stopValidators(stopKill, world.validators[2:]...)
		world.runFor(time.Second)
		height := world.ledger.getHeight()
		world.runFor(10 * time.Minute)
		require.Equal(t, height, world.ledger.getHeight())
		world.startValidators(world.validators[3])
		require.Less(t, world.requireProgress(), 6*time.Second)
	})
}

// measureResumption lets roundCount rounds fail, cuts the power everywhere, and returns the time and
// the number of tasks from the restart to the next commit.
func measureResumption(t *testing.T, roundCount int32) (duration time.Duration, taskCount int64) {
	failure := runWorld(0, Options{}, func(world *world) {
		world.startNetwork(newPlan(1, 1, 1, 1))
		world.isWithheld = func(_ *nodeProcess, message chain.Message) bool {
			return message.Step == chain.StepProposal
		}
		require.True(t, world.runUntil(24*time.Hour, func() bool { return world.nodes[0].view.Round == roundCount }))
		world.stopValidators(stopPowerLoss, world.validators...)
		world.heal()
		taskCount = -world.taskCount
		duration = world.requireProgress()
		taskCount += world.taskCount
	}).Failure
	require.Nil(t, failure)
	return duration, taskCount
}

func TestThousandFailedRoundsResumeAsFastAsOne(t *testing.T) {
	shortDuration, shortTaskCount := measureResumption(t, 1)
	// The tasks of one resumption vary by a third with the phase of the timers, so the baseline is a mean.
	const baselineCount = 4
	for roundCount := int32(2); roundCount <= baselineCount; roundCount++ {
		_, taskCount := measureResumption(t, roundCount)
		shortTaskCount += taskCount
	}
	shortTaskCount /= baselineCount
	longDuration, longTaskCount := measureResumption(t, 1000)
	t.Logf("after 1 round: %v, %d tasks; after 1000: %v, %d tasks", shortDuration, shortTaskCount, longDuration,
		longTaskCount)
	require.Less(t, longDuration, shortDuration+time.Second)
	require.Less(t, longTaskCount, shortTaskCount*3/2)
}

func TestPaceWithThirtyPercentDark(t *testing.T) {
	const duration = 100 * time.Second
	runScript(t, func(world *world) {
		world.startNetwork(newPlan(1, 1, 1, 1, 1, 1, 1, 1, 1, 1))
		world.stopValidators(stopPowerLoss, world.validators[:3]...)
		height := world.ledger.getHeight()
		world.runFor(duration)
		blocksPerSecond := float64(world.ledger.getHeight()-height) / duration.Seconds()
		t.Logf("%.2f blocks a second", blocksPerSecond)
		require.GreaterOrEqual(t, blocksPerSecond, 0.9)
	})
}
