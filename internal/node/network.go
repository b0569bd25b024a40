package node

import (
	"context"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip"
)

// network is a data path: meshnet.Network or gossip.Gossip. Its methods are safe for concurrent use, do no I/O, and
// never call the node on the caller's stack.
type network interface {
	Run(ctx context.Context) error
	// SetState moves to the height after state. lastCommit is nil at genesis.
	SetState(state *chain.State, lastCommit *chain.VoteGroup)
	// SetRound records that consensus has entered round at the current height.
	SetRound(round int32)
	// SetAppliedHeight follows each applied block. Catch-up passes heights without a SetState.
	SetAppliedHeight(height int64)

	voteNetwork
	blockNetwork
	statementNetwork
	routedNetwork
}

type voteNetwork interface {
	// PublishVotes spreads this node's own votes, or a certificate read back from its signer. They are trusted.
	PublishVotes(group *chain.VoteGroup)
	// GetCommit returns every known precommit for the decided block of the current or previous height, or nil. It can
	// block, so the caller holds no lock.
	GetCommit(height int64) *chain.VoteGroup
}

type blockNetwork interface {
	// FetchBlock requests a block of the current height from peers until OnBlock delivers it.
	FetchBlock(height int64, id chain.BlockID)
}

type statementNetwork interface {
	SetStatementDemand(isActive bool)
	ObserveCommits(state *chain.State, lastCommit, recorded *chain.VoteGroup)
	GetReachable() chain.Bitmap
	GetPreviousPollTime() time.Duration
}

type routedNetwork interface {
	RegisterTopic(topic gossip.Topic, receive func(origin chain.Address, payload []byte) error)
	SendToValidator(topic gossip.Topic, to chain.Address, payload []byte)
}
