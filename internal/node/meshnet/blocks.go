package meshnet

import (
	"github.com/haltsafe/haltsafe/internal/chain"
)

// BlockHandler receives blocks.
type BlockHandler interface {
	OnProposal(proposal chain.SignedMessage)
	OnBlock(height int64, id chain.BlockID, encoded []byte)
	LoadBlock(height int64, id chain.BlockID) []byte
}

// BlockOptions configures the protocol for blocks.
type BlockOptions struct{}

type blocks struct{ network *Network }

func newBlocks(network *Network) *blocks { return &blocks{network: network} }

func (*blocks) setState(*chain.State, *chain.VoteGroup) {}
func (*blocks) setRound(int32)                          {}
func (*blocks) setAppliedHeight(int64)                  {}

func (*blocks) FetchBlock(int64, chain.BlockID) {}
