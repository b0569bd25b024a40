//go:build integration

// Package stock runs networks of unmodified CometBFT nodes behind the signer.
package stock

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/abci/example/kvstore"
	abciserver "github.com/cometbft/cometbft/abci/server"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/test/shell"
)

const (
	chainID = "stock-1"
	// extensionSize is above the 10 KiB that a v0.38 node reads of a response.
	extensionSize = 20 << 10
)

// extendingApplication gives every precommit a vote extension.
type extendingApplication struct{ *kvstore.Application }

func (extendingApplication) ExtendVote(_ context.Context, request *abcitypes.RequestExtendVote) (*abcitypes.ResponseExtendVote, error) {
	return &abcitypes.ResponseExtendVote{VoteExtension: bytes.Repeat([]byte{byte(request.Height)}, extensionSize)}, nil
}

type node struct {
	home, host, peerAddress string
	// privvalAddress is empty while the node uses its configuration file's setting.
	privvalAddress string
	client         *rpchttp.HTTP
	kill           func()
}

func (node *node) getRPCURL() string { return "http://" + node.host + ":26657" }

type network struct {
	*shell.Shell
	t             *testing.T
	hasExtensions bool
	nodes         []*node
	killReplica   map[string]func()
}

// newNetwork initializes nodeCount homes, and starts a cluster of three replicas.
func newNetwork(t *testing.T, executable, version string, nodeCount int) *network {
	cometbft, err := filepath.Abs(filepath.Join("..", "..", ".tools", "cometbft", version, "cometbft"))
	require.NoError(t, err)
	require.FileExists(t, cometbft, "run test/stock/install.sh")
	network := &network{Shell: shell.New(t, executable), t: t, hasExtensions: !strings.HasPrefix(version, "v0.37."), killReplica: map[string]func(){}}
	for name, value := range map[string]string{
		"COMETBFT": cometbft, "CHAIN_ID": chainID, "CMT_CONSENSUS_TIMEOUT_COMMIT": "300ms", "CMT_CONSENSUS_TIMEOUT_PROPOSE": "1s",
		"CMT_P2P_ALLOW_DUPLICATE_IP": "true", "CMT_P2P_ADDR_BOOK_STRICT": "false",
	} {
		network.Export(name, value)
	}
	for index := range nodeCount {
		added := &node{home: network.Join(fmt.Sprint("node", index)), host: network.GetHost(index + 1)}
		network.Run("$COMETBFT init --home " + added.home)
		added.peerAddress = network.Run("$COMETBFT show-node-id --home "+added.home) + "@" + added.host + ":26656"
		added.client, err = rpchttp.NewWithTimeout(added.getRPCURL(), "/websocket", 5)
		require.NoError(t, err)
		network.nodes = append(network.nodes, added)
	}
	network.Run(fmt.Sprintf("haltsafe signer init --dir cluster --replica a=%s:26680 --replica b=%[1]s:26681 --witness w=%[1]s:26682", network.GetHost(0)))
	network.startReplicas("a", "b", "w")
	network.Run("haltsafe signer status --home cluster/admin --wait 60s")
	return network
}

func (network *network) startReplicas(names ...string) {
	for _, name := range names {
		network.killReplica[name] = network.Start("replica-"+name, "haltsafe signer start --home cluster/"+name)
	}
}

func (network *network) killReplicas(names ...string) {
	for _, name := range names {
		network.killReplica[name]()
	}
}

// writeGenesis edits the file that this CometBFT version generates.
func (network *network) writeGenesis(keys []chain.PublicKey, powers ...int) {
	var genesis map[string]any
	require.NoError(network.t, configfile.ReadJSON(filepath.Join(network.nodes[0].home, "config", "genesis.json"), &genesis))
	var validators []any
	for index, key := range keys {
		validators = append(validators, map[string]any{"pub_key": map[string]any{"type": "tendermint/PubKeyEd25519", "value": key}, "power": strconv.Itoa(powers[index])})
	}
	genesis["chain_id"], genesis["validators"] = chainID, validators
	if network.hasExtensions {
		genesis["consensus_params"].(map[string]any)["abci"] = map[string]string{"vote_extensions_enable_height": "1"}
	}
	for _, node := range network.nodes {
		require.NoError(network.t, configfile.WriteJSON(filepath.Join(node.home, "config", "genesis.json"), genesis, 0o600))
	}
}

func (network *network) getFileKey(node *node) chain.PublicKey {
	var key struct{ Value chain.PublicKey }
	require.NoError(network.t, json.Unmarshal([]byte(network.Run("$COMETBFT show-validator --home "+node.home)), &key))
	return key.Value
}

func (network *network) startNode(started *node) {
	var peers []string
	for _, peer := range network.nodes {
		if peer != started {
			peers = append(peers, peer.peerAddress)
		}
	}
	application, stopApplication := "kvstore", func() {}
	if network.hasExtensions {
		application = "unix://" + filepath.Join(started.home, "abci.sock")
		server := abciserver.NewSocketServer(application, extendingApplication{kvstore.NewInMemoryApplication()})
		require.NoError(network.t, server.Start())
		stopApplication = func() { _ = server.Stop() }
		network.t.Cleanup(stopApplication)
	}
	commandLine := fmt.Sprintf("$COMETBFT start --home %s --proxy_app %s --p2p.laddr tcp://%s:26656 --rpc.laddr tcp://%[3]s:26657 --p2p.persistent_peers %s",
		started.home, application, started.host, strings.Join(peers, ","))
	if started.privvalAddress != "" {
		commandLine += " --priv_validator_laddr " + started.privvalAddress
	}
	kill := network.Start(filepath.Base(started.home), commandLine)
	started.kill = func() {
		kill()
		stopApplication()
	}
}

func (network *network) getHeight() (height int64) {
	for _, node := range network.nodes {
		if status, err := node.client.Status(network.t.Context()); err == nil {
			height = max(height, status.SyncInfo.LatestBlockHeight)
		}
	}
	return height
}

// waitForSignatures waits until each key has a precommit in the commit of a
// height that had not begun at the call. It reads them from the last node.
func (network *network) waitForSignatures(description string, keys ...chain.PublicKey) {
	network.t.Helper()
	height, missing := network.getHeight()+3, slices.Clone(keys)
	shell.WaitUntil(network.t, description, func() bool {
		for len(missing) > 0 {
			commit, err := network.nodes[len(network.nodes)-1].client.Commit(network.t.Context(), &height)
			if err != nil || !commit.CanonicalCommit {
				return false
			}
			for _, signature := range commit.Commit.Signatures {
				missing = slices.DeleteFunc(missing, func(key chain.PublicKey) bool {
					return signature.BlockIDFlag == cmttypes.BlockIDFlagCommit && key.Address() == chain.Address(signature.ValidatorAddress)
				})
			}
			height++
		}
		return true
	})
}
