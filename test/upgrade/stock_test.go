//go:build integration

package upgrade

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/test/shell"
)

// stockNetwork is a CometBFT chain of two validators: node 0 has a key file and nearly all of the
// power, and node 1 uses the signer.
type stockNetwork struct {
	*shell.Shell
	t   *testing.T
	key chain.PublicKey
}

func (n *stockNetwork) startCluster(name string) (kill func()) {
	var kills []func()
	for _, replica := range []string{"a", "b", "w"} {
		kills = append(kills, n.Start(name+"-"+replica, fmt.Sprintf("haltsafe signer start --home %s/%s", name, replica)))
	}
	return func() {
		for _, kill := range kills {
			kill()
		}
	}
}

func (n *stockNetwork) attachNode(cluster string) {
	n.Run(fmt.Sprintf("haltsafe signer attach --home %s/admin --key hub --replica a --privval tcp://%s:26659 "+
		"--rpc http://%[2]s:26657", cluster, n.GetHost(1)))
}

func (n *stockNetwork) startNodes() {
	cometbft, err := filepath.Abs("../../.tools/cometbft/v0.38.27/cometbft")
	require.NoError(n.t, err)
	require.FileExists(n.t, cometbft, "run test/stock/install.sh")
	n.Export("COMETBFT", cometbft)
	n.Export("CMT_P2P_FLUSH_THROTTLE_TIMEOUT", "10ms")
	n.Export("CMT_CONSENSUS_PEER_GOSSIP_SLEEP_DURATION", "10ms")
	n.Run("$COMETBFT init --home node0; $COMETBFT init --home node1")
	var genesis map[string]any
	require.NoError(n.t, configfile.ReadJSON(n.Join("node0/config/genesis.json"), &genesis))
	validators := genesis["validators"].([]any)
	validators[0].(map[string]any)["power"] = "100"
	genesis["chain_id"], genesis["validators"] = "stock-1", append(validators, map[string]any{
		"pub_key": map[string]any{"type": "tendermint/PubKeyEd25519", "value": n.key}, "power": "1",
	})
	peer := n.Run("$COMETBFT show-node-id --home node0") + "@" + n.GetHost(0) + ":26656"
	signerFlags := fmt.Sprintf("--p2p.persistent_peers %s --priv_validator_laddr tcp://%s:26659", peer, n.GetHost(1))
	for index, flags := range []string{"", signerFlags} {
		// Node 0 waits for nobody, so node 1 catches up only if it is faster.
		n.Export("CMT_CONSENSUS_TIMEOUT_COMMIT", []string{"500ms", "50ms"}[index])
		home := fmt.Sprint("node", index)
		require.NoError(n.t, configfile.WriteJSON(n.Join(home, "config/genesis.json"), genesis, 0o600))
		n.Start(home, fmt.Sprintf("$COMETBFT start --home %s --proxy_app kvstore --p2p.laddr tcp://%s:26656 "+
			"--rpc.laddr tcp://%[2]s:26657 %s", home, n.GetHost(index), flags))
	}
}

// waitForPrecommit also requires that no block so far holds evidence.
func (n *stockNetwork) waitForPrecommit(description string) {
	client := newClient(n.t, "http://"+n.GetHost(0)+":26657")
	minHeight, height := getHeight(n.t, client)+4, int64(1)
	isKeyPrecommit := func(signature cmttypes.CommitSig) bool {
		return signature.BlockIDFlag == cmttypes.BlockIDFlagCommit &&
			chain.Address(signature.ValidatorAddress) == n.key.Address()
	}
	shell.WaitUntil(n.t, description, func() bool {
		for ; ; height++ {
			result, err := client.Block(n.t.Context(), &height)
			if err != nil {
				return false
			}
			require.Empty(n.t, result.Block.Evidence.Evidence)
			if height >= minHeight && slices.ContainsFunc(result.Block.LastCommit.Signatures, isKeyPrecommit) {
				return true
			}
		}
	})
}

func startStockNetwork(t *testing.T, release string) (n *stockNetwork, killCluster func()) {
	n = &stockNetwork{Shell: newShell(t, release), t: t}
	initializeCluster(n.Shell, "main", n.GetHost(2))
	killCluster = n.startCluster("main")
	n.Run("haltsafe signer status --home main/admin --wait 120s")
	n.key = parsePublicKey(t, n.Run("haltsafe key generate hub --home main/admin --chain-id stock-1 --stock"))
	n.attachNode("main")
	n.startNodes()
	n.waitForPrecommit("the released signer signs")
	return n, killCluster
}

func TestStockClusterSignsAfterAnUpgrade(t *testing.T) {
	runForEachRelease(t, testStockClusterSignsAfterAnUpgrade)
}

func testStockClusterSignsAfterAnUpgrade(t *testing.T, release string) {
	n, killCluster := startStockNetwork(t, release)
	n.Run("for home in a b w admin; do haltsafe signer backup --home main/$home --output $home.zip; done")
	killCluster()
	installUpgrade(t, n.Shell)
	killCluster = n.startCluster("main")
	n.waitForPrecommit("the upgraded signer signs")

	killCluster()
	n.Run("rm -r main; for home in a b w admin; do haltsafe signer restore $home.zip --home main/$home; done")
	n.startCluster("main")
	n.waitForPrecommit("the signer signs after a restore of the released backups")
	n.Run("haltsafe signer status --home main/admin --wait 120s")
}

func TestReleasedInterchangeFileIsImported(t *testing.T) {
	runForEachRelease(t, testReleasedInterchangeFileIsImported)
}

func testReleasedInterchangeFileIsImported(t *testing.T, release string) {
	n, killCluster := startStockNetwork(t, release)
	const export = "haltsafe key export hub --home %s/admin --format haltsafe --key-file key.json --state-file %[1]s.json"
	const load = "haltsafe key import hub --home %s/admin --chain-id stock-1 --stock --format haltsafe " +
		"--key-file key.json --state-file main.json"
	n.Run(fmt.Sprintf(export, "main"))
	killCluster()
	installUpgrade(t, n.Shell)
	for index, name := range []string{"copy", "next"} {
		initializeCluster(n.Shell, name, n.GetHost(3+index))
		n.startCluster(name)
		n.Run(fmt.Sprintf("haltsafe signer status --home %s/admin --wait 120s", name))
		n.Run(fmt.Sprintf(load, name))
	}
	n.Run(fmt.Sprintf(export, "copy"))
	const printMark = `grep -E '"(height|round|step)"' `
	require.Equal(t, n.Run(printMark+"main.json"), n.Run(printMark+"copy.json"))
	n.attachNode("next")
	n.waitForPrecommit("the importing cluster signs")
}
