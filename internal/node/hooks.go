package node

import (
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/node/meshnet"
	"github.com/haltsafe/haltsafe/internal/recipe"
	"github.com/haltsafe/haltsafe/internal/signer/client"
)

// Hooks lets a test network make a node misbehave. `node start` sets none. Nil functions are skipped.
type Hooks struct {
	// EditTransactions replaces the final transactions of a block that this node proposes.
	EditTransactions func(transactions [][]byte) [][]byte
	// EditRecovery replaces each recovery payload that the signer session sends.
	EditRecovery func(payload []byte) []byte
	Blocks       recipe.Hooks
	Signer       client.Hooks
	// IsWithheld becomes mesh.Mesh.IsWithheld.
	IsWithheld func(protocol mesh.ProtocolID, header []byte) bool
	// ClaimsAllReachable becomes that of statement.Options.
	ClaimsAllReachable func() bool
	// OnStart is called once, before any component runs.
	OnStart func(*meshnet.Network, *execution.Executor)
}
