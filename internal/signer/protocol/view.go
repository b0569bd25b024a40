package protocol

import "github.com/haltsafe/haltsafe/internal/chain"

// View is what a node knows about the height that it is deciding, State.Height+1. All of it is verified.
type View struct {
	State *chain.State
	Round int32
	// LastCommit is the commit of State.Height, and nil at genesis.
	LastCommit *chain.VoteGroup
	// LastBlock is the block at State.Height, and needs no transactions. PreviousState precedes it. Replicas accept
	// this height only with both, which are nil at genesis and just after a snapshot.
	LastBlock     *chain.Block
	PreviousState *chain.State
	// RoundCertificate opened Round, and is empty in round 0.
	RoundCertificate chain.Certificate
	// RecordedCommit is the LastCommit field of the block at State.Height. It may be nil.
	RecordedCommit *chain.VoteGroup
	// Polka is the highest polka of the current height, or nil.
	Polka *chain.VoteGroup
	// Reachable is a hint about State.Validators. Nil means unknown.
	Reachable chain.Bitmap
	// CaughtUp is false while the node knows that it is behind.
	CaughtUp bool
	// MayBeSlow is set until the node itself reports a halt, which takes longer than the quiet period.
	MayBeSlow bool
	// MayBeIsolated is set in a reported halt while under a third of the power answers. Reachable expires later.
	MayBeIsolated bool
	// IsAtHaltHeight means that the node has stopped on purpose, so a lack of votes is no sign of isolation.
	IsAtHaltHeight bool
	// HasChainContinued qualifies IsAtHaltHeight: other nodes have committed a later block.
	HasChainContinued bool
}
