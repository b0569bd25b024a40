package consensus

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Effect is an action that the caller performs. Effects must start in the order given.
type Effect interface{ isEffect() }

// EnterRound announces the machine's new position with the votes that justify it.
type EnterRound struct {
	Height     int64
	Round      int32
	IsProposer bool
	LastCommit *chain.VoteGroup
	// Certificate is nil in round 0. Otherwise it holds precommits and skips of more than 2/3 in
	// Round-1, or votes of more than 1/3 in Round.
	Certificate chain.Certificate
}

// UpdatePolka announces the highest polka for a block at the current height.
type UpdatePolka struct{ Polka *chain.VoteGroup }

// BuildBlock asks for a new block, with every precommit of the previous height known by now. The
// caller answers with BlockBuilt and then BlockStored.
type BuildBlock struct {
	Height int64
	Round  int32
	// Proposer is the key that will sign the proposal.
	Proposer chain.Address
	// UseEarliestTime asks for the time just after the previous block's, which every clock accepts.
	UseEarliestTime bool
	// TimedOutRoundCount is the number of earlier rounds of Height in which a timeout expired, or, if that is more, of
	// its failed proposals from the freeProposalCount-th on.
	TimedOutRoundCount int
	// ResumptionHalvingCount is how many times the size of the block is halved because it follows an outage.
	ResumptionHalvingCount int
}

// Sign asks the signer for signatures, in order. The caller retries each request until it has a KeyResult.
type Sign struct{ Requests []KeyRequest }

// KeyRequest is a request for one key.
type KeyRequest struct {
	Key chain.PublicKey
	protocol.SignRequest
}

// PublishProposal spreads a proposal of one of this node's keys with its block, which the node holds.
type PublishProposal struct{ Proposal chain.SignedMessage }

// PublishVotes spreads votes that came from the signer, of the current or the previous height.
// The machine has already counted them.
type PublishVotes struct{ Group *chain.VoteGroup }

// FetchBlock asks for a block from the store or the network. The caller answers with
// BlockValidated and BlockStored, even if it has sent them for this block before.
type FetchBlock struct {
	Height int64
	Block  chain.BlockID
}

// ScheduleTimer asks for a Timer event at the monotonic time At. It replaces the previous request.
type ScheduleTimer struct{ At time.Duration }

// Decide reports the commit of the current height, once. The block may not have arrived yet. The
// caller applies it and sends StartHeight.
type Decide struct{ Commit *chain.VoteGroup }

func (EnterRound) isEffect()      {}
func (UpdatePolka) isEffect()     {}
func (BuildBlock) isEffect()      {}
func (Sign) isEffect()            {}
func (PublishProposal) isEffect() {}
func (PublishVotes) isEffect()    {}
func (FetchBlock) isEffect()      {}
func (ScheduleTimer) isEffect()   {}
func (Decide) isEffect()          {}
