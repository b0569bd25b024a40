// Package byzantine makes a test network's node misbehave and equivocate, through the hooks of package node.
package byzantine

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/node/meshnet"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/recipe"
	"github.com/haltsafe/haltsafe/internal/routing"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/statement"
	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/votefeed"
)

const tickInterval = 20 * time.Millisecond

// Config describes one node.
type Config struct {
	// Conditions says which events are in force, and counts the actions that they cause.
	Conditions *conditions.Process
	PublicKey  chain.PublicKey
	// PrivateKey is nil for a node of the operator, which has a credential but no key.
	PrivateKey ed25519.PrivateKey
	// Observer records the signatures that are made with PrivateKey.
	Observer platform.Observer
	Seed     int64
}

type adversary struct {
	Config
	// These are set before any component of the node runs.
	network  *meshnet.Network
	executor *execution.Executor

	invalidBlockCount atomic.Int64
	drawCount         atomic.Uint64
}

// NewHooks returns the hooks of a node that is honest whenever no event is in force. They work until ctx ends.
func NewHooks(ctx context.Context, config Config) node.Hooks {
	a := &adversary{Config: config}
	return node.Hooks{
		EditTransactions:   a.editTransactions,
		EditRecovery:       a.falsifyAttestation,
		IsWithheld:         a.isWithheld,
		Signer:             client.Hooks{EditFrame: a.forgeProofs},
		Blocks:             recipe.Hooks{EditRecipe: a.corruptRecipe, EditPart: a.corruptPart},
		ClaimsAllReachable: func() bool { return a.countIfActive(scenario.FalseReachability) },
		OnStart: func(network *meshnet.Network, executor *execution.Executor) {
			a.network = network
			a.executor = executor
			go a.run(ctx)
		},
	}
}

func (a *adversary) run(ctx context.Context) {
	equivocator := equivocator{adversary: a}
	for platform.Sleep(ctx, tickInterval) {
		a.floodChallenges()
		if a.PrivateKey != nil && a.Conditions.EquivocationCount.Load() > 0 {
			equivocator.handleTick()
		}
	}
}

// countIfActive reports whether the node follows behavior now. If so, the caller must act on it once.
func (a *adversary) countIfActive(behavior scenario.Behavior) bool {
	misbehavior := a.Conditions.GetMisbehavior(behavior)
	if misbehavior.EventCount.Load() == 0 {
		return false
	}
	misbehavior.ActionCount.Add(1)
	return true
}

// isWithheld spares the node's own votes, so that it never looks absent. Its statuses announce what it withholds.
func (a *adversary) isWithheld(protocol mesh.ProtocolID, header []byte) bool {
	var isAffected bool
	switch protocol {
	case mesh.ProtocolTrees:
		isAffected = tree.IsRelayedData(header)
	case mesh.ProtocolVotes:
		isAffected = header[0] == votefeed.KindForwarded
	case mesh.ProtocolStatements:
		isAffected = header[0] == statement.KindForwardedStatements
	case mesh.ProtocolRouting:
		isAffected = routing.IsForwarded(header)
	case mesh.ProtocolRecipes:
		isAffected = recipe.IsData(header)
	}
	return isAffected && a.countIfActive(scenario.Withhold)
}

// corruptRecipe changes a byte of the block's header, which is a recipe's first literal.
func (a *adversary) corruptRecipe(encoded []byte) []byte {
	const headerOffset = 16
	if a.countIfActive(scenario.BadShards) {
		encoded = bytes.Clone(encoded)
		encoded[headerOffset] ^= 1
	}
	return encoded
}

func (a *adversary) corruptPart(data []byte) []byte {
	if len(data) > 0 && a.countIfActive(scenario.BadShards) {
		data = bytes.Clone(data)
		data[0] ^= 1
	}
	return data
}
