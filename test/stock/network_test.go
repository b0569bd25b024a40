//go:build integration

// Package stock runs networks of unmodified CometBFT nodes behind the signer.
package stock

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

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
	// claimBlockCount is the manual's bound for a node that precommits every block.
	claimBlockCount = 80
	// claimTimeout is for a chain that stops before that.
	claimTimeout = 5 * time.Minute
)

var replicaNames = []string{"a", "b", "w"}

// extendingApplication gives every precommit a vote extension, which differs between calls as an oracle's does.
type extendingApplication struct{ *kvstore.Application }

func (extendingApplication) ExtendVote(
	_ context.Context,
	_ *abcitypes.RequestExtendVote,
) (*abcitypes.ResponseExtendVote, error) {
	return &abcitypes.ResponseExtendVote{VoteExtension: bytes.Repeat([]byte{byte(rand.Int())}, extensionSize)}, nil
}

type node struct {
	home, host, peerAddress string
	// privvalAddress is empty while the node uses its configuration file's setting.
	privvalAddress string
	client         *rpchttp.HTTP
	kill           func()
}

func (n *node) getRPCURL() string { return "http://" + n.host + ":26657" }

type network struct {
	*shell.Shell
	t *testing.T
	// hasExtensions means that the nodes speak the ABCI of extendingApplication. Those of v1.0 sign empty extensions.
	hasExtensions bool
	nodes         []*node
	killReplica   map[string]func()
	// signatures has those that nodes have logged, by slot.
	signatures map[string]loggedSignature
}

// newNetwork initializes nodeCount homes, and starts a cluster of three replicas.
func newNetwork(t *testing.T, executable, version string, nodeCount int) *network {
	cometbft, err := filepath.Abs(filepath.Join("..", "..", ".tools", "cometbft", version, "cometbft"))
	require.NoError(t, err)
	require.FileExists(t, cometbft, "run test/stock/install.sh")
	n := &network{
		Shell: shell.New(t, executable), t: t, hasExtensions: version > "v0.38" && version < "v1",
		killReplica: map[string]func(){}, signatures: map[string]loggedSignature{},
	}
	for name, value := range map[string]string{
		"COMETBFT": cometbft, "CHAIN_ID": chainID, "CMT_CONSENSUS_TIMEOUT_COMMIT": "300ms",
		"CMT_CONSENSUS_TIMEOUT_PROPOSE": "1s", "CMT_P2P_ALLOW_DUPLICATE_IP": "true", "CMT_P2P_ADDR_BOOK_STRICT": "false",
		"CMT_P2P_FLUSH_THROTTLE_TIMEOUT": "10ms", "CMT_CONSENSUS_PEER_GOSSIP_SLEEP_DURATION": "20ms",
	} {
		n.Export(name, value)
	}
	for index := range nodeCount {
		added := &node{home: n.Join(fmt.Sprint("node", index)), host: n.GetHost(index + 1)}
		n.Run("$COMETBFT init --home " + added.home)
		added.peerAddress = n.Run("$COMETBFT show-node-id --home "+added.home) + "@" + added.host + ":26656"
		added.client, err = rpchttp.NewWithTimeout(added.getRPCURL(), "/websocket", 5)
		require.NoError(t, err)
		n.nodes = append(n.nodes, added)
	}
	n.startCluster("cluster")
	return n
}

// startCluster creates and starts three replicas in directory.
func (n *network) startCluster(directory string) {
	n.Run(
		fmt.Sprintf("haltsafe signer init --dir %s --name %[1]s --replica a=%[2]s0 --replica b=%[2]s1 --witness w=%[2]s2",
			directory, fmt.Sprintf("%s:%d", n.GetHost(0), 2668+len(n.killReplica))),
	)
	n.startReplicasOf(directory, replicaNames...)
	n.Run("haltsafe signer status --wait 60s --home " + directory + "/admin")
}

func (n *network) startReplicasOf(directory string, names ...string) {
	for _, name := range names {
		home := directory + "/" + name
		n.killReplica[home] = n.Start(directory+"-"+name, "haltsafe signer start --home "+home)
	}
}

func (n *network) startReplicas(names ...string) { n.startReplicasOf("cluster", names...) }

func (n *network) killReplicas(names ...string) {
	for _, name := range names {
		n.killReplica["cluster/"+name]()
	}
}

type object = map[string]any

// editGenesis changes the file that this CometBFT version generates, and gives it to every node.
func (n *network) editGenesis(edit func(genesis object)) {
	var genesis object
	require.NoError(n.t, configfile.ReadJSON(filepath.Join(n.nodes[0].home, "config", "genesis.json"), &genesis))
	edit(genesis)
	for _, node := range n.nodes {
		require.NoError(n.t, configfile.WriteJSON(filepath.Join(node.home, "config", "genesis.json"), genesis, 0o600))
	}
}

func (n *network) writeGenesis(keys []chain.PublicKey, powers ...int) {
	var validators []object
	for index, key := range keys {
		publicKey := object{"type": "tendermint/PubKeyEd25519", "value": key}
		validators = append(validators, object{"pub_key": publicKey, "power": strconv.Itoa(powers[index])})
	}
	n.editGenesis(func(genesis object) {
		genesis["chain_id"], genesis["validators"] = chainID, validators
		for _, section := range []string{"abci", "feature"} { // of v0.38 and of v1.0
			if settings, found := genesis["consensus_params"].(object)[section].(object); found {
				settings["vote_extensions_enable_height"] = "1"
			}
		}
	})
}

func (n *network) getFileKey(node *node) chain.PublicKey {
	var key struct{ Value chain.PublicKey }
	require.NoError(n.t, json.Unmarshal([]byte(n.Run("$COMETBFT show-validator --home "+node.home)), &key))
	return key.Value
}

func (n *network) startNode(started *node) {
	var peers []string
	for _, peer := range n.nodes {
		if peer != started {
			peers = append(peers, peer.peerAddress)
		}
	}
	application, stopApplication := "kvstore", func() {}
	if n.hasExtensions {
		application = "unix://" + filepath.Join(started.home, "abci.sock")
		server := abciserver.NewSocketServer(application, extendingApplication{kvstore.NewInMemoryApplication()})
		require.NoError(n.t, server.Start())
		stopApplication = func() { _ = server.Stop() }
		n.t.Cleanup(stopApplication)
	}
	commandLine := fmt.Sprintf(
		"$COMETBFT start --home %s --proxy_app %s --p2p.laddr tcp://%s:26656 --rpc.laddr tcp://%[3]s:26657 "+
			"--p2p.persistent_peers=%s",
		started.home,
		application,
		started.host,
		strings.Join(peers, ","),
	)
	if started.privvalAddress != "" {
		commandLine += " --priv_validator_laddr " + started.privvalAddress
	}
	kill := n.startCometBFT(started.home, commandLine)
	started.kill = func() {
		kill()
		stopApplication()
	}
}

// startCometBFT runs commandLine at most twice. A node exits unless its signer connects within 3 s, which a pause of
// the host can prevent.
func (n *network) startCometBFT(home, commandLine string) (kill func()) {
	name, hasRestarted := filepath.Base(home), false
	shell.WaitUntil(n.t, name+" has its public key", func() bool {
		if kill == nil {
			// A killed node leaves its socket behind, and then cannot listen on it.
			n.Run("rm -f " + filepath.Join(home, "privval.sock"))
			kill = n.Start(name, commandLine)
		}
		log := n.Run("cat $(ls -v logs/*-" + name + " | tail -1)")
		if strings.Contains(log, "can't get pubkey") {
			require.False(n.t, hasRestarted, "%s has missed its signer twice", name)
			kill()
			kill, hasRestarted = nil, true
		}
		return strings.Contains(log, "Version info")
	})
	return kill
}

func (n *network) getHeight() (height int64) {
	for _, node := range n.nodes {
		if status, err := node.client.Status(n.t.Context()); err == nil {
			height = max(height, status.SyncInfo.LatestBlockHeight)
		}
	}
	return height
}

// waitForSignatures waits until each key has a tagged precommit in the commit of a
// height that had not begun at the call. It reads them from the last node.
func (n *network) waitForSignatures(description string, keys ...chain.PublicKey) {
	n.t.Helper()
	shell.WaitUntil(n.t, description, n.newSignatureCondition(keys))
}

// waitForClaim fails unless condition holds within the blocks of an election that loses half of its votes.
func (n *network) waitForClaim(description string, condition func() bool) {
	n.t.Helper()
	firstHeight := n.getHeight()
	shell.WaitWithTimeout(n.t, description, claimTimeout, func() bool {
		isMet := condition()
		require.LessOrEqual(n.t, n.getHeight(), firstHeight+2*claimBlockCount, description)
		return isMet
	})
	n.t.Logf("%s after %d blocks", description, n.getHeight()-firstHeight)
}

func isElectionVote(timestamp time.Time) bool { return timestamp.Nanosecond() == 500_000_001 }
func isNonceClaim(timestamp time.Time) bool   { return timestamp.Nanosecond() == 500_000_002 }

func (n *network) newSignatureCondition(keys []chain.PublicKey) func() bool {
	height, missing := n.getHeight()+3, slices.Clone(keys)
	return func() bool {
		if status, err := n.nodes[len(n.nodes)-1].client.Status(n.t.Context()); err == nil {
			height = max(height, status.SyncInfo.EarliestBlockHeight)
		}
		for len(missing) > 0 {
			commit, err := n.nodes[len(n.nodes)-1].client.Commit(n.t.Context(), &height)
			if err != nil || !commit.CanonicalCommit {
				return false
			}
			for _, signature := range commit.Commit.Signatures {
				missing = slices.DeleteFunc(missing, func(key chain.PublicKey) bool {
					return signature.BlockIDFlag == cmttypes.BlockIDFlagCommit && !isElectionVote(signature.Timestamp) &&
						!isNonceClaim(signature.Timestamp) &&
						key.Address() == chain.Address(signature.ValidatorAddress)
				})
			}
			height++
		}
		return true
	}
}
