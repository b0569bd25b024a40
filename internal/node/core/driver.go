// Package core holds a node's decisions around consensus: when a decided block may commit, whether the
// node's state is the latest, and whether the chain is halted. It has no goroutine, clock or I/O, so
// the node and the simulator run the same code. Times are monotonic, and must include the time that
// the machine spent suspended. No decision depends on a wall clock or on a block's time.
package core

import (
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// tickInterval is the period of ticks while the driver needs statements.
	tickInterval = 500 * time.Millisecond
	// minPauseDuration without an event, while ticks are due, means that the process was paused.
	minPauseDuration = 4 * tickInterval
	// Statements confirm the node's height for the halt timeout plus statementMargin.
	statementMargin = 4 * time.Second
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

	haltHeight int64
	startTime  time.Duration
	state      *chain.State
	condition  Condition
	statements statementTable
	key        keyRecord
	// resumeTime is the end of the last pause of this process.
	resumeTime time.Duration
	// deferredCommit is the decision that waits at the gate, or nil.
	deferredCommit *chain.VoteGroup

	// These hold the values last emitted. ownStatement.Validator is zero on a node without a key.
	ownStatement               Statement
	hasDemand, hasReportedHalt bool

	now     time.Duration
	effects []Effect
}

// keyRecord merges the records that the signer has returned with this node's own precommit requests.
type keyRecord struct {
	isKnown bool
	// markHeight is that of the high-water mark. The key has precommitted no block above precommitHeight.
	markHeight, precommitHeight int64
}

func (k *keyRecord) mergeRecord(record protocol.Record) {
	history := record.ProtectionState
	k.isKnown = true
	k.markHeight = max(k.markHeight, history.HighWaterMark.Height)
	k.precommitHeight = max(k.precommitHeight, history.Lock.Height)
	if history.FencedRounds.LockUnknown {
		k.precommitHeight = max(k.precommitHeight, history.FencedRounds.Height)
	}
}

// NewDriver returns the driver of a process that starts at now.
func NewDriver(now time.Duration, config Config) *Driver {
	d := &Driver{
		machine: consensus.NewMachine(config.Consensus), gate: newCommitGate(), halt: HaltDetector{commitTime: now},
		haltHeight: config.HaltHeight, startTime: now, statements: statementTable{},
	}
	if key := config.Consensus.PublicKey; key != nil {
		d.ownStatement = Statement{Validator: key.Address(), Height: -1}
	}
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
		d.condition = event.Condition
		d.evaluateStatements()
		d.scheduleTick()
	case Statements:
		for _, statement := range event.Statements {
			if statement.SignedAfter >= d.startTime {
				d.statements.addStatement(now, d.resumeTime, statement)
			}
		}
		d.evaluateStatements()
	case consensus.SignerRecord:
		d.key.mergeRecord(event.Record)
		d.evaluateStatements()
		d.runMachine(event)
	case consensus.SignResult:
		if event.Result.Outcome == protocol.OutcomeSigned {
			d.gate.observeOwnVote(now, event.Result.Signed, d.halt.interval)
		}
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
		d.halt.observeCommit(d.now)
		d.gate.observeCommits(d.now, state.Height-d.state.Height, d.halt.interval)
		d.gate.observeRecordedCommit(d.now, event.RecordedCommit, d.halt.interval)
	}
	d.state = state
	d.condition = event.Condition
	d.deferredCommit = nil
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
			// The statement must change before the signature can exist.
			if vote := effect.Request.Message; vote.Step == chain.StepPrecommit && !vote.Block.IsNil() {
				d.key.precommitHeight = max(d.key.precommitHeight, vote.Height)
				d.updateOwnStatement()
			}
		}
		d.emitEffect(effect)
	}
}

// evaluateStatements recomputes all that follows from the statements and the time.
func (d *Driver) evaluateStatements() {
	d.updateOwnStatement()
	d.freshness.observeStatements(d.state, d.statements)
	d.gate.observeStatements(d.state, d.statements, d.freshness.lag)
	if d.key.markHeight <= d.state.Height+1 {
		d.freshness.confirmState(d.state, d.statements, d.isHalted(d.now))
	}
	if d.deferredCommit != nil && d.MayCommit(d.now, d.state) {
		d.emitEffect(Commit{Commit: d.deferredCommit})
		d.deferredCommit = nil
	}
	isHalted := d.isHalted(d.now)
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

func (d *Driver) updateOwnStatement() {
	if d.ownStatement.Validator == (chain.Address{}) {
		return
	}
	// A fenced key is absent from a live chain, but takes part in the halt proofs of a stalled one.
	canSign := d.condition.IsSignerReady || d.condition.IsSignerConnected && !d.halt.isLive(d.now)
	statement := Statement{
		Validator: d.ownStatement.Validator, Height: d.state.Height, PrecommitBound: d.computePrecommitBound(),
		CanVote: canSign && !d.condition.IsCatchingUp,
	}
	if statement != d.ownStatement {
		d.ownStatement = statement
		d.emitEffect(SetOwnStatement{Statement: statement})
	}
	statement.SignedAfter = d.now
	d.statements.addStatement(d.now, d.resumeTime, statement)
}

// computePrecommitBound relies on the signer, since the node's own disk may be old. The session keeps
// reading the record back only during a halt; before that, the key's other node may have precommitted
// at the current height.
func (d *Driver) computePrecommitBound() int64 {
	height := d.state.Height
	switch {
	case !d.condition.IsSignerReady || !d.key.isKnown:
		return UnknownBound
	case d.isHalted(d.now) && d.key.markHeight <= height+1:
		return max(height, d.key.precommitHeight)
	}
	return max(height+1, d.key.markHeight, d.key.precommitHeight)
}

// MayCommit reports whether the block after state may commit now. It may also if that is no new
// commit, as the key's record or the statements prove. state may be ahead of the last StartHeight.
func (d *Driver) MayCommit(now time.Duration, state *chain.State) bool {
	height := state.Height + 1
	return d.gate.isOpen(now, d.halt.interval) || d.key.markHeight > height ||
		d.statements.provesCommit(state.Validators, height)
}

// isBehind tolerates one block on a live chain, where some node is always the last to commit.
func (d *Driver) isBehind(now time.Duration) bool {
	return d.condition.IsCatchingUp || d.freshness.lag > 1 || d.freshness.lag == 1 && !d.halt.isLive(now)
}

func (d *Driver) isHalted(now time.Duration) bool { return d.halt.isHalted(now) && !d.isBehind(now) }

// Status says whether the node's state can be trusted to be the latest.
type Status struct {
	// IsCatchingUp is set while the node knows of a later height, or has just started and is unconfirmed.
	IsCatchingUp bool
	// IsHalted is set after a timeout without a commit, unless the node knows of a later height.
	IsHalted bool
	// IsUnconfirmed is set until the node knows that it did not start from an old disk.
	IsUnconfirmed bool
	// MayBeIsolated is set in a halt that too little power has confirmed lately: the rest could be committing.
	MayBeIsolated bool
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
	status.IsHalted = d.isHalted(now) || status.IsAtHaltHeight && !d.isBehind(now)
	status.IsUnconfirmed = !d.freshness.isConfirmed
	status.IsCatchingUp = d.isBehind(now) || !status.IsHalted && (status.IsUnconfirmed || isExpired)
	status.MayBeIsolated = status.IsHalted && isExpired ||
		d.isHalted(now) && d.freshness.blockingTime <= d.halt.commitTime
	return status
}

// GetConsensusStatus returns the state of the machine.
func (d *Driver) GetConsensusStatus() consensus.Status { return d.machine.Status() }

// ListReadySigners returns the members of validators that have lately stated that their signer is ready.
func (d *Driver) ListReadySigners(now time.Duration, validators *chain.ValidatorSet) (ready chain.Bitmap) {
	for index := range validators.Len() {
		if now-d.statements.getSummary(validators.At(index).Address).lastReadyTime <= statementMargin {
			ready.Set(index)
		}
	}
	return ready
}
