//go:build integration

package upgrade

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/test/shell"
)

const (
	validatorCount = 4
	// The archive node follows the validators, and keeps every block.
	archiveIndex = validatorCount
)

var (
	publicKeyPattern = regexp.MustCompile(`[A-Za-z0-9+/]{43}=`)
	replicaHomes     = []string{"signer0/a", "signer0/b", "signer0/w", "signer1/a", "signer2/a", "signer3/a"}
)

// network has four equal validators. The first one's signer has three replicas.
type network struct {
	*shell.Shell
	t       *testing.T
	release string
	keys    []chain.PublicKey
	seeds   []string
	kill    map[string]func()
}

func parsePublicKey(t *testing.T, output string) (key chain.PublicKey) {
	require.NoError(t, key.UnmarshalText([]byte(publicKeyPattern.FindString(output))))
	return key
}

// newNetwork adds accounts, each as ADDRESS=BALANCE, to the genesis.
func newNetwork(t *testing.T, release string, accounts ...string) *network {
	n := &network{Shell: newShell(t, release), t: t, release: release, kill: map[string]func(){}}
	n.Export("OWNER", n.Run("haltsafe tx keygen --key-file owner.json"))
	n.Export("CUSTOMER", n.Run("haltsafe tx keygen --key-file customer.json --unencrypted"))
	n.Export("RPC", n.getRPCURL(0))
	initializeCluster(n.Shell, "signer0", n.GetHost(0))
	creation := "haltsafe genesis create genesis.json --chain-id upgrade-1 --account $OWNER=1000000000"
	for _, account := range accounts {
		creation += " --account " + account
	}
	for index := range validatorCount {
		if index > 0 {
			n.Run(fmt.Sprintf("haltsafe signer init --dir signer%d --replica a=%s:26680", index, n.GetHost(index)))
		}
		key := parsePublicKey(t,
			n.Run(fmt.Sprintf("haltsafe key generate key --home signer%d/admin --chain-id upgrade-1", index)))
		n.keys = append(n.keys, key)
		n.Export(fmt.Sprint("VALIDATOR", index), key.Address().String())
		creation += fmt.Sprintf(" --validator v%d:%v:100:$OWNER", index, key)
	}
	n.Run(creation)
	n.shortenPeriods()
	for index := range validatorCount + 1 {
		n.initializeNode(index)
	}
	for index := range validatorCount {
		n.Run(fmt.Sprintf("haltsafe signer credential issue node --home signer%d/admin --key key --node-home node%[1]d",
			index))
	}
	n.Run(`sed -i 's/^retain_blocks = .*/retain_blocks = 20/' node[0-3]/config/node.toml`)
	n.Run(`sed -i 's/^retain_blocks = .*/retain_blocks = 0/' node4/config/node.toml`)
	if release != firstRelease {
		n.pinGenesis("signer*", "genesis.json")
	}
	return n
}

func (n *network) shortenPeriods() {
	var genesis map[string]any
	require.NoError(n.t, json.Unmarshal([]byte(n.Run("cat genesis.json")), &genesis))
	params := genesis["params"].(map[string]any)
	params["block_interval_ms"], params["max_evidence_age_blocks"] = 100, 200
	genesis["app_state"].(map[string]any)["params"].(map[string]any)["unbonding_blocks"] = 200
	require.NoError(n.t, configfile.WriteJSON(n.Join("genesis.json"), genesis, 0o600))
}

func (n *network) initializeNode(index int) {
	n.Run(fmt.Sprintf("haltsafe node init --home node%d --genesis genesis.json --p2p %s:26656 --rpc %[2]s:26657 %s",
		index, n.GetHost(index), strings.Join(n.seeds, " ")))
	n.seeds = append(n.seeds, "--seed "+n.Run(fmt.Sprint("haltsafe node address --home node", index)))
}

func (n *network) pinGenesis(clusterGlob, arguments string) {
	n.Run(fmt.Sprintf("for home in %s/admin; do haltsafe signer pin --home $home --genesis %s; done",
		clusterGlob, arguments))
}

func (n *network) startNode(index int) {
	home := fmt.Sprint("node", index)
	n.kill[home] = n.Start(home, "recorder node "+home)
}

func (n *network) startReplica(home string) {
	n.kill[home] = n.Start(strings.ReplaceAll(home, "/", "-"), "recorder signer "+home)
}

func (n *network) startValidators() {
	for _, home := range replicaHomes {
		n.startReplica(home)
	}
	for index := range validatorCount {
		n.startNode(index)
	}
}

func (n *network) killProcesses() {
	for _, kill := range n.kill {
		kill()
	}
}

func (n *network) getRPCURL(index int) string { return "http://" + n.GetHost(index) + ":26657" }

func (n *network) getClient(index int) *rpchttp.HTTP { return newClient(n.t, n.getRPCURL(index)) }

func newClient(t *testing.T, url string) *rpchttp.HTTP {
	client, err := rpchttp.NewWithTimeout(url, "/websocket", 10)
	require.NoError(t, err)
	return client
}

// getHeight returns zero for a node that does not answer.
func getHeight(t *testing.T, client *rpchttp.HTTP) int64 {
	status, err := client.Status(t.Context())
	if err != nil {
		return 0
	}
	return status.SyncInfo.LatestBlockHeight
}

func waitForHeight(t *testing.T, client *rpchttp.HTTP, height int64) {
	t.Helper()
	description := fmt.Sprintf("%s has height %d", client.Remote(), height)
	shell.WaitUntil(t, description, func() bool { return getHeight(t, client) >= height })
}

type signatureRecord struct {
	key, round, step, blockHash, signBytes string
	height                                 int64
}

func (n *network) readSignatures() (records []signatureRecord) {
	for line := range strings.Lines(n.Run("cat signer*/*.signatures")) {
		if fields := strings.Fields(line); len(fields) == 6 {
			height, err := strconv.ParseInt(fields[1], 10, 64)
			require.NoError(n.t, err)
			records = append(records, signatureRecord{fields[0], fields[2], fields[3], fields[4], fields[5], height})
		}
	}
	return records
}

// readPrecommits maps each key to the last block that it has precommitted at minHeight or above.
func (n *network) readPrecommits(minHeight int64) map[string]string {
	blocks := map[string]string{}
	for _, record := range n.readSignatures() {
		if record.height >= minHeight && record.step == "precommit" && strings.Trim(record.blockHash, "0") != "" {
			blocks[record.key] = record.blockHash
		}
	}
	return blocks
}

// getLastSignedHeight needs no node, whose RPC does not answer at once after a restart.
func (n *network) getLastSignedHeight() (height int64) {
	for _, record := range n.readSignatures() {
		height = max(height, record.height)
	}
	return height
}

func (n *network) waitUntilAllKeysSign() {
	height := n.getLastSignedHeight() + 2
	shell.WaitUntil(n.t, "every key signs", func() bool { return len(n.readPrecommits(height)) == validatorCount })
}

func (n *network) requireNoConflictingSignature() {
	slots := map[string]string{}
	for _, record := range n.readSignatures() {
		slot := fmt.Sprintln(record.key, record.height, record.round, record.step)
		if earlier, found := slots[slot]; found {
			require.Equal(n.t, earlier, record.signBytes, "two signatures for %s", slot)
		}
		slots[slot] = record.signBytes
	}
}
