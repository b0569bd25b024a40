package simulator

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// resumeTimeout is promise 4: commits resume within 30 s of more than 2/3 returning.
	resumeTimeout = 30 * time.Second
	// recoveryTimeout is the time after that for every key to sign again and every migration to end.
	recoveryTimeout = 60 * time.Second
)

// heal ends every fault. Operators that stay down stop for good, and Byzantine validators may fall silent.
func (world *world) heal() {
	world.tracef("network", "heals")
	world.cuts, world.isWithheld, world.onRelease = nil, nil, nil
	world.lossPercent, world.duplicatePercent, world.delayPercent, world.lockProbePercent = 0, 0, 0, 0
	for _, adversary := range world.adversaries {
		adversary.isSilent = !world.hasEverybodyReturned && world.drawPercent(50)
	}
	for _, cluster := range world.clusters {
		world.removeClones(cluster)
		for _, process := range cluster.replicas {
			process.syncDelay = 0
			world.healProcess(process)
		}
	}
	for _, node := range world.nodes {
		node.correctClock()
		node.liesUntil = 0
		for _, driver := range world.migrations {
			if replicas := driver.target.replicas; driver.validator == node.validator && !slices.Contains(node.routes, replicas[0]) {
				node.addRoutes(replicas)
			}
		}
		world.healProcess(node)
	}
}

func (world *world) healProcess(process process) {
	if getOperator(process).staysDown {
		process.stop(stopPowerLoss)
		return
	}
	process.start()
	// A pause ends by itself, so the time until then does not count against the deadline.
	world.healedAt = max(world.healedAt, world.now, process.getHost().pausedUntil)
}

// requireProgress fails unless a new height commits in time, and returns how long that took.
func (world *world) requireProgress() time.Duration {
	height, start := world.ledger.getHeight(), max(world.now, world.healedAt)
	if !world.runUntil(start-world.now+resumeTimeout, func() bool { return world.ledger.getHeight() > height }) {
		if world.restartClaimedClones() || world.confirmClonesAreDead() || world.returnAbsentPower() {
			return world.requireProgress()
		}
		world.failf(failureStall, "height %d did not commit within %v\n%s", height+1, resumeTimeout, world.describe())
	}
	return max(world.now-start, 0)
}

// requireRecovery fails unless the chain resumes, and then every honest key that has returned signs again.
func (world *world) requireRecovery() {
	world.schedulePins()
	world.resumeTime = world.requireProgress()
	for range 2 {
		world.requireProgress()
	}
	firstHeight, deadline := world.ledger.getHeight()+1, world.now+recoveryTimeout
	for missing := world.findUnrecovered(firstHeight); missing != ""; missing = world.findUnrecovered(firstHeight) {
		if world.now > deadline {
			world.failf(failureStall, "%s within %v\n%s", missing, recoveryTimeout, world.describe())
		}
		world.requireProgress()
	}
	for _, cluster := range world.clusters {
		cluster.probeReplicas()
	}
	world.runFor(100 * time.Millisecond)
}

// findUnrecovered describes a key that has not precommitted a block from firstHeight on, or is still
// migrating. It returns "" if there is none.
func (world *world) findUnrecovered(firstHeight int64) string {
	isActive := func(validator *validator) bool {
		_, isValidator := world.ledger.getLatestState().Validators.IndexOf(validator.address)
		return isValidator && !validator.operator.isByzantine && !validator.operator.staysDown
	}
	for _, validator := range world.validators {
		if isActive(validator) && !slices.ContainsFunc(validator.issued.recent, func(message chain.Message) bool {
			return message.Height >= firstHeight && message.Step == chain.StepPrecommit && !message.Block.IsNil()
		}) {
			return validator.name + " did not precommit a block"
		}
	}
	for _, driver := range world.migrations {
		if !driver.isCommitted && isActive(driver.validator) {
			return fmt.Sprintf("the migration of %s (%s) did not end", driver.validator.name, driver.waitingFor)
		}
	}
	return ""
}

// describe lists the state of every running process, for the report of a stall.
func (world *world) describe() string {
	var text strings.Builder
	for _, process := range world.processes {
		if !process.getHost().isUp {
			continue
		}
		switch process := process.(type) {
		case *nodeProcess:
			status := process.driver.GetConsensusStatus()
			fmt.Fprintf(&text, "  %s: %d/%d/%v, locked round %d\n", process.name, status.Height, status.Round, status.Step, status.LockedRound)
		case *replicaProcess:
			for _, validator := range process.cluster.validators {
				status := process.getKeyStatus(validator)
				fmt.Fprintf(&text, "  %s %s: %v, mark %v, burn %v, claim %d, fence %v, lock wait %v\n",
					process.name, validator.name, status.State, status.Mark, status.Burn, status.Claims.Latest.GetSequence(), status.Fence, status.LockWait)
			}
		}
	}
	return text.String()
}
