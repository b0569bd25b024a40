package chain

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// MaxExtensionBytes bounds the data of a vote extension.
const MaxExtensionBytes = 64 << 10

// Extension is a signed vote extension. It is in no block, and a key may sign several for one round.
type Extension struct {
	Data      []byte
	Signature Signature
}

// ExtensionGroup holds extensions of one round, by validator index.
type ExtensionGroup struct {
	Height     int64
	Round      int32
	Extensions map[int]Extension
}

// ListSigners returns the indexes in Extensions.
func (g ExtensionGroup) ListSigners() (signers Bitmap) {
	for index := range g.Extensions {
		signers.Set(index)
	}
	return signers
}

// GetExtensionSignBytes returns CometBFT's sign bytes, which applications verify. They name no block.
func GetExtensionSignBytes(chainID string, height int64, round int32, data []byte) []byte {
	return cmttypes.VoteExtensionSignBytes(chainID, &cmtproto.Vote{Height: height, Round: round, Extension: data})
}

// HasVoteExtensions reports whether validators extend their precommits at height.
func (p Params) HasVoteExtensions(height int64) bool {
	return p.updated != nil && height > 0 && p.updated.ABCI.VoteExtensionsEnabled(height)
}
