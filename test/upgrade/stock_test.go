//go:build integration

package upgrade

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// stockNetwork is a CometBFT chain that commits without key, which the signer holds.
type stockNetwork struct {
	*shell.Shell
	t     *testing.T
	key   chain.PublicKey
	peers []string
	// killReplica is indexed by home.
	killReplica map[string]func()
}

func newStockNetwork(t *testing.T, release string) *stockNetwork {
	return &stockNetwork{Shell: newShell(t, release), t: t, killReplica: map[string]func(){}}
}

func (n *stockNetwork) startReplicas(cluster string, names ...string) {
	for _, name := range names {
		home := cluster + "/" + name
		n.killReplica[home] = n.Start(cluster+"-"+name, "haltsafe signer start --home "+home)
	}
}

func (n *stockNetwork) killReplicas(cluster string, names ...string) {
	for _, name := range names {
		n.killReplica[cluster+"/"+name]()
	}
}

func (n *stockNetwork) startCluster(name string) (kill func()) {
	n.startReplicas(name, "a", "b", "w")
	return func() { n.killReplicas(name, "a", "b", "w") }
}

func (n *stockNetwork) attachNode(cluster, replica string, nodeIndex int) {
	n.Run(fmt.Sprintf("haltsafe signer attach --home %s/admin --key hub --replica %s --privval tcp://%s:26659 "+
		"--rpc http://%[3]s:26657", cluster, replica, n.GetHost(nodeIndex)))
}

// initializeNodes creates nodeCount homes. The key files of the first ones have filePowers, and n.key has power 1.
func (n *stockNetwork) initializeNodes(nodeCount int, filePowers ...string) {
	cometbft, err := filepath.Abs("../../.tools/cometbft/v0.38.27/cometbft")
	require.NoError(n.t, err)
	require.FileExists(n.t, cometbft, "run test/stock/install.sh")
	n.Export("COMETBFT", cometbft)
	n.Export("CMT_P2P_ALLOW_DUPLICATE_IP", "true")
	n.Export("CMT_P2P_FLUSH_THROTTLE_TIMEOUT", "10ms")
	n.Export("CMT_CONSENSUS_PEER_GOSSIP_SLEEP_DURATION", "10ms")
	n.Run(fmt.Sprintf("for index in {0..%d}; do $COMETBFT init --home node$index; done", nodeCount-1))
	var validators []any
	for index, power := range filePowers {
		key := json.RawMessage(n.Run(fmt.Sprint("$COMETBFT show-validator --home node", index)))
		validators = append(validators, map[string]any{"pub_key": key, "power": power})
	}
	var genesis map[string]any
	require.NoError(n.t, configfile.ReadJSON(n.Join("node0/config/genesis.json"), &genesis))
	genesis["chain_id"], genesis["validators"] = "stock-1", append(validators, map[string]any{
		"pub_key": map[string]any{"type": "tendermint/PubKeyEd25519", "value": n.key}, "power": "1",
	})
	for index := range nodeCount {
		require.NoError(n.t, configfile.WriteJSON(n.Join(fmt.Sprint("node", index), "config/genesis.json"), genesis, 0o600))
	}
}

// startNode connects a node to those that were started before it.
func (n *stockNetwork) startNode(index int, flags string) {
	home := fmt.Sprint("node", index)
	n.Start(home, fmt.Sprintf("$COMETBFT start --home %s --proxy_app kvstore --p2p.laddr tcp://%s:26656 "+
		"--rpc.laddr tcp://%[2]s:26657 --p2p.persistent_peers=%s %s",
		home, n.GetHost(index), strings.Join(n.peers, ","), flags))
	n.peers = append(n.peers, n.Run("$COMETBFT show-node-id --home "+home)+"@"+n.GetHost(index)+":26656")
}

func (n *stockNetwork) startAttachedNode(index int) {
	n.startNode(index, fmt.Sprintf("--priv_validator_laddr tcp://%s:26659", n.GetHost(index)))
}

func (n *stockNetwork) getClient(index int) *rpchttp.HTTP {
	return newClient(n.t, "http://"+n.GetHost(index)+":26657")
}

// waitForPrecommit also requires that no block so far holds evidence.
func (n *stockNetwork) waitForPrecommit(description string) {
	client := n.getClient(0)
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

func (n *stockNetwork) generateKey() {
	n.Run("haltsafe signer status --home main/admin --wait 120s")
	n.key = parsePublicKey(n.t, n.Run("haltsafe key generate hub --home main/admin --chain-id stock-1 --stock"))
}

// startStockNetwork starts two validators: node 0 has a key file and nearly all of the power, and node 1 uses the
// signer.
func startStockNetwork(t *testing.T, release string) (n *stockNetwork, killCluster func()) {
	n = newStockNetwork(t, release)
	initializeCluster(n.Shell, "main", n.GetHost(2))
	killCluster = n.startCluster("main")
	n.generateKey()
	n.attachNode("main", "a", 1)
	n.initializeNodes(2, "100")
	n.Export("CMT_CONSENSUS_TIMEOUT_COMMIT", "500ms")
	n.startNode(0, "")
	// Node 0 waits for nobody, so node 1 catches up only if it is faster.
	n.Export("CMT_CONSENSUS_TIMEOUT_COMMIT", "50ms")
	n.startAttachedNode(1)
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
	n.attachNode("next", "a", 1)
	n.waitForPrecommit("the importing cluster signs")
}

// A recovered key has no log, so a replica of 0.4.0 would sign its old heights for a chain that was reset.
func TestRecoveryToPreviousReleaseIsRefused(t *testing.T) {
	n := newStockNetwork(t, fourthRelease)
	for index, name := range []string{"main", "next"} {
		initializeCluster(n.Shell, name, n.GetHost(index))
		n.startCluster(name)
	}
	n.generateKey()
	n.killReplicas("main", "a", "b", "w")
	installUpgrade(t, n.Shell)
	const recoverKeys = "haltsafe signer status --home next/admin --wait 120s\n" +
		"haltsafe signer recover --home main/admin --to next/admin --prepare"
	for _, name := range []string{"w", "a", "b"} {
		_, err := n.Try(recoverKeys)
		require.ErrorContains(t, err, "replica "+name+" runs release 0.4.0")
		require.NotContains(t, n.Run("haltsafe key list --home next/admin"), "hub")
		n.killReplicas("next", name)
		n.startReplicas("next", name)
	}
	require.Contains(t, n.Run(recoverKeys), "holds 1 keys")
}

// A replica of 0.4.0 takes a reset chain for a launch, and its upgraded peers adopt that lease.
func TestResumeBesidePreviousReleaseIsRefused(t *testing.T) {
	n := newStockNetwork(t, fourthRelease)
	initializeCluster(n.Shell, "main", n.GetHost(0))
	n.startCluster("main")
	n.generateKey()
	mockChain := rpctest.NewChain(t, "stock-1", 1, rpctest.NewSigner(90), rpctest.NewValidator(n.key, 10))
	mockChain.AddBlocks(4)
	n.Run(fmt.Sprintf("haltsafe signer attach --home main/admin --key hub --replica a --privval tcp://%s:26659 --rpc %s",
		n.GetHost(1), mockChain.StartServer(nil)))
	n.killReplicas("main", "a", "b", "w")
	n.Run("rm -r main/{a,b,w}/data")
	n.startReplicas("main", "b")
	installUpgrade(t, n.Shell)
	n.startReplicas("main", "a", "w")
	n.waitForReplicas("main", 3)
	_, err := n.Try("haltsafe signer resume --home main/admin --chain-id stock-1 --height 4")
	require.ErrorContains(t, err, "replica b runs release 0.4.0")
}

func (n *stockNetwork) waitForReplicas(cluster string, expectedCount int) {
	shell.WaitUntil(n.t, "the replicas answer", func() bool {
		status, _ := n.Try("haltsafe signer status --json --home " + cluster + "/admin") // fails unless it is ready
		return strings.Count(status, `"reachable": true`) == expectedCount
	})
}
