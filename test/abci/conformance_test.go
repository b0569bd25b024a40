//go:build integration

package abci_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	abciserver "github.com/cometbft/cometbft/abci/server"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// engine holds shell scripts. Those for a node see NODE, HOST and APP. The first node is the only validator.
type engine struct{ createChain, initializeNode, enableStateSync, startNode string }

var haltsafeEngine = engine{
	createChain: `haltsafe signer init --dir signer --replica a=$FIRST_HOST:26680
		key=$(haltsafe key generate key --home signer/admin --chain-id test-1 | grep -oE '[A-Za-z0-9+/]{43}=')
		haltsafe genesis create genesis.json --chain-id test-1 \
			--validator v:$key:10:$(haltsafe tx keygen --key-file owner.json --unencrypted)
		sed -i 's/"block_interval_ms": *1000/"block_interval_ms": 100/' genesis.json`,
	initializeNode: `haltsafe node init --home $NODE --genesis genesis.json --p2p $HOST:26656 --rpc $HOST:26657 \
			--proxy-app $APP $([ $NODE = node0 ] || echo --seed $(haltsafe node address --home node0))
		[ $NODE != node0 ] || haltsafe signer credential issue node --home signer/admin --key key --node-home node0
		sed -i 's/^retain_blocks = .*/retain_blocks = 1/' $NODE/config/node.toml`,
	startNode: `haltsafe node start --home $NODE`,
}

var cometEngine = engine{
	initializeNode: `$COMETBFT init --home $NODE
		[ $NODE = node0 ] || cp node0/config/genesis.json $NODE/config/
		sed -i 's/^timeout_commit = .*/timeout_commit = "100ms"/; s/^allow_duplicate_ip = .*/allow_duplicate_ip = true/' \
			$NODE/config/config.toml`,
	enableStateSync: `sed -i "s/^enable = false/enable = true/; s/^discovery_time = .*/discovery_time = '5s'/
		s/^rpc_servers = .*/rpc_servers = '$FIRST_HOST:26657,$FIRST_HOST:26657'/
		s/^trust_height = .*/trust_height = $TRUSTED_HEIGHT/; s/^trust_hash = .*/trust_hash = '$TRUSTED_HASH'/" \
		$NODE/config/config.toml`,
	startNode: `$COMETBFT start --home $NODE --proxy_app $APP --p2p.laddr tcp://$HOST:26656 --rpc.laddr tcp://$HOST:26657 \
		--p2p.pex=false --p2p.persistent_peers $($COMETBFT show-node-id --home node0)@$FIRST_HOST:26656`,
}

// recordedNode is a node of either engine with its application.
type recordedNode struct {
	*recorder
	t      *testing.T
	client *rpchttp.HTTP
}

func startRecorder(t *testing.T, terminal *shell.Shell, socketName string) (application *recorder, address string) {
	application = &recorder{facts: map[string]bool{}, blockTimes: map[int64]time.Time{}}
	address = "unix://" + terminal.Join(socketName)
	server := abciserver.NewSocketServer(address, application)
	require.NoError(t, server.Start())
	t.Cleanup(func() { require.NoError(t, server.Stop()) })
	return application, address
}

// pinGenesis first omits the application, whose InitChain changes the validators, and then follows the status.
func pinGenesis(t *testing.T, terminal *shell.Shell) {
	const pin = "haltsafe signer pin --home signer/admin --genesis genesis.json"
	terminal.Run(pin)
	terminal.Start("signer", "haltsafe signer start --home signer/a")
	shell.WaitUntil(t, "the status names --proxy-app", func() bool {
		screen, _ := terminal.Try("haltsafe signer status --home signer/admin")
		return strings.Contains(screen, "--proxy-app")
	})
	_, address := startRecorder(t, terminal, "disposable")
	terminal.Run(pin + " --proxy-app " + address)
}

// newRecordedNode leaves the node's variables set in terminal.
func newRecordedNode(t *testing.T, terminal *shell.Shell, scripts engine, index int) recordedNode {
	application, address := startRecorder(t, terminal, fmt.Sprint("app", index))
	terminal.Export("NODE", fmt.Sprint("node", index))
	terminal.Export("HOST", terminal.GetHost(index))
	terminal.Export("APP", address)
	terminal.Run(scripts.initializeNode)
	client, err := rpchttp.New("http://"+terminal.GetHost(index)+":26657", "/websocket")
	require.NoError(t, err)
	return recordedNode{application, t, client}
}

func (n recordedNode) waitUntil(description string, condition func() bool) {
	n.t.Helper()
	shell.WaitUntil(n.t, description, func() (holds bool) {
		n.runLocked(func() { holds = condition() })
		return holds
	})
}

func (n recordedNode) waitForFact(fact string) {
	n.waitUntil(fact, func() bool { return n.facts[fact] })
}

// takeRecord waits for three more blocks, and returns the distinct sequences and facts since its last call.
func (n recordedNode) takeRecord() (record []string) {
	var minHeight int64
	n.runLocked(func() { minHeight = max(n.height, snapshotHeight) + 3 })
	n.waitUntil("the node commits", func() bool { return n.height >= minHeight })
	n.runLocked(func() {
		record = append(slices.Compact(n.sequences), slices.Sorted(maps.Keys(n.facts))...)
		n.sequences = nil
		clear(n.facts)
	})
	return record
}

func (n recordedNode) submitEvidence() {
	block, err := n.client.Header(n.t.Context(), new(int64(offenseHeight)))
	require.NoError(n.t, err)
	evidence, err := cmttypes.NewMockDuplicateVoteEvidenceWithValidator(offenseHeight, block.Header.Time,
		cmttypes.NewMockPVWithParams(offenderKey, false, false), block.Header.ChainID)
	require.NoError(n.t, err)
	evidence.ValidatorPower = 5
	evidence.TotalVotingPower = 1_000_005
	_, err = n.client.BroadcastEvidence(n.t.Context(), evidence)
	require.NoError(n.t, err)
	n.waitForFact("FinalizeBlock has evidence")
}

// recordEngine returns the record of each phase.
func recordEngine(t *testing.T, executable string, scripts engine) map[string][]string {
	terminal, records := shell.New(t, executable), map[string][]string{}
	cometbft, err := filepath.Abs("../../.tools/cometbft/v0.38.27/cometbft")
	require.NoError(t, err)
	terminal.Export("COMETBFT", cometbft)
	terminal.Export("FIRST_HOST", terminal.GetHost(0))
	terminal.Run(scripts.createChain)
	validator := newRecordedNode(t, terminal, scripts, 0)
	kill := terminal.Start("validator", scripts.startNode)
	if scripts == haltsafeEngine {
		pinGenesis(t, terminal)
	}
	records["start"] = validator.takeRecord()

	for _, transaction := range []string{"first", "second"} {
		shell.WaitUntil(t, "the node accepts a transaction", func() bool {
			_, err := validator.client.BroadcastTxSync(t.Context(), []byte(transaction))
			return err == nil
		})
	}
	validator.waitForFact("CheckTx RECHECK second")
	validator.runLocked(func() { validator.includesTransactions = true })
	validator.waitForFact("FinalizeBlock has second")
	validator.submitEvidence()
	records["transactions and evidence"] = validator.takeRecord()
	// Without a height, CometBFT fails between storing a block and storing its state.
	var storedHeight int64
	validator.runLocked(func() { storedHeight = validator.height - 2 })
	params, err := validator.client.ConsensusParams(t.Context(), &storedHeight)
	require.NoError(t, err)
	records["parameters"] = []string{fmt.Sprint(params.ConsensusParams.Block)}

	validator.runLocked(func() { validator.crash = kill })
	validator.waitUntil("the node crashes", func() bool { return validator.crash == nil })
	terminal.Start("validator", scripts.startNode)
	records["crash"] = validator.takeRecord()

	// After its first block, a follower's calls depend on when it reaches the others.
	follower := newRecordedNode(t, terminal, scripts, 1)
	kill = terminal.Start("follower", scripts.startNode)
	records["block sync"] = follower.takeRecord()[:1]
	kill()

	validator.runLocked(func() { validator.prunesBlocks = true })
	records["pruning"] = validator.takeRecord()
	trusted, err := validator.client.Header(t.Context(), new(int64(snapshotHeight)))
	require.NoError(t, err)
	follower = newRecordedNode(t, terminal, scripts, 2)
	terminal.Export("TRUSTED_HEIGHT", fmt.Sprint(snapshotHeight))
	terminal.Export("TRUSTED_HASH", trusted.Header.Hash().String())
	terminal.Run(scripts.enableStateSync)
	terminal.Start("follower", scripts.startNode)
	records["state sync"] = slices.DeleteFunc(follower.takeRecord(), func(line string) bool {
		return !strings.Contains(line, "OfferSnapshot")
	})
	return records
}

func TestCallApplicationAsCometBFTDoes(t *testing.T) {
	t.Parallel()
	executable := testnettest.BuildBinary(t)
	var expected, actual map[string][]string
	require.True(t, t.Run("CometBFT", func(t *testing.T) { expected = recordEngine(t, executable, cometEngine) }))
	require.True(t, t.Run("Haltsafe", func(t *testing.T) { actual = recordEngine(t, executable, haltsafeEngine) }))
	// CometBFT's configuration selects state sync. Haltsafe asks the application for its height first.
	expected["state sync"][0] = "Info " + expected["state sync"][0]
	// Haltsafe starts over when InitChain replaces the validators of the genesis file.
	for _, phase := range []string{"start", "block sync"} {
		expected[phase][0] = "Info InitChain " + expected[phase][0]
	}
	require.Equal(t, expected, actual)
}
