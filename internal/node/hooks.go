package node

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/gossip"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/recipe"
	"github.com/haltsafe/haltsafe/internal/signer/client"
)

// Hooks lets a test network make a node misbehave. `node start` sets none. Nil functions are skipped.
type Hooks struct {
	// IsMesh selects the mesh in a build without that tag. See isMeshDefault.
	IsMesh bool
	// EditTransactions replaces the final transactions of a block that this node proposes.
	EditTransactions func(transactions [][]byte) [][]byte
	// EditRecovery replaces each recovery payload that the signer session sends.
	EditRecovery func(payload []byte) []byte
	Blocks       recipe.Hooks
	Gossip       gossip.Hooks
	Signer       client.Hooks
	// IsWithheld becomes mesh.Mesh.IsWithheld.
	IsWithheld func(protocol mesh.ProtocolID, header []byte) bool
	// OnStart is called once, before any component runs.
	OnStart func(DirectSender, *execution.Executor)
}

// DirectSender lets a test network send what the node itself would not. It is a *meshnet.Network or a *gossip.Gossip.
type DirectSender interface {
	ListPeers() []p2p.ID
	// SendVotesTo sends votes to one peer as this node's own, without storing them.
	SendVotesTo(peer p2p.ID, group *chain.VoteGroup)
	SendRecovery(to chain.Address, payload []byte)
}

// IsMeshDefault tells tests whether this build runs every node on the mesh.
const IsMeshDefault = isMeshDefault
