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
	// listeners and state belong to the loop. state is nil before the first SetState.
	listeners []progressListener
	state     *chain.State
}

// progressListener follows the node's consensus, within the loop.
type progressListener interface {
	// setState moves to the height after state, which is higher with each call.
	setState(state *chain.State, lastCommit *chain.VoteGroup)
	setRound(round int32)
	setAppliedHeight(height int64)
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
	n.blocks = newBlocks(n)
	n.statements = newStatements(n)
	n.router = newRouting(n)
	n.listeners = []progressListener{n.votes, n.blocks, n.statements, n.router}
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
		for _, listener := range n.listeners {
			listener.setState(state, lastCommit)
		}
	})
}

// SetRound records that consensus has entered round at the current height.
func (n *Network) SetRound(round int32) {
	n.loop.Post(func() {
		for _, listener := range n.listeners {
			listener.setRound(round)
		}
	})
}

// SetAppliedHeight follows each applied block. Catch-up passes heights without a SetState.
func (n *Network) SetAppliedHeight(height int64) {
	n.loop.Post(func() {
		for _, listener := range n.listeners {
			listener.setAppliedHeight(height)
		}
	})
}
