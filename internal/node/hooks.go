package node

import (
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/gossip"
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
	Gossip       gossip.Hooks
	Signer       client.Hooks
	// OnStart is called once, before any component runs.
	OnStart func(*gossip.Gossip, *execution.Executor)
}
