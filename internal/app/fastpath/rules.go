package fastpath

import (
	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// RulesFollower is an application whose rules change together with the engine's.
type RulesFollower interface {
	// SetRulesVersion selects the rules of the following InitChain and FinalizeBlock calls.
	SetRulesVersion(rules chain.RulesVersion)
}

// EventDeriver is an application that leaves out of its results the events that follow from a
// transaction's bytes, so that a block of transfers neither allocates nor stores them.
type EventDeriver interface {
	// DeriveEvents returns the events that precede those in the result of a transaction with code.
	DeriveEvents(transaction []byte, code uint32) []abcitypes.Event
	// HasAllEvents reports whether the stored results of a block have every event that DeriveEvents does not give.
	HasAllEvents(header *cmttypes.Header, results *abcitypes.ResponseFinalizeBlock) bool
	// VerifyEvents checks the events of a block of rules version 3 or later against its application hash.
	VerifyEvents(results *abcitypes.ResponseFinalizeBlock) error
}
