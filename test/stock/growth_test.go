//go:build integration

package stock

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

func TestGrowthNeedsChainThatCommitsWithoutTheKey(t *testing.T) {
	t.Parallel()
	n := &mockNetwork{network: newNetwork(t, testnettest.BuildBinary(t), "v0.38.27", 0)}
	n.Run("haltsafe signer init --dir single --name single --replica a=" + n.GetHost(0) + ":26600")
	n.startReplicasOf("single", "a")
	n.waitForReplicas("single")
	n.key = n.parseKey(n.Run("haltsafe key generate --home single/admin --chain-id $CHAIN_ID --stock validator"))
	other, own := rpctest.NewSigner(60), rpctest.NewValidator(n.key, 20)
	n.chain = rpctest.NewChain(t, chainID, 1, other, own)
	n.node = n.attachProbe("single", "a", "")
	require.Equal(t, 1, n.followChain(1))
	script := fmt.Sprintf("haltsafe signer grow --home single/admin --replica b=%s:26601 --witness w=%[1]s:26602",
		n.GetHost(0))
	n.Run("cp -a single/a before-growth; " + script + " --prepare single")
	n.startReplicasOf("single", "b", "w")
	requireRefusal := func(expected string) {
		shell.WaitUntil(t, "the growth is refused", func() bool {
			_, err := n.Try(script)
			require.Error(t, err)
			return strings.Contains(err.Error(), expected)
		})
	}
	requireRefusal("attach it with --rpc")
	n.addBlocks(4)
	// The third validator is in no commit yet.
	n.chain.SetValidators(other, own, rpctest.NewSigner(20))
	n.addBlocks(1)
	n.attachValidator("single", "a", n.node.address, "--rpc "+n.chain.StartServer(nil))
	requireRefusal("over two thirds")
	n.chain.SetValidators(other, own)
	n.addBlocks(4)
	requireRefusal("has committed no block after height 10")
	defer n.startEmptyBlocks()()
	shell.WaitUntil(t, "the cluster grows", func() bool {
		_, err := n.Try(script)
		return err == nil
	})

	for _, name := range replicaNames {
		n.killReplica["single/"+name]()
	}
	n.Run("rm -r single/a; mv before-growth single/a")
	n.startReplicasOf("single", "a")
	n.node.waitForSigner()
	// No file can replace a directory, so a stays a majority by itself.
	n.Run("rm single/a/config/registry.json; mkdir single/a/config/registry.json")
	n.startReplicasOf("single", "b", "w")
	require.ErrorContains(t, n.resumeKeys("single"), "replica a runs in a cluster of 1, expected 3")
}
