// Package core holds a node's decisions around consensus: when a decided block may commit, whether the
// node's state is the latest, and whether the chain is halted. It has no goroutine, clock or I/O, so
// the node and the simulator run the same code. Times are monotonic, and must include the time that
// the machine spent suspended. No wall clock can allow a commit: the times of blocks can only shorten the
// period for which the commit gate stays open.
package core

import (
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
)

const (
	// tickInterval is the period of ticks while the driver needs statements.
	tickInterval = 500 * time.Millisecond
	// minPauseDuration without an event, while ticks are due, means that the process was paused.
	minPauseDuration = 4 * tickInterval
	// Statements confirm the node's height for the halt timeout plus statementMargin.
	statementMargin = 4 * time.Second
	// Nodes apply one block within commitSkew of one another, and a poll and its answers take up to pollDuration.
	commitSkew   = 500 * time.Millisecond
	pollDuration = 1500 * time.Millisecond
)

// Config is the fixed configuration of a Driver.
type Config struct {
	Consensus consensus.Config
	// HaltHeight, if not zero, is the last height that the node signs for and commits.
	HaltHeight int64
}

// Driver wraps a consensus.Machine. It is not safe for concurrent use.
type Driver struct {
	machine   *consensus.Machine
	gate      CommitGate
	freshness FreshnessTracker
	halt      HaltDetector

	haltHeight      int64
	startTime       time.Duration
	state           *chain.State
	condition       Condition
	statements      statementTable
	keys            []*ownKey
	keysByPublicKey map[chain.PublicKey]*ownKey
	// resumeTime is the end of the last pause of this process.
	resumeTime time.Duration
	// awaitsQuorum is set from the start, or a halt, until the gate opens.
	awaitsQuorum bool
	// isLagging is set from when the node is found behind until it has every block that the statements prove.
	isLagging bool
	// deferredCommit is the decision that waits at the gate, or nil.
	deferredCommit *chain.VoteGroup
	// decisionTime is when the gate passed the decision of the current height, or zero. lastDecisionTime is that of the
	// last block, or else when it was applied.
	decisionTime, lastDecisionTime time.Duration
	// newDecisionTime is when the node decided the current height together with the network, or zero.
	newDecisionTime time.Duration
	// blockTimeOffset is the time of the last such commit minus that of its block, or nil. It serves reports only.
	blockTimeOffset *time.Duration

	// These hold the values last emitted.
	ownStatements              []Statement
	hasDemand, hasReportedHalt bool

	now     time.Duration
	effects []Effect
}

// NewDriver returns the driver of a process that starts at now.
func NewDriver(now time.Duration, config Config) *Driver {
	d := &Driver{
		machine: consensus.NewMachine(config.Consensus), gate: newCommitGate(), halt: HaltDetector{commitTime: now},
		haltHeight: config.HaltHeight, startTime: now, statements: newStatementTable(), awaitsQuorum: true,
	}
	d.setKeys(config.Consensus.Keys)
	return d
}

// Handle processes event at the time now, and returns the effects in a new slice.
func (d *Driver) Handle(now time.Duration, event Event) []Effect {
	if d.hasDemand && now-d.now > minPauseDuration {
		d.resumeTime = now
	}
	d.now = now
	d.effects = nil
	switch event := event.(type) {
	case StartHeight:
		d.startHeight(event)
	case Tick:
		d.setCondition(event.Condition)
		d.evaluateStatements()
		d.scheduleTick()
	case Statements:
		for _, statement := range event.Statements {
			if statement.SignedAfter >= d.startTime {
				d.statements.addStatement(now, d.startTime+maxRecordAge, d.resumeTime, statement)
			}
		}
		d.evaluateStatements()
	case consensus.SetKeys:
		d.setKeys(event.Keys)
		d.evaluateStatements()
		d.runMachine(event)
	case consensus.SignerRecords:
		d.mergeRecords(event.Records)
		d.evaluateStatements()
		d.runMachine(event)
	case consensus.SignResults:
		d.observeResults(event.Results)
		d.runMachine(event)
	case consensus.Event:
		d.runMachine(event)
	default:
		panic(fmt.Sprintf("core: event has type %T, expected an event of package core or consensus", event))
	}
	return d.effects
}

func (d *Driver) emitEffect(effect Effect) { d.effects = append(d.effects, effect) }

func (d *Driver) startHeight(event StartHeight) {
	state := event.State
	d.halt.interval = state.Params.BlockInterval()
	if d.state != nil {
		d.awaitsQuorum = !d.IsCommitRecent(d.now)
		d.halt.observeCommit(d.now)
		if d.newDecisionTime != 0 && state.Height == d.state.Height+1 {
			d.blockTimeOffset = new(min(d.now, d.newDecisionTime+commitSkew) - time.Duration(state.LastBlockID.Time))
		}
		blockDuration := time.Duration(state.LastBlockID.Time - d.state.LastBlockID.Time)
		d.gate.observeCommits(d.now, state.Height-d.state.Height, d.gate.takeCredit(blockDuration, d.halt.interval))
		d.observeRecordedCommit(event.RecordedCommit, min(blockDuration, d.halt.interval))
	}
	if d.lastDecisionTime = d.now; d.decisionTime != 0 && state.Height == d.state.Height+1 {
		d.lastDecisionTime = d.decisionTime
	}
	d.state = state
	d.setCondition(event.Condition)
	d.deferredCommit, d.decisionTime, d.newDecisionTime = nil, 0, 0
	d.statements.removeFormerValidators(state)
	d.evaluateStatements()
	d.scheduleTick()
	d.runMachine(consensus.StartHeight{
		Height: state.Height + 1, Validators: state.Validators, LastValidators: state.LastValidators,
		LastCommit: event.LastCommit, RecordedCommit: event.RecordedCommit, BlockInterval: d.halt.interval,
	})
}

func (d *Driver) isAtHaltHeight() bool { return d.haltHeight != 0 && d.state.Height >= d.haltHeight }

func (d *Driver) runMachine(event consensus.Event) {
	if d.isAtHaltHeight() {
		return
	}
	d.machine.SetOverloadDelay(d.condition.OverloadDelay)
	for _, effect := range d.machine.Handle(d.now, event) {
		switch effect := effect.(type) {
		case consensus.Decide:
			d.deferredCommit = effect.Commit
			d.evaluateStatements()
			if d.deferredCommit != nil {
				d.emitEffect(ReportDeferredCommit(effect))
			}
			continue
		case consensus.Sign:
			// The statements must change before the signatures can exist.
			d.observeRequests(effect.Requests)
		}
		d.emitEffect(effect)
	}
}

// evaluateStatements recomputes all that follows from the statements and the time.
func (d *Driver) evaluateStatements() {
	d.updateOwnStatements()
	d.freshness.observeStatements(d.state, d.statements)
	d.gate.observeStatements(d.state, d.statements, d.freshness.lag)
	d.isLagging = d.freshness.lag > 0 && (d.awaitsQuorum || d.isBehind(d.now))
	d.awaitsQuorum = !d.IsCommitRecent(d.now)
	// With a short block interval, no poll after the inference horizon could precede the report of a halt.
	horizon := min(d.getInferenceHorizon(), d.halt.commitTime+d.halt.getTimeout()-pollDuration)
	if d.freshness.isConfirmed && d.freshness.votingTime > horizon {
		d.halt.observeVotingQuorum(d.now, d.freshness.votingTime)
	}
	if d.getMarkHeight() <= d.state.Height+1 {
		d.freshness.confirmState(d.state, d.statements)
	}
	if d.deferredCommit != nil && d.MayCommit(d.now, d.state) {
		if d.isDecisionNew() {
			d.newDecisionTime = d.now
		}
		d.emitEffect(Commit{Commit: d.deferredCommit})
		d.deferredCommit, d.decisionTime = nil, d.now
	}
	isHalted := d.reportsHalt(d.now)
	if isHalted != d.hasReportedHalt {
		d.hasReportedHalt = isHalted
		d.emitEffect(ReportHalt{IsHalted: isHalted})
	}
	hasDemand := !d.freshness.isConfirmed || !d.halt.isLive(d.now) || d.now >= d.gate.getRenewalTime(d.halt.interval)
	if hasDemand != d.hasDemand {
		d.hasDemand = hasDemand
		d.emitEffect(SetStatementDemand{IsActive: hasDemand})
	}
}

func (d *Driver) scheduleTick() {
	tickTime := d.now + tickInterval + min(d.condition.OverloadDelay/8, tickInterval)
	if !d.hasDemand {
		tickTime = d.gate.getRenewalTime(d.halt.interval)
	}
	d.emitEffect(ScheduleTick{At: tickTime})
}

// MayCommit reports whether the block after state may commit now. It may also if that is no new
// commit, as a key's record or the statements prove. state may be ahead of the last StartHeight.
func (d *Driver) MayCommit(now time.Duration, state *chain.State) bool {
	height := state.Height + 1
	return d.gate.isOpen(now, d.halt.interval) || d.getMarkHeight() > height ||
		d.statements.provesCommit(state.Validators, height) || d.hasQuorumWithStoppedNodes(now, state)
}

// hasQuorumWithStoppedNodes also counts the running nodes that have committed the block after state. If that is their
// halt_height, they can no longer vote.
func (d *Driver) hasQuorumWithStoppedNodes(now time.Duration, state *chain.State) bool {
	horizon := now - d.halt.interval - expiryMargin
	return state.Validators.HasQuorum(d.statements.sumPower(state.Validators, func(summary statementSummary) bool {
		return summary.lastVotingTime >= horizon || summary.maxHeight > state.Height && summary.lastSeenTime >= horizon
	}))
}

// IsCommitRecent reports whether a block that the node applies now shows a live chain. After a start or a halt, it
// may be an old one that catch-up has fetched.
func (d *Driver) IsCommitRecent(now time.Duration) bool {
	return d.gate.isOpen(now, d.halt.interval) || !d.awaitsQuorum && (!d.halt.isHalted(now) || d.halt.isSlow(now))
}

// isBehind tolerates one block on a live chain, where some node is always the last to commit.
func (d *Driver) isBehind(now time.Duration) bool {
	return d.condition.IsCatchingUp || d.isLagging || d.freshness.lag > 1 || d.freshness.lag == 1 && !d.halt.isLive(now)
}

func (d *Driver) isHalted(now time.Duration) bool { return d.halt.isHalted(now) && !d.isBehind(now) }

func (d *Driver) reportsHalt(now time.Duration) bool { return d.isHalted(now) && !d.halt.isSlow(now) }

// getInferenceHorizon returns the time after which no node infers its bound from the last commit.
func (d *Driver) getInferenceHorizon() time.Duration {
	return d.halt.commitTime + d.halt.interval + inferenceMargin + commitSkew
}

// isHaltConfirmed accepts inferred bounds only until bounds from the signers can have arrived.
func (d *Driver) isHaltConfirmed(now time.Duration) bool {
	return d.freshness.blockingTime > d.getInferenceHorizon() ||
		d.freshness.blockingTime > d.halt.commitTime && now <= d.getInferenceHorizon()+pollDuration
}

// mayLackBlock waits, like isHaltConfirmed, until bounds from the signers can have arrived.
func (d *Driver) mayLackBlock(now time.Duration) bool {
	horizon := d.getInferenceHorizon()
	return d.reportsHalt(now) && now > horizon+pollDuration &&
		d.freshness.undecidedTime <= max(horizon, now-d.halt.getTimeout()-statementMargin)
}

// Status says whether the node's state can be trusted to be the latest.
type Status struct {
	// IsCatchingUp is set while the node knows of a later height, or has just started and is unconfirmed.
	IsCatchingUp bool
	// IsHalted is set after a timeout without a commit, unless the node knows of a later height or that the
	// chain is only slow.
	IsHalted bool
	// IsUnconfirmed is set until the node knows that it did not start from an old disk.
	IsUnconfirmed bool
	// MayBeIsolated is set in a halt that too little power has confirmed lately: the rest could be committing.
	MayBeIsolated bool
	// MayLackBlock is set in a confirmed halt if enough power may have precommitted the next block: other nodes could
	// have committed it.
	MayLackBlock bool
	// IsAtHaltHeight is set once the node has committed Config.HaltHeight. The chain may continue without it.
	IsAtHaltHeight bool
	// SinceCommit counts from the node's start until its first commit.
	SinceCommit time.Duration
}

// GetStatus takes constant time. It is correct even if no event has followed a pause of the process.
func (d *Driver) GetStatus(now time.Duration) Status {
	status := Status{IsAtHaltHeight: d.isAtHaltHeight(), SinceCommit: now - d.halt.commitTime}
	// Commits alone prove nothing, since a lagging peer may be supplying old blocks.
	isExpired := now-max(d.gate.quorumTime, d.freshness.blockingTime) > d.halt.getTimeout()+statementMargin
	status.IsHalted = d.reportsHalt(now) || status.IsAtHaltHeight && !d.isBehind(now)
	status.IsUnconfirmed = !d.freshness.isConfirmed
	status.IsCatchingUp = d.isBehind(now) || !status.IsHalted && (status.IsUnconfirmed || isExpired || d.awaitsQuorum)
	status.MayBeIsolated = status.IsHalted && isExpired ||
		d.reportsHalt(now) && !d.isHaltConfirmed(now)
	status.MayLackBlock = !status.MayBeIsolated && d.mayLackBlock(now)
	return status
}

// GetConsensusStatus returns the state of the machine.
func (d *Driver) GetConsensusStatus() consensus.Status { return d.machine.Status() }

// GetKeyStatus returns the machine's state for one key.
func (d *Driver) GetKeyStatus(key chain.PublicKey) consensus.KeyStatus {
	return d.machine.GetKeyStatus(key)
}

// ListRespondents returns the members of validators whose nodes have answered lately or since pollTime, and those of
// them that stated a ready signer.
func (d *Driver) ListRespondents(
	now, pollTime time.Duration, validators *chain.ValidatorSet,
) (respondents, readySigners chain.Bitmap) {
	horizon := min(now-statementMargin, pollTime)
	for index := range validators.Len() {
		summary := d.statements.getSummary(validators.At(index).Address)
		if summary.lastSeenTime >= horizon {
			respondents.Set(index)
		}
		if summary.lastReadyTime >= horizon {
			readySigners.Set(index)
		}
	}
	return respondents, readySigners
}
