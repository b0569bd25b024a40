//go:build integration

package stock

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

// startEmptyBlocks commits blocks without the key until stop is called.
func (n *mockNetwork) startEmptyBlocks() (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var task sync.WaitGroup
	task.Go(func() {
		for platform.Sleep(ctx, 300*time.Millisecond) {
			n.addBlocks(1)
		}
	})
	return func() { cancel(); task.Wait() }
}

// The private key serves two live chains, and the node of the first is down during the recovery.
func TestRecoveryWaitsForAttachedKeyThatIsReused(t *testing.T) {
	t.Parallel()
	n := &mockNetwork{network: newNetwork(t, testnettest.BuildBinary(t), "v0.38.27", 0)}
	n.createChain(n.parseKey(n.Run("haltsafe key generate provider --home cluster/admin --chain-id other-1 --stock")), 1)
	n.Run(fmt.Sprintf(`haltsafe key reuse validator=provider --home cluster/admin --chain-id $CHAIN_ID --stock
		haltsafe signer attach --home cluster/admin --key provider --replica a --privval tcp://%s:1 --rpc http://%[1]s:2`,
		n.GetHost(0)))
	n.startCluster("next")
	n.killCluster("cluster")
	const recoverScript = "haltsafe signer recover --home cluster/admin --to next/admin"
	n.Run(recoverScript + " --prepare")
	require.NoError(t, n.resumeKeys("next", "--never-reset"))
	n.node = n.attachProbe("next", "a", "--rpc "+n.rpcURL)
	n.requireClaim()
	n.Run(recoverScript + " validator")
	output, err := n.Try(recoverScript + " --timeout 10s")
	require.Error(t, err, output)
}

func TestRecoveryClearsOnlyStopThatPrecedesIt(t *testing.T) {
	t.Parallel()
	const stopText = "another signer has used this key"
	n := &mockNetwork{network: newNetwork(t, testnettest.BuildBinary(t), "v0.38.27", 0)}
	n.startSigning()
	n.startCluster("next")
	n.getClusterStatus("cluster")
	n.killReplicas(replicaNames...)
	n.Run("haltsafe signer recover --home cluster/admin --to next/admin --prepare")
	for _, name := range replicaNames {
		n.killReplica["next/"+name]()
	}
	n.startReplicas(replicaNames...)
	n.signElsewhere(time.Now(), 20)
	n.waitForStatus(stopText)

	const recoverScript = "haltsafe signer recover validator --home next/admin --to cluster/admin --timeout 10s"
	n.Run(recoverScript + " --prepare --timeout 2m")
	// The election needs blocks, so the command times out.
	n.requireFailure(recoverScript, "repeat the command")
	text, _ := n.getStatus()
	require.NotContains(t, text, stopText)

	n.chain.AddBlocks(3)
	n.chain.AddBlock(time.Now())
	n.chain.AddBlocks(1)
	n.waitForStatus(stopText)
	n.chain.AddBlocks(20)
	n.requireFailure(recoverScript, "signer resume --chain-id")
	text, _ = n.getStatus()
	require.Contains(t, text, stopText)
}
