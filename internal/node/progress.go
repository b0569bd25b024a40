package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/platform"
)

// clockCheckInterval is how soon the wait for genesis_time notices a corrected wall clock.
const clockCheckInterval = time.Second

// signerCheckInterval is how soon the node's statement follows a change in its signer's responsiveness.
const signerCheckInterval = 250 * time.Millisecond

// waitForGenesisTime returns false if the node stops first.
func (n *node) waitForGenesisTime() bool {
	if problem := n.describeGenesisWait(); problem != "" {
		n.env.Logger.Info(problem)
	}
	for n.getTimeUntilGenesis() > 0 {
		if !platform.Sleep(n.ctx, min(n.getTimeUntilGenesis(), clockCheckInterval)) {
			return false
		}
	}
	return true
}

func (n *node) getTimeUntilGenesis() time.Duration {
	if !n.executor.State().IsGenesis() {
		return 0
	}
	return n.genesis.Time.Sub(n.env.Now())
}

func (n *node) describeGenesisWait() string {
	remaining := n.getTimeUntilGenesis()
	if remaining <= 0 {
		return ""
	}
	return fmt.Sprintf("waiting for genesis_time %s, which is %v ahead of this machine's clock",
		n.genesis.Time.Format(time.RFC3339), remaining.Round(time.Second))
}

// readCondition also tells the signer session whether the node is behind. It requires the mutex.
func (n *node) readCondition() core.Condition {
	condition := core.Condition{
		IsCatchingUp: n.syncer.IsCatchingUp() || n.hasRefusedBlock, OverloadDelay: n.env.Overload.GetDelay(),
	}
	if condition.IsCatchingUp != n.isCatchingUp || n.isViewWithheld {
		n.isCatchingUp = condition.IsCatchingUp
		n.publishView()
	}
	signers := n.signer.ListConditions()
	condition.Signers, n.signing.unresponsiveKeys = make(map[chain.PublicKey]core.SignerCondition, len(signers)), nil
	for _, signer := range signers {
		condition.Signers[signer.Key] = core.SignerCondition{
			IsReady: signer.IsReady, IsConnected: signer.IsConnected, IsUnresponsive: signer.IsUnresponsive,
			AnswerAge: signer.AnswerAge, IsRestored: !signer.Majority.IsIntact,
			Record: signer.Majority.Record, RecordAge: signer.Majority.RecordAge,
		}
		if signer.IsUnresponsive {
			n.signing.unresponsiveKeys = append(n.signing.unresponsiveKeys, signer.Key)
		}
	}
	return condition
}

// monitorSigner sends a tick when the signer's responsiveness changes. The driver's own ticks can be over a block
// interval apart, and each statement that the key can vote keeps the commit gates open.
func (n *node) monitorSigner() error {
	for platform.Sleep(n.ctx, signerCheckInterval) {
		n.runLocked(func() {
			if !slices.Equal(n.signer.ListUnresponsiveKeys(), n.signing.unresponsiveKeys) {
				n.enqueueTick()
			}
		})
	}
	return nil
}

// enqueueTick requires the mutex.
func (n *node) enqueueTick() {
	condition := n.readCondition()
	if keys := n.driver.ListKeysToRead(platform.ReadBootClock(), condition); len(keys) > 0 {
		n.signer.RequestRecord(keys...)
	}
	if n.lacksRespondents() != n.height.MayBeIsolated || n.hasChainContinued() != n.height.HasChainContinued {
		n.publishView()
	}
	n.enqueueEvent(core.Tick{Condition: condition})
}

// hasChainContinued reports whether the chain has passed the node's halt height. It requires the mutex.
func (n *node) hasChainContinued() bool {
	return n.height.IsAtHaltHeight && n.driver.GetStatus(platform.ReadBootClock()).IsCatchingUp
}

// listRespondents requires the mutex.
func (n *node) listRespondents(validators *chain.ValidatorSet) (respondents, readySigners chain.Bitmap) {
	return n.driver.ListRespondents(platform.ReadBootClock(), n.network.GetPreviousPollTime(), validators)
}

func (n *node) hasRespondingQuorum() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	validators := n.executor.State().Validators
	respondents, _ := n.listRespondents(validators)
	return validators.HasQuorum(validators.SumPower(respondents))
}

// lacksRespondents reports whether the validators that are silent in a halt have a quorum. It requires the mutex.
func (n *node) lacksRespondents() bool {
	if !n.signing.isHaltReported {
		return false
	}
	validators := n.height.State.Validators
	respondents, _ := n.listRespondents(validators)
	return validators.HasQuorum(validators.TotalPower() - validators.SumPower(respondents))
}

func (n *node) getProgress() core.Status {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.driver == nil {
		return core.Status{IsCatchingUp: true, IsUnconfirmed: true}
	}
	now := platform.ReadBootClock()
	progress := n.driver.GetStatus(now)
	if state := n.executor.State(); !state.IsGenesis() {
		age := n.driver.EstimateCommitAge(now, n.env.Now(), state.LastBlockID)
		progress = n.driver.ApplyCommitAge(now, progress, age)
	}
	// The driver learns of a catch-up only at its next tick, and never of one that cannot be verified
	// because the validators that it knows have left.
	if n.syncer.IsCatchingUp() || progress.MayBeIsolated && n.syncer.GetProblem() != "" {
		progress.IsCatchingUp = true
		progress.IsHalted = false
		progress.MayLackBlock = false
	}
	return progress
}

func (n *node) isCurrent() bool {
	progress := n.getProgress()
	return !progress.IsCatchingUp && !progress.MayBeIsolated && !progress.IsAtHaltHeight
}

// logHalt requires the mutex.
func (n *node) logHalt(isHalted bool) {
	switch state := n.height.State; {
	case n.isHaltHeight(state.Height):
	case isHalted:
		n.env.Logger.Warn(
			"chain is halted",
			"height",
			state.Height,
			"reachable_power",
			state.Validators.SumPower(n.network.GetReachable()),
			"total_power",
			state.Validators.TotalPower(),
		)
	default:
		n.env.Logger.Info("chain is no longer halted", "height", state.Height)
	}
}

func (n *node) isHaltHeight(height int64) bool { return height != 0 && height == n.config.HaltHeight }
