package core

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Event is StartHeight, Tick, Statements, or any consensus.Event other than consensus.StartHeight.
type Event any

// StartHeight begins the height after State. It must be the first event. The commits are those of
// consensus.StartHeight.
type StartHeight struct {
	State                      *chain.State
	LastCommit, RecordedCommit *chain.VoteGroup
	Condition                  Condition
}

// Tick answers ScheduleTick. The caller may also send it when the Condition changes.
type Tick struct{ Condition Condition }

// Condition is the state of the node's other components.
type Condition struct {
	// IsCatchingUp is set while the node holds proof of a commit that it has not applied.
	IsCatchingUp bool
	// OverloadDelay is zero unless messages wait in queues.
	OverloadDelay time.Duration
	// Signers has an entry per key. A key without one counts as disconnected.
	Signers map[chain.PublicKey]SignerCondition
}

// SignerCondition is the state of one key's signer.
type SignerCondition struct {
	// IsReady is set while the signer can sign, and IsConnected while a majority is connected.
	IsReady, IsConnected bool
	// IsUnresponsive is set while heartbeats are overdue on connections that have not timed out yet.
	IsUnresponsive bool
	// AnswerAge is the time within which a majority of the signer has answered a heartbeat.
	AnswerAge time.Duration
	// IsRestored is set while the signer's record may lack signatures, because its log was lost or copied.
	IsRestored bool
	// RecordAge is the time since the start of the latest read that a majority of the signer has answered. Record, if
	// not nil, is the result, whose consensus.SignerRecords may still be on its way.
	RecordAge time.Duration
	Record    *protocol.Record
}

// Statements carries verified statements, in any order.
type Statements struct{ Statements []Statement }

// Effect is one of the types below, or any consensus.Effect other than consensus.Decide. Effects must
// start in the order given.
type Effect any

// Commit reports, once per height, a decision that has passed the CommitGate. The caller applies its
// block and sends StartHeight.
type Commit struct{ Commit *chain.VoteGroup }

// ReportDeferredCommit reports a decision that waits at the CommitGate.
type ReportDeferredCommit struct{ Commit *chain.VoteGroup }

// ReportHalt reports a change of Status.IsHalted.
type ReportHalt struct{ IsHalted bool }

// SetOwnStatements replaces what the node signs when a peer requests its statements. It has one for each key, whether
// or not that is a validator.
type SetOwnStatements struct{ Statements []Statement }

// SetStatementDemand starts or stops requests for every validator's statement, about once a second.
type SetStatementDemand struct{ IsActive bool }

// ScheduleTick asks for a Tick at the time At. It replaces the previous request.
type ScheduleTick struct{ At time.Duration }
