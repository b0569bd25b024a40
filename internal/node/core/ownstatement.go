package core

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// A node states a bound for maxRecordAge after the start of a read that a majority of its signer has answered.
	maxRecordAge = 4 * time.Second
	// recordRefreshAge is just above the period at which the session reads by itself in a halt.
	recordRefreshAge = 2250 * time.Millisecond
	// For one block interval plus inferenceMargin after a commit, the chain's pace stands in for that read.
	inferenceMargin = time.Second
)

// keyRecord merges the records that the signer has returned with this node's own precommit requests.
type keyRecord struct {
	isKnown bool
	// markHeight is that of the high-water mark. The key had precommitted no block above precommitHeight at readTime.
	markHeight, precommitHeight int64
	readTime                    time.Duration
	// unknownLockHeight is the highest at which an earlier signer process may have precommitted without a record.
	unknownLockHeight int64
}

func (k *keyRecord) mergeRecord(record protocol.Record) {
	history := record.ProtectionState
	k.isKnown = true
	k.markHeight = max(k.markHeight, history.HighWaterMark.Height)
	k.precommitHeight = max(k.precommitHeight, history.Lock.Height)
	if history.FencedRounds.LockUnknown {
		k.unknownLockHeight = max(k.unknownLockHeight, history.FencedRounds.Height)
	}
	// The signer pushes the votes of the key's other node between reads.
	for _, issued := range record.Issued {
		k.observeVote(issued.Message)
	}
}

func (k *keyRecord) observeVote(vote chain.Message) {
	if vote.Step == chain.StepPrecommit && !vote.Block.IsNil() {
		k.precommitHeight = max(k.precommitHeight, vote.Height)
	}
}

func (d *Driver) setCondition(condition Condition) {
	d.condition = condition
	d.signerAnswerTime = d.now - condition.SignerAnswerAge
	d.key.readTime = d.now - condition.RecordAge
	if condition.Record != nil {
		d.key.mergeRecord(*condition.Record)
	}
}

func (d *Driver) getInferenceExpiry() time.Duration {
	if !d.halt.hasCommitted || d.awaitsQuorum {
		return never
	}
	return d.halt.commitTime + d.halt.interval + inferenceMargin
}

// NeedsRecord reports whether the caller should start a read of the signer. A chain at full pace needs none.
func (d *Driver) NeedsRecord(now time.Duration, condition Condition) bool {
	refreshAge := min(now-d.halt.commitTime, recordRefreshAge+2*condition.OverloadDelay)
	return condition.IsSignerReady && now > d.getInferenceExpiry()-tickInterval && condition.RecordAge > refreshAge
}

func (d *Driver) updateOwnStatement() {
	if d.ownStatement.Validator == (chain.Address{}) {
		return
	}
	// A fenced key is absent from a live chain, but takes part in the halt proofs of a stalled one.
	canSign := d.condition.IsSignerReady || d.condition.IsSignerConnected && !d.halt.isLive(d.now)
	statement := Statement{
		Validator: d.ownStatement.Validator, Height: d.state.Height, PrecommitBound: UnknownBound,
		CanVote: canSign && !d.condition.IsSignerUnresponsive && !d.condition.IsCatchingUp && !d.isAtHaltHeight(),
	}
	expiry := d.getInferenceExpiry()
	if d.key.readTime >= d.halt.commitTime {
		expiry = max(expiry, d.key.readTime+maxRecordAge)
	}
	if d.condition.IsSignerReady && d.key.isKnown && d.now <= expiry {
		statement.PrecommitBound = d.computePrecommitBound()
		statement.BoundExpiry = expiry
	}
	if statement != d.ownStatement {
		d.ownStatement = statement
		d.emitEffect(SetOwnStatement{Statement: statement})
	}
	statement.SignedAfter = d.now
	statement.CanVote = false
	d.statements.addStatement(d.now, d.startTime, d.resumeTime, statement)
	if d.ownStatement.CanVote {
		d.statements.raiseVotingTime(statement.Validator, min(d.now, d.signerAnswerTime+d.condition.OverloadDelay))
	}
}

// computePrecommitBound relies on the signer, since the node's own disk may be old. While the chain's pace stands in
// for a read, the key's other node may have precommitted at the current height.
func (d *Driver) computePrecommitBound() int64 {
	height, precommitHeight := d.state.Height, d.key.precommitHeight
	// A node at its halt height requests no vote above it, and runs none of the rounds that would resolve that lock.
	// Unless the signer was restored, its mark shows whether another node has voted there.
	hasStopped := d.isAtHaltHeight() && d.key.markHeight <= height && !d.condition.IsSignerRestored
	if !hasStopped || d.key.unknownLockHeight > height+1 {
		precommitHeight = max(precommitHeight, d.key.unknownLockHeight)
	}
	if d.now > d.getInferenceExpiry() && !d.isBehind(d.now) && d.key.markHeight <= height+1 {
		return max(height, precommitHeight)
	}
	return max(height+1, d.key.markHeight, precommitHeight)
}
