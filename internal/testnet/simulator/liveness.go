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
func (w *world) heal() {
	w.tracef("network", "heals")
	w.cuts = nil
	w.isWithheld = nil
	w.onRelease = nil
	w.lossPercent = 0
	w.duplicatePercent = 0
	w.delayPercent = 0
	w.lockProbePercent = 0
	for _, adversary := range w.adversaries {
		adversary.isSilent = !w.hasEverybodyReturned && w.drawPercent(50)
	}
	for _, cluster := range w.clusters {
		w.removeClones(cluster)
		for _, process := range cluster.replicas {
			process.syncDelay = 0
			w.healProcess(process)
		}
	}
	for _, node := range w.nodes {
		node.correctClock()
		node.liesUntil = 0
		node.restoreKeys()
		for _, driver := range w.migrations {
			if replicas := driver.target.replicas; node.serves(driver.validator) &&
				!slices.Contains(node.routes, replicas[0]) {
				node.addRoutes(replicas)
			}
		}
		w.healProcess(node)
	}
}

func (w *world) healProcess(process process) {
	if getOperator(process).staysDown {
		process.stop(stopPowerLoss)
		return
	}
	process.start()
	// A pause ends by itself, so the time until then does not count against the deadline.
	w.healedAt = max(w.healedAt, w.now, process.getHost().pausedUntil)
}

// requireProgress fails unless a new height commits in time, and returns how long that took.
func (w *world) requireProgress() time.Duration {
	height, start := w.ledger.getHeight(), max(w.now, w.healedAt)
	if !w.runUntil(start-w.now+resumeTimeout, func() bool { return w.ledger.getHeight() > height }) {
		if w.restartClaimedClones() || w.confirmClonesAreDead() || w.returnAbsentPower() {
			return w.requireProgress()
		}
		w.failf(failureStall, "height %d did not commit within %v\n%s", height+1, resumeTimeout, w.describe())
	}
	return max(w.now-start, 0)
}

// requireRecovery fails unless the chain resumes, and then every honest key that has returned signs again.
func (w *world) requireRecovery() {
	w.resumeTime = w.requireProgress()
	for range 2 {
		w.requireProgress()
	}
	firstHeight, deadline := w.ledger.getHeight()+1, w.now+recoveryTimeout
	for missing := w.findUnrecovered(firstHeight); missing != ""; missing = w.findUnrecovered(firstHeight) {
		// A remedy that requireProgress has waited for, such as the return of absent power, ends a fault.
		if w.now > max(deadline, w.healedAt+recoveryTimeout) {
			w.failf(failureStall, "%s within %v\n%s", missing, recoveryTimeout, w.describe())
		}
		w.requireProgress()
	}
	for _, cluster := range w.clusters {
		cluster.probeReplicas()
	}
	w.runFor(100 * time.Millisecond)
}

// findUnrecovered describes a key that has not precommitted a block from firstHeight on, or is still
// migrating. It returns "" if there is none.
func (w *world) findUnrecovered(firstHeight int64) string {
	isActive := func(validator *validator) bool {
		_, isValidator := w.ledger.getLatestState().Validators.IndexOf(validator.address)
		return isValidator && !validator.operator.isByzantine && !validator.operator.staysDown
	}
	for _, validator := range w.validators {
		if isActive(validator) && !slices.ContainsFunc(validator.issued.recent, func(message chain.Message) bool {
			return message.Height >= firstHeight && message.Step == chain.StepPrecommit && !message.Block.IsNil()
		}) {
			return validator.name + " did not precommit a block"
		}
	}
	for _, driver := range w.migrations {
		if !driver.isCommitted && isActive(driver.validator) {
			return fmt.Sprintf("the migration of %s (%s) did not end", driver.validator.name, driver.waitingFor)
		}
	}
	return ""
}

// describe lists the state of every running process, for the report of a stall.
func (w *world) describe() string {
	var text strings.Builder
	for _, process := range w.processes {
		if !process.getHost().isUp {
			continue
		}
		switch process := process.(type) {
		case *nodeProcess:
			status := process.driver.GetConsensusStatus()
			for _, validator := range process.validators {
				key := process.driver.GetKeyStatus(validator.publicKey)
				fmt.Fprintf(&text, "  %s %s: %d/%d/%v, locked round %d\n", process.name, validator.name, status.Height,
					status.Round, key.Step, key.LockedRound)
			}
		case *replicaProcess:
			for _, validator := range process.cluster.validators {
				status := process.getKeyStatus(validator)
				fmt.Fprintf(&text, "  %s %s: %v, mark %v, burn %v, claim %d, fence %v, lock wait %v\n",
					process.name, validator.name, status.State, status.HighWaterMark, status.FencedRounds,
					status.Claims.Latest.GetSequence(), status.Fence, status.LockWait)
			}
		}
	}
	return text.String()
}
