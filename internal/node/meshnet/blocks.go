package meshnet

import (
	"context"
	"math"
	"sync/atomic"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/recipe"
)

// BlockHandler receives the events of a recipe.Node, outside the loop.
type BlockHandler interface {
	OnProposal(proposal chain.SignedMessage)
	// OnAssembledBlock also gets the verified precommits of the previous height, or nil.
	OnAssembledBlock(block *recipe.Block, lastCommit *chain.VoteGroup)
	OnBlockProgress(height int64, round int32)
	OnBadBlock(height int64, id chain.BlockID)
	LoadBlock(height int64, id chain.BlockID) []byte
}

type blocks struct {
	network *Network
	// protocol belongs to the loop.
	protocol   *recipe.Blocks
	blockLimit atomic.Int64
}

func newBlocks(network *Network) *blocks {
	protocol := recipe.New(network.loop.Mesh, network.feeds, recipeNode{network})
	protocol.Hooks = network.options.BlockHooks
	b := &blocks{network: network, protocol: protocol}
	b.blockLimit.Store(math.MaxInt64)
	return b
}

// GetLoad returns a recent mesh.Self.Load.
func (b *blocks) GetLoad() float64 { return b.network.loop.GetLoad() }

// GetBlockLimit returns the last value of lane.Lanes.OnBlockLimit.
func (b *blocks) GetBlockLimit() int64 { return b.blockLimit.Load() }

// FetchBlock requests a block of the current height from peers until OnAssembledBlock delivers it.
func (b *blocks) FetchBlock(height int64, id chain.BlockID) {
	b.network.loop.Post(func() { b.protocol.FetchBlock(height, id) })
}

// FindHint implements catchup.Assembler, as do the next two methods.
func (b *blocks) FindHint(height int64, id chain.BlockID) (hint []byte) {
	b.network.loop.Call(func() { hint = b.protocol.FindHint(height, id) })
	return hint
}

func (b *blocks) CanAssemble() (followsLanes bool) {
	b.network.loop.Call(func() { followsLanes = !b.protocol.IsBehind() })
	return followsLanes
}

func (b *blocks) AssembleBlock(ctx context.Context, height int64, id chain.BlockID, hint []byte) []byte {
	result := make(chan []byte, 1)
	b.network.loop.Post(func() { b.protocol.AssembleBlock(height, id, hint, func(encoded []byte) { result <- encoded }) })
	select {
	case encoded := <-result:
		return encoded
	case <-ctx.Done():
		return nil
	}
}

// PublishProposal spreads a proposal of one of this node's keys.
func (b *blocks) PublishProposal(proposal recipe.Proposal) {
	b.network.loop.Post(func() { b.protocol.PublishProposal(proposal) })
}

// GetID returns the node that a proposal's endorsement must name.
func (b *blocks) GetID() p2p.ID { return b.network.host.ID() }

// SendProposalTo sends a proposal to one peer, without keeping it. Test networks equivocate with it.
func (b *blocks) SendProposalTo(id p2p.ID, proposal recipe.Proposal) {
	b.network.loop.Post(func() {
		if peer := b.network.loop.Mesh.FindPeer(mesh.NodeID(id)); peer != nil {
			b.protocol.SendProposalTo(peer, proposal)
		}
	})
}

// recipeNode implements recipe.Node. Rounds and the node's own requests bound its callbacks.
type recipeNode struct{ *Network }

func (n recipeNode) HandleProposal(proposal chain.SignedMessage) {
	n.callbacks.push(func() { n.options.Handler.OnProposal(proposal) })
}

func (n recipeNode) HandleBlock(block *recipe.Block) {
	lastCommit := n.GetCommit(block.Height - 1)
	n.callbacks.push(func() { n.options.Handler.OnAssembledBlock(block, lastCommit) })
}

func (n recipeNode) HandleProgress(height int64, round int32) {
	n.callbacks.pushOptional(0, func() { n.options.Handler.OnBlockProgress(height, round) })
}

func (n recipeNode) HandleMalformedRecipe(height int64, id chain.BlockID) {
	n.callbacks.push(func() { n.options.Handler.OnBadBlock(height, id) })
}

func (n recipeNode) GetCommit(height int64) *chain.VoteGroup {
	return n.votes.protocol.GetCommit(height)
}

func (n recipeNode) LoadBlock(height int64, id chain.BlockID) []byte {
	return n.options.Handler.LoadBlock(height, id)
}
