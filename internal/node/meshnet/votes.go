package meshnet

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

// VoteHandler receives votes.
type VoteHandler interface {
	OnVotes(group *chain.VoteGroup)
	OnConflict(validatorIndex int, first, second chain.SignedMessage)
	OnPeerHeight(peer p2p.ID, height int64)
}

// VoteOptions configures the protocol for votes.
type VoteOptions struct{}

type votes struct{ network *Network }

func newVotes(network *Network) *votes { return &votes{network: network} }

func (*votes) setState(*chain.State, *chain.VoteGroup) {}
func (*votes) setRound(int32)                          {}
func (*votes) setAppliedHeight(int64)                  {}

func (*votes) PublishVotes(*chain.VoteGroup)    {}
func (*votes) GetCommit(int64) *chain.VoteGroup { return nil }
