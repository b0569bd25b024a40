// Package meshnet connects a node to the protocols on the mesh. Each file holds one protocol's calls from the node,
// which it posts to the event loop, and its callbacks to the node.
package meshnet

import (
	"context"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
	"github.com/haltsafe/haltsafe/internal/mesh/meshhost"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/recipe"
)

// Handler receives what the network delivers.
type Handler interface {
	VoteHandler
	BlockHandler
	StatementHandler
}

// Options configures a Network.
type Options struct {
	// State is the node's state at its start.
	State   *chain.State
	Handler Handler
	Logger  *slog.Logger
	// IsWithheld becomes mesh.Mesh.IsWithheld.
	IsWithheld func(protocol mesh.ProtocolID, header []byte) bool

	BlockHooks recipe.Hooks

	Statements StatementOptions
}

// Network is one node's part in the mesh. Its methods are safe for concurrent use, and never call the Handler on the
// caller's stack.
type Network struct {
	*votes
	*extensions
	*blocks
	*statements
	*router

	options Options
	host    *p2p.Host
	loop    *meshhost.Loop
	feeds   *feed.Feeds
	// directory belongs to the loop.
	directory *identity.Directory
	// callbacks runs the calls of the Handler in order, so that the node's mutex cannot stall the loop.
	callbacks callbackQueue
	// state belongs to the loop, and is nil before the first SetState.
	state *chain.State
}

// New registers the protocols with host, which must not be running yet.
func New(host *p2p.Host, options Options) *Network {
	n := &Network{
		options: options, host: host, loop: meshhost.New(host, options.State.ChainID, options.State.Validators),
		callbacks: newCallbackQueue(),
	}
	n.loop.Mesh.IsWithheld = options.IsWithheld
	n.feeds = feed.New(n.loop.Mesh)
	n.directory = identity.NewDirectory(n.loop.Mesh, options.State, chain.VerifyBatch)
	n.votes = newVotes(n)
	n.extensions = newExtensions(n)
	n.blocks = newBlocks(n)
	n.statements = newStatements(n)
	n.router = newRouting(n)
	return n
}

// Run runs the protocols and calls the Handler until ctx ends.
func (n *Network) Run(ctx context.Context) error {
	var tasks errgroup.Group
	tasks.Go(func() error { return n.callbacks.run(ctx) })
	tasks.Go(func() error { return n.runReceivers(ctx) })
	n.loop.Run(ctx)
	return tasks.Wait()
}

// ListPeers returns the connected peers.
func (n *Network) ListPeers() (ids []p2p.ID) {
	for _, peer := range n.host.Peers() {
		ids = append(ids, peer.ID)
	}
	return ids
}

// SetState moves to the height after state, unless the network is there. lastCommit is nil at genesis.
func (n *Network) SetState(state *chain.State, lastCommit *chain.VoteGroup) {
	n.host.SetValidators(state.Validators)
	n.loop.SetValidators(state.Validators)
	n.loop.Post(func() {
		if n.state != nil && n.state.Height >= state.Height {
			return
		}
		n.state = state
		n.directory.SetState(state)
		n.votes.protocol.SetState(state, lastCommit)
		n.extensions.setState(state, lastCommit)
		n.blocks.protocol.SetState(state)
		n.statements.setState(state)
		n.router.protocol.ReadDirectory()
	})
}

// SetRound records that consensus has entered round at the current height.
func (n *Network) SetRound(round int32) {
	n.loop.Post(func() {
		n.votes.protocol.SetRound(round)
		n.extensions.protocol.SetRound(round)
		n.blocks.protocol.SetRound(round)
	})
}

// SetAppliedHeight follows each applied block. Catch-up passes heights without a SetState.
func (n *Network) SetAppliedHeight(height int64) {
	n.loop.Post(func() {
		n.votes.protocol.SetAppliedHeight(height)
		n.blocks.protocol.SetAppliedHeight(height)
	})
}
