// Package recipe spreads proposals over a mesh. A proposal travels with a recipe, which says how to assemble its block
// from what every node already holds: the batches of the lanes, and the precommits of the previous height.
//
// A recipe is only a hint. The block's ID commits to a hash of each part of the block, so a node finds the parts that
// it could not assemble, or assembled wrongly, and fetches those from peers. A block without a recipe is fetched in the
// same way. See docs/design/proposals.md.
//
// The package is pure, and runs in the event loop of a mesh.Mesh.
package recipe

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
)

// Node is what the protocol needs from the rest of the node. The Handle methods concern the current height, and must
// neither block nor call Blocks before they return.
type Node interface {
	// HandleProposal gets the first verified proposal of a round, once.
	HandleProposal(proposal chain.SignedMessage)
	// HandleBlock gets a block that was proposed or requested.
	HandleBlock(block *Block)
	// HandleProgress reports new data for the incomplete block that is proposed in round.
	HandleProgress(height int64, round int32)
	// HandleMalformedRecipe reports that the proposer of the block id has signed a recipe that cannot be decoded.
	HandleMalformedRecipe(height int64, id chain.BlockID)
	// GetCommit returns the verified precommits that decided height, or nil.
	GetCommit(height int64) *chain.VoteGroup
	// LoadBlock returns a stored block, or nil. It runs in a job, outside the event loop.
	LoadBlock(height int64, id chain.BlockID) []byte
}

// Block holds bytes that match the PartsHash of ID. It is immutable.
type Block struct {
	Height  int64
	ID      chain.BlockID
	Encoded []byte
	// runs are those that came from batches, by ascending offset.
	runs []placedRun
}

// Proposal is one of this node's keys, with its block.
type Proposal struct {
	chain.SignedMessage
	// Endorsement proves that this node belongs to the proposer.
	Endorsement *chain.Endorsement
	// Content is nil if the node lacks the block.
	Content *Content
}

// Content is a block that this node holds. Nothing in it may be modified.
type Content struct {
	Block             *chain.Block
	Encoded           []byte
	TransactionHashes []chain.Hash
	// Manifest is computed if it is nil.
	Manifest parts.Manifest
}

// Hooks lets a test network make a node misbehave. Nil functions are skipped.
type Hooks struct {
	// EditRecipe replaces the recipe of each own proposal, and EditPart each part that is served. Neither may modify
	// its argument.
	EditRecipe, EditPart func(data []byte) []byte
}

// IsData reports whether a message that starts with header carries a proposal or some of a block.
func IsData(header []byte) bool {
	return header[0] == kindProposal || header[0] == kindManifest || header[0] == kindPart
}

func applyHook(edit func([]byte) []byte, data []byte) []byte {
	if edit == nil {
		return data
	}
	return edit(data)
}
