package core

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// A node states a bound for maxRecordAge after the start of a read that a majority of its signer has answered.
	maxRecordAge = 4 * time.Second
	// recordRefreshAge is just above the period at which the session reads by itself in a halt.
	recordRefreshAge = 2250 * time.Millisecond
	// For one block interval plus inferenceMargin after a commit, the chain's pace stands in for that read.
	inferenceMargin = time.Second
)

func (d *Driver) getInferenceExpiry() time.Duration {
	if !d.halt.hasCommitted || d.awaitsQuorum {
		return never
	}
	return d.halt.commitTime + d.halt.interval + inferenceMargin
}

// ListKeysToRead returns the keys for which the caller should start a read of the signer. A chain at full pace needs
// none.
func (d *Driver) ListKeysToRead(now time.Duration, condition Condition) (keys []chain.PublicKey) {
	if now <= d.getInferenceExpiry()-tickInterval {
		return nil
	}
	refreshAge := min(now-d.halt.commitTime, recordRefreshAge+2*condition.OverloadDelay)
	for _, key := range d.keys {
		if signer := condition.Signers[key.publicKey]; signer.IsReady && signer.RecordAge > refreshAge {
			keys = append(keys, key.publicKey)
		}
	}
	return keys
}

func (d *Driver) updateOwnStatements() {
	statements := make([]Statement, len(d.keys))
	for index, key := range d.keys {
		statements[index] = d.newOwnStatement(key)
	}
	if !slices.Equal(statements, d.ownStatements) {
		d.ownStatements = statements
		d.emitEffect(SetOwnStatements{Statements: statements})
	}
	for index, statement := range statements {
		canVote := statement.CanVote
		statement.SignedAfter, statement.CanVote = d.now, false
		d.statements.addStatement(d.now, d.startTime, d.resumeTime, statement)
		if canVote {
			d.statements.raiseVotingTime(statement.Validator, min(d.now, d.keys[index].answerTime+d.condition.OverloadDelay))
		}
	}
}

func (d *Driver) newOwnStatement(key *ownKey) Statement {
	// A fenced key is absent from a live chain, but takes part in the halt proofs of a stalled one.
	canSign := key.signer.IsReady || key.signer.IsConnected && !d.halt.isLive(d.now)
	statement := Statement{
		Validator: key.address, Height: d.state.Height, PrecommitBound: UnknownBound,
		CanVote: canSign && !key.signer.IsUnresponsive && !d.condition.IsCatchingUp && !d.isAtHaltHeight(),
	}
	expiry := d.getInferenceExpiry()
	if key.readTime >= d.halt.commitTime {
		expiry = max(expiry, key.readTime+maxRecordAge)
	}
	if key.signer.IsReady && key.isKnown && d.now <= expiry {
		statement.PrecommitBound = d.computePrecommitBound(key)
		statement.BoundExpiry = expiry
	}
	return statement
}

// computePrecommitBound relies on the signer, since the node's own disk may be old. While the chain's pace stands in
// for a read, the key's other node may have precommitted at the current height.
func (d *Driver) computePrecommitBound(key *ownKey) int64 {
	height, precommitHeight := d.state.Height, key.precommitHeight
	// A node at its halt height requests no vote above it, and runs none of the rounds that would resolve that lock.
	// Unless the signer was restored, its mark shows whether another node has voted there.
	hasStopped := d.isAtHaltHeight() && key.markHeight <= height && !key.signer.IsRestored
	if !hasStopped || key.unknownLockHeight > height+1 {
		precommitHeight = max(precommitHeight, key.unknownLockHeight)
	}
	if d.now > d.getInferenceExpiry() && !d.isBehind(d.now) && key.markHeight <= height+1 {
		return max(height, precommitHeight)
	}
	return max(height+1, key.markHeight, precommitHeight)
}
