//go:build integration

package stock

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

func TestKeySignsNothingAboveStopHeight(t *testing.T) {
	t.Parallel()
	n := &mockNetwork{network: newNetwork(t, testnettest.BuildBinary(t), "v0.38.27", 0)}
	n.startSigning()
	const setStopHeight = "haltsafe signer stop-height validator --home cluster/admin "
	n.requireFailure(setStopHeight+"--height 2", "above the stop height 2")
	n.Run(fmt.Sprint(setStopHeight, "--height ", n.height+2))
	require.Equal(t, 2, n.followChain(2))
	require.Nil(t, n.requestPrevote())
	n.waitForStatus("(?s)PLANNED STOP.*planned-stop.*key validator: has reached its stop height 6")

	// The stop moves with the key, and the halt stays planned after the stop is lifted.
	n.startCluster("next")
	n.Run("haltsafe key migrate --home cluster/admin --to next/admin")
	require.Equal(t, int64(6), n.getClusterStatus("next").Keys[0].StopHeight)
	n.Run("haltsafe signer stop-height validator --home next/admin --lift")
	require.Contains(t, n.Run("haltsafe signer status --home next/admin --key validator"), "halted as planned")
	shell.WaitUntil(t, "the key signs again", func() bool { return n.requestPrevote() != nil })
	require.Equal(t, 3, n.followChain(3))
	shell.WaitUntil(t, "the stop has ended", func() bool { return n.getClusterStatus("next").Ready })
}

func TestMetricsTellUnrequestedFromLatePrecommits(t *testing.T) {
	t.Parallel()
	n := &mockNetwork{network: newNetwork(t, testnettest.BuildBinary(t), "v0.38.27", 0)}
	address := n.GetHost(0) + ":26690"
	n.Export("METRICS", address)
	n.killReplicas("a")
	n.Run(`sed -i "s/^metrics_listen = .*/metrics_listen = '$METRICS'/" cluster/a/config/signer.toml`)
	n.startReplicas("a")
	n.waitForReplicas("cluster")
	n.startSigning()
	n.addBlocks(2)
	require.NotNil(t, n.node.requestVote(cmtproto.PrecommitType, n.height+1, 0, chain.BlockID{}))
	n.height++
	n.chain.AddBlock(time.Time{})
	require.Equal(t, 2, n.followChain(2))
	// A second key has no lease, and so is fenced on every replica.
	n.Run("haltsafe key reuse other=validator --home cluster/admin --chain-id other-1 --stock")

	const labels = `key_missed_blocks_total\{address="\w+",cause="%s",chain_id="` + chainID + `",key="validator"\} %d\n`
	expected := regexp.MustCompile("(?s)chain_rpc_up[^\n]* 1\n.*" +
		fmt.Sprintf(labels+".*"+labels, "never_requested", 2, "signed_nil", 1))
	shell.WaitUntil(t, "the metrics count the missed blocks", func() bool {
		return expected.MatchString(n.Run("curl -sf http://$METRICS/metrics"))
	})
	n.Run("curl -sf http://$METRICS/readyz; haltsafe signer status --home cluster/admin --wait 2m")
	n.requireFailure("haltsafe signer status --home cluster/admin --wait 1ms --chain-id other-1", "not ready")
	require.Regexp(t, "(?s)^1 of 1 keys signing.*no node asked for the precommit",
		n.Run("haltsafe signer status --home cluster/admin --chain-id $CHAIN_ID"))
}
