package platform

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Observer receives the events from which a test network builds its history. Calls are synchronous
// and may come from any goroutine. An observer cannot change what a process does.
type Observer interface {
	// ObserveSignatures is called by a signer before any of the signatures leaves the process.
	ObserveSignatures(signatures []IssuedSignature)
	// ObserveKeyRelease is called by the source of a migration when it gives up a key.
	ObserveKeyRelease(key chain.PublicKey)
	// ObserveSignRequest is called by a node when one of its signing requests ends.
	ObserveSignRequest(position chain.Position, outcome SignOutcome, latency time.Duration)
	// ObserveDecision is called by a node when consensus decides a block, before execution.
	ObserveDecision(commit *chain.VoteGroup, validators *chain.ValidatorSet)
	// ObserveBlock is called by a node after it executes a block, whether decided or caught up.
	ObserveBlock(applied AppliedBlock)
}

// IssuedSignature is a proposal, vote or skip signature that a signer hands out.
type IssuedSignature struct {
	PublicKey chain.PublicKey
	Message   chain.SignedMessage
	SignBytes []byte
}

// SignOutcome is the way in which a node's signing request ended.
type SignOutcome uint8

// The outcomes of a signing request.
const (
	SignOutcomeSigned SignOutcome = iota
	SignOutcomeRefused
	SignOutcomeUnanswered
)

// AppliedBlock describes an executed block.
type AppliedBlock struct {
	Block *chain.Block
	// Commit was signed by State.LastValidators.
	Commit *chain.VoteGroup
	// ResultCodes has the ABCI code of each transaction.
	ResultCodes []uint32
	// State is the state after the block.
	State *chain.State
}

// NopObserver ignores every event.
type NopObserver struct{}

// ObserveSignatures implements Observer.
func (NopObserver) ObserveSignatures([]IssuedSignature) {}

// ObserveKeyRelease implements Observer.
func (NopObserver) ObserveKeyRelease(chain.PublicKey) {}

// ObserveSignRequest implements Observer.
func (NopObserver) ObserveSignRequest(chain.Position, SignOutcome, time.Duration) {}

// ObserveDecision implements Observer.
func (NopObserver) ObserveDecision(*chain.VoteGroup, *chain.ValidatorSet) {}

// ObserveBlock implements Observer.
func (NopObserver) ObserveBlock(AppliedBlock) {}
