package consensus

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Event is an input of the machine. Duplicate and stale events are harmless. Events of another
// height than the current one are ignored, except for precommits of the previous height.
type Event interface{ isEvent() }

// StartHeight begins a height, after the node has applied the block below it.
type StartHeight struct {
	Height     int64
	Validators *chain.ValidatorSet
	// LastValidators and LastCommit belong to Height-1, and are nil at the first height.
	LastValidators *chain.ValidatorSet
	LastCommit     *chain.VoteGroup
	// RecordedCommit is the LastCommit field of block Height-1, or nil if unknown. Every node has
	// the same one, so they agree on which validators have been absent.
	RecordedCommit *chain.VoteGroup
	BlockInterval  time.Duration
}

// Proposal carries a proposal that the caller has verified against the proposer of its round.
type Proposal struct{ Proposal chain.SignedMessage }

// Votes carries verified votes. The machine retains Group, which must not change afterwards.
type Votes struct{ Group *chain.VoteGroup }

// BlockBuilt answers BuildBlock. The block is valid, but not yet durable.
type BlockBuilt struct {
	Height int64
	Round  int32
	Block  chain.BlockID
	// Duration is the time since BuildBlock.
	Duration time.Duration
}

// SlowBuild reports that a node of Proposer has finished a block for Round after more than Timeouts.Propose.
type SlowBuild struct {
	Height   int64
	Round    int32
	Proposer chain.Address
}

// BlockValidated reports that the node holds a complete block. Timely is false if the block's time
// is too far ahead of the node's clock, or if the application has rejected it. A polka overrules both.
type BlockValidated struct {
	Height        int64
	Block         chain.BlockID
	Valid, Timely bool
}

// BlockUnavailable reports that what the proposer has sent is not the block of its proposal.
type BlockUnavailable struct {
	Height int64
	Block  chain.BlockID
}

// BlockProgress reports that the node has received verified data that it lacked for the block proposed in Round. It
// restarts the timeout for that block, so the caller sends it several times per Timeouts.MinPropose while data arrives.
type BlockProgress struct {
	Height int64
	Round  int32
}

// BlockStored reports that a valid block is durable. The caller may wait with it for an UpdatePolka of that block.
type BlockStored struct {
	Height int64
	Block  chain.BlockID
}

// BlockDiscarded reports that the node no longer holds a valid block that it had not stored.
type BlockDiscarded struct {
	Height int64
	Block  chain.BlockID
}

// Timer answers ScheduleTimer.
type Timer struct{}

// SetKeys replaces Config.Keys. Results and records of any other key are ignored.
type SetKeys struct{ Keys []chain.PublicKey }

// SignResults answers requests of Sign. The votes of one event are published in one group per message, and each event
// costs time linear in the keys, so the caller passes all the results that it has.
type SignResults struct{ Results []KeyResult }

// KeyResult answers a KeyRequest.
type KeyResult struct {
	Key chain.PublicKey
	protocol.SignResult
}

// SignerRecords carries records that were read back from the signer. A key signs nothing before its first one.
type SignerRecords struct{ Records []KeyRecord }

// KeyRecord is the record of one key.
type KeyRecord struct {
	Key chain.PublicKey
	protocol.Record
}

// Reachability lists the validators that the network layer can reach. It only shortens timeouts.
type Reachability struct{ Reachable chain.Bitmap }

func (StartHeight) isEvent()      {}
func (Proposal) isEvent()         {}
func (Votes) isEvent()            {}
func (BlockBuilt) isEvent()       {}
func (SlowBuild) isEvent()        {}
func (BlockValidated) isEvent()   {}
func (BlockUnavailable) isEvent() {}
func (BlockProgress) isEvent()    {}
func (BlockStored) isEvent()      {}
func (BlockDiscarded) isEvent()   {}
func (Timer) isEvent()            {}
func (SetKeys) isEvent()          {}
func (SignResults) isEvent()      {}
func (SignerRecords) isEvent()    {}
func (Reachability) isEvent()     {}
