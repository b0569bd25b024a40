package signer_test

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// countingNetwork counts the connections that a node opens.
type countingNetwork struct {
	platform.Network
	dialCount atomic.Int64
}

func (n *countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.Network.Dial(ctx, address)
}

// searchedLog notes whether a line contains expected.
type searchedLog struct {
	expected string
	isFound  atomic.Bool
}

func (l *searchedLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), l.expected) {
		l.isFound.Store(true)
	}
	return len(line), nil
}

func TestOneCredentialServesKeysThatAreAddedRemovedAndRevoked(t *testing.T) {
	t.Parallel()
	c, nodeHome := startCluster(t, "main"), t.TempDir()
	c.runAdmin("key", "generate", "k1", "k2", "k3", "spare", "--chain-id", chaintest.ChainID)
	issue := func(arguments ...string) {
		c.runAdmin(append([]string{"signer", "credential", "issue", "--node-home", nodeHome}, arguments...)...)
	}
	issue("node", "--all-keys")
	// The node will keep asking for a key that the cluster has lost.
	c.runAdmin("signer", "backup", "--output", c.Join("backup"))
	c.runAdmin("key", "remove", "spare", "--yes", "--backup", c.Join("backup"))
	cluster, err := admin.Open(c.Join("admin"), admin.Options{Environment: platform.NewProduction()})
	require.NoError(t, err)
	genesis := chaintest.NewChain(1)
	var keys []chain.PublicKey
	for _, key := range cluster.GetRegistry().ListKeys() {
		keys = append(keys, key.PublicKey)
		genesis.Genesis.Validators = append(genesis.Genesis.Validators,
			chain.GenesisValidator{Name: key.Name, PublicKey: key.PublicKey, Power: 100})
	}
	view := prooftest.NewChain(genesis).GetView()
	require.NoError(t, cluster.PinTrustRoot(t.Context(), chaintest.ChainID, proof.NewTrustRoot(view.State),
		admin.PinOptions{}))

	environment, results := platform.NewProduction(), make(chan client.Result, 64)
	network := &countingNetwork{Network: environment.Network}
	log := &searchedLog{expected: "has no key with ID"}
	environment.Network, environment.Logger = network, slog.New(slog.NewTextHandler(log, nil))
	deliver := func(output client.Output) {
		for _, result := range output.Results {
			results <- result
		}
	}
	node, err := client.NewMultiplexer(nodeHome, environment, client.MultiplexerOptions{Deliver: deliver})
	require.NoError(t, err)
	require.Len(t, node.ListEndorsements(chain.PublicKey{1}), 4)
	stopped := make(chan error, 1)
	go func() { stopped <- node.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	node.SetView(view)
	waitUntil := func(condition func() bool) {
		t.Helper()
		require.Eventually(t, condition, waitTimeout, 10*time.Millisecond)
	}
	// A halt proof fences the first rounds, but every key may vote to skip one.
	requireSignatures := func(keys ...chain.PublicKey) {
		t.Helper()
		skip := chain.Message{Position: chain.Position{Height: 1, Step: chain.StepSkip}}
		var requests []client.Request
		for _, key := range keys {
			waitUntil(func() bool { return node.GetCondition(key).IsReady })
			requests = append(requests, client.Request{Key: key, SignRequest: protocol.SignRequest{Message: skip}})
		}
		node.Sign(requests...)
		for range keys {
			waitUntil(func() bool { return len(results) > 0 })
			result := <-results
			require.True(t, result.Signed.Verify(chaintest.ChainID, result.Key), "%+v", result)
		}
	}
	requireSignatures(keys...)

	require.True(t, log.isFound.Load())
	require.EqualValues(t, len(replicaNames), network.dialCount.Load())
	// In a halt, the node would state that a connected key can vote.
	waitUntil(func() bool {
		return !slices.ContainsFunc(node.ListConditions(), func(key client.Condition) bool {
			return key.IsConnected != slices.Contains(keys, key.Key)
		})
	})

	issue("node=k1,k2")
	waitUntil(func() bool { return len(node.ListKeys()) == 2 })
	require.False(t, node.GetCondition(keys[2]).IsConnected)
	requireSignatures(keys[:2]...)
	issue("node=k3", "--add")
	requireSignatures(keys...)

	c.runAdmin("signer", "credential", "revoke", "node", "--stop-signing")
	waitUntil(func() bool {
		return !slices.ContainsFunc(node.ListConditions(), func(key client.Condition) bool { return key.IsConnected })
	})
}
