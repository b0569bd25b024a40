//go:build integration

package admin_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/test/shell"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	chainID = "admin-1"
	// With minorPower, of 100, the chain advances without the operator's key. With blockingPower it does not.
	minorPower    = 25
	blockingPower = 40
)

var (
	replicaNames = []string{"a", "b", "w"}
	// operatorNodes use the key "validator". The node "outsider" has the rest of the power.
	operatorNodes = []string{"primary", "standby"}
	// A replica, a Haltsafe node and a CometBFT node log this once their servers run.
	startedPattern = regexp.MustCompile(`signer started|node started|Started node`)
)

// process is a node or a replica, which runs while kill is set.
type process struct {
	home, host, commandLine string
	kill                    func()
}

func (p *process) stop() {
	if p.kill != nil {
		p.kill()
		p.kill = nil
	}
}

// deployment is a chain of two validators, of which one signs through a cluster.
type deployment struct {
	*shell.Shell
	t *testing.T
	// isStock selects unmodified CometBFT nodes, and isRecording replicas that record their signatures.
	isStock, isRecording bool
	// releasedRecorder, if set, is the test binary of an earlier release, which then runs the recording replicas.
	releasedRecorder string
	// processes are indexed by a node's name, or by CLUSTER/REPLICA.
	processes map[string]*process
	hostCount int
	publicKey chain.PublicKey
	rpc       *rpchttp.HTTP
	// lostLogs are the replicas that have lost their log since the key last signed. lostVotes are the signatures that
	// no node had either when a stock chain was resumed with a majority of the logs lost.
	lostLogs  map[string]bool
	lostVotes map[chain.Signature]bool
	// hasSilentRollback means that one of lostLogs shows no sign of its loss. Only that excuses a lost vote.
	hasSilentRollback bool
	// movedLogs are the replicas that have changed their path in the same time, and so look like copies.
	movedLogs map[string]bool
	// recoveryTargets names the cluster to which an operator has recovered the key of each unreachable one.
	recoveryTargets map[string]string
}

func newDeployment(t *testing.T) *deployment {
	t.Parallel()
	d := &deployment{
		Shell: shell.New(t, executable), t: t,
		processes: map[string]*process{}, lostLogs: map[string]bool{}, lostVotes: map[chain.Signature]bool{},
		movedLogs:       map[string]bool{},
		recoveryTargets: map[string]string{},
	}
	d.Export("ADMIN", "main/admin")
	d.Export("NEW_ADMIN", "next/admin")
	d.Export("NODES", "nodes")
	return d
}

// startDeployment returns once the cluster "main" signs on a Haltsafe chain.
func startDeployment(t *testing.T, power int) *deployment {
	d := newDeployment(t)
	d.startCluster("main", replicaNames...)
	d.launchChain(power)
	return d
}

func (d *deployment) allocateHost() string {
	d.hostCount++
	return d.GetHost(d.hostCount)
}

func (d *deployment) runf(format string, arguments ...any) string {
	d.t.Helper()
	return d.Run(fmt.Sprintf(format, arguments...))
}

func (d *deployment) requireFailure(script, expected string) {
	d.t.Helper()
	_, err := d.Try(script)
	require.Error(d.t, err, script)
	require.Contains(d.t, strings.TrimPrefix(err.Error(), script), expected)
}

// start returns once each of the processes accepts requests.
func (d *deployment) start(names ...string) {
	d.t.Helper()
	d.startWithoutWaiting(names...)
	for _, name := range names {
		// The numbers in the names of the logs have no fixed width.
		paths, err := filepath.Glob(d.Join("logs", "*[0-9]-"+formatLogName(name)))
		require.NoError(d.t, err)
		latestPath := slices.MaxFunc(paths, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
		shell.WaitUntil(d.t, name+" accepts requests", func() bool {
			log, err := os.ReadFile(latestPath)
			require.NoError(d.t, err)
			return startedPattern.Match(log)
		})
	}
}

func formatLogName(processName string) string { return strings.ReplaceAll(processName, "/", "-") }

// startWithoutWaiting is start for processes that may fail to start, or whose start the next step must overlap.
func (d *deployment) startWithoutWaiting(names ...string) {
	for _, name := range names {
		process := d.processes[name]
		replicaCommand := "haltsafe signer start --metrics-listen " + process.host + ":26690 --home "
		if d.isRecording {
			testBinary, err := os.Executable()
			require.NoError(d.t, err)
			replicaCommand = cmp.Or(d.releasedRecorder, testBinary) + " " + recordingReplicaArgument + " "
		}
		if process.kill == nil {
			process.kill = d.Start(formatLogName(name), cmp.Or(process.commandLine, replicaCommand+process.home))
		}
	}
}

func (d *deployment) stop(names ...string) {
	for _, name := range names {
		d.processes[name].stop()
	}
}

func (d *deployment) initCluster(cluster string, replicas ...string) (names []string) {
	script := fmt.Sprintf("haltsafe signer init --dir %s --name %[1]s", cluster)
	for _, replica := range replicas {
		name, flag := cluster+"/"+replica, "--replica"
		if replica == "w" {
			flag = "--witness"
		}
		d.processes[name] = &process{home: name, host: d.allocateHost()}
		script += fmt.Sprintf(" %s %s=%s:26680", flag, replica, d.processes[name].host)
		names = append(names, name)
	}
	d.Run(script)
	return names
}

func (d *deployment) startCluster(cluster string, replicas ...string) {
	d.start(d.initCluster(cluster, replicas...)...)
	d.waitForReplicas(cluster)
}

func (d *deployment) waitForReplicas(cluster string) {
	d.t.Helper()
	d.runf("haltsafe signer status --home %s/admin --wait 2m", cluster)
}

// planReplacement returns the command that replaces a replica, and the process that it creates.
func (d *deployment) planReplacement(name string, movesAddress bool) (script string, successor *process) {
	cluster, replica, _ := strings.Cut(name, "/")
	successor = &process{host: d.allocateHost()}
	successor.home = fmt.Sprint(name, "-", d.hostCount)
	script = fmt.Sprintf("haltsafe signer replace %s --home %s/admin --output %s", replica, cluster, successor.home)
	if movesAddress {
		return script + " --address " + successor.host + ":26680", successor
	}
	successor.host = d.processes[name].host
	return script, successor
}

func (d *deployment) replaceReplica(name string, movesAddress bool) {
	d.t.Helper()
	d.stop(name)
	script, successor := d.planReplacement(name, movesAddress)
	d.Run(script)
	d.processes[name] = successor
}

func (d *deployment) generateKey(cluster string) chain.PublicKey {
	var listed struct {
		Keys []struct {
			PublicKey chain.PublicKey `json:"pub_key"`
		}
	}
	output := d.runf("haltsafe key generate validator --home %s/admin --chain-id %s --stock=%t --json",
		cluster, chainID, d.isStock)
	require.NoError(d.t, json.Unmarshal([]byte(output), &listed))
	return listed.Keys[0].PublicKey
}

func (d *deployment) launchChain(power int) {
	d.configureChain(power)
	if d.isStock && d.processes["main/b"] == nil {
		// CometBFT exits if no replica is attached to it.
		d.startWithoutWaiting("standby")
		d.start("outsider", "primary")
	} else {
		d.start("outsider", "primary", "standby")
	}
	d.waitForPrecommit()
	d.waitForReplicas("main")
}

func (d *deployment) configureChain(power int) { d.configureChainWithKey(d.generateKey("main"), power) }

func (d *deployment) configureChainWithKey(publicKey chain.PublicKey, power int) {
	d.publicKey = publicKey
	for _, name := range append([]string{"outsider"}, operatorNodes...) {
		d.processes[name] = &process{home: "nodes/" + name, host: d.allocateHost()}
	}
	var err error
	d.rpc, err = rpchttp.NewWithTimeout("http://"+d.processes["outsider"].host+":26657", "/websocket", 5)
	require.NoError(d.t, err)
	if d.isStock {
		d.configureStockNodes(power)
		return
	}
	d.startCluster("outside", "a")
	d.runf("haltsafe genesis create genesis.json --chain-id %s --validator operator:%v:%d --validator outsider:%v:%d",
		chainID, d.publicKey, power, d.generateKey("outside"), 100-power)
	d.Run(`sed -i -E 's/("block_interval_ms": *)1000/\1250/' genesis.json`)
	d.pinGenesis("main", "outside")
	d.configureNodes()
}

func (d *deployment) pinGenesis(clusters ...string) {
	for _, cluster := range clusters {
		d.runf("haltsafe signer pin --home %s/admin --genesis genesis.json", cluster)
	}
}

// configureNodes writes the homes of Haltsafe nodes for genesis.json.
func (d *deployment) configureNodes() {
	seedFlag := ""
	for index, name := range append([]string{"outsider"}, operatorNodes...) {
		node, cluster := d.processes[name], []string{"outside", "main", "main"}[index]
		node.commandLine = "haltsafe node start --home " + node.home
		d.runf("haltsafe node init --home %s --genesis genesis.json --p2p %s:26656 --rpc %[2]s:26657 --standby=%t %s",
			node.home, node.host, name == "standby", seedFlag)
		d.runf("haltsafe signer credential issue %s --home %s/admin --key validator --node-home %s", name, cluster, node.home)
		seedFlag = "--seed " + d.Run("haltsafe node address --home nodes/outsider")
	}
}

func (d *deployment) configureStockNodes(power int) {
	cometbft, err := filepath.Abs("../../.tools/cometbft/v0.38.27/cometbft")
	require.NoError(d.t, err)
	require.FileExists(d.t, cometbft, "run test/stock/install.sh")
	d.Export("COMETBFT", cometbft)
	d.Export("CMT_CONSENSUS_TIMEOUT_COMMIT", "250ms")
	d.Export("CMT_CONSENSUS_TIMEOUT_PROPOSE", "1s")
	// With the default of 100 ms, the outsider's votes overtake its block, and the other nodes vote nil.
	d.Export("CMT_CONSENSUS_PEER_GOSSIP_SLEEP_DURATION", "5ms")
	d.Export("CMT_P2P_ALLOW_DUPLICATE_IP", "true")
	flags := ""
	for index, name := range append([]string{"outsider"}, operatorNodes...) {
		node := d.processes[name]
		d.Run("$COMETBFT init --home " + node.home)
		node.commandLine = fmt.Sprintf("$COMETBFT start --home %s --proxy_app kvstore --p2p.pex=false "+
			"--p2p.laddr tcp://%s:26656 --rpc.laddr tcp://%[2]s:26657", node.home, node.host)
		if name == "outsider" {
			flags = " --p2p.persistent_peers " + d.Run("$COMETBFT show-node-id --home "+node.home) + "@" + node.host + ":26656"
			continue
		}
		node.commandLine = fmt.Sprintf("flock --no-fork %s.lock %s%s --priv_validator_laddr tcp://%s:26659",
			name, node.commandLine, flags, node.host)
		if replica := replicaNames[index-1]; d.processes["main/"+replica] != nil {
			d.attachNode(name, replica)
		}
	}
	genesis, err := cmttypes.GenesisDocFromFile(d.Join("nodes/outsider/config/genesis.json"))
	require.NoError(d.t, err)
	genesis.ChainID = chainID
	genesis.Validators[0].Power = int64(100 - power)
	genesis.Validators = append(genesis.Validators,
		cmttypes.GenesisValidator{PubKey: cmted25519.PubKey(d.publicKey[:]), Power: int64(power)})
	require.NoError(d.t, genesis.SaveAs(d.Join("genesis.json")))
	d.Run("for home in nodes/*; do cp genesis.json $home/config; done")
}

func (d *deployment) attachNode(node, replica string) {
	d.runf("haltsafe signer attach --home $ADMIN --key validator --replica %s --privval tcp://%s:26659 "+
		"--rpc http://%[2]s:26657", replica, d.processes[node].host)
}

// watchPrecommits returns a function that reports whether the chain has committed a precommit of the key for a height
// that had not begun at its first call.
func (d *deployment) watchPrecommits() func() bool {
	var height int64
	return func() bool {
		status, err := d.rpc.Status(d.t.Context())
		if err != nil {
			return false
		}
		latest := status.SyncInfo.LatestBlockHeight
		for height = cmp.Or(height, latest+3); height < latest; height++ {
			if found, err := d.hasPrecommit(height); found || err != nil {
				return found
			}
		}
		return false
	}
}

func (d *deployment) hasPrecommit(height int64) (bool, error) {
	commit, err := d.rpc.Commit(d.t.Context(), &height)
	return err == nil && slices.ContainsFunc(commit.Commit.Signatures, func(vote cmttypes.CommitSig) bool {
		return vote.BlockIDFlag == cmttypes.BlockIDFlagCommit &&
			chain.Address(vote.ValidatorAddress) == d.publicKey.Address()
	}), err
}

func (d *deployment) waitForPrecommit() {
	d.t.Helper()
	defer func() {
		if d.t.Failed() {
			d.t.Log(d.Try("haltsafe signer status --home $ADMIN"))
		}
	}()
	shell.WaitUntil(d.t, "the chain has a new precommit of the key", d.watchPrecommits())
}

// waitForOutput runs script until its standard output matches pattern, and returns that output.
func (d *deployment) waitForOutput(script, pattern string) (output string) {
	d.t.Helper()
	require.EventuallyWithT(d.t, func(collect *assert.CollectT) {
		output, _ = d.Try(script)
		assert.Regexp(collect, pattern, output)
	}, 2*time.Minute, 100*time.Millisecond)
	return output
}

func (d *deployment) waitForStatus(pattern string) string {
	d.t.Helper()
	return d.waitForOutput("haltsafe signer status --home $ADMIN", pattern)
}

// runRunbook runs the shell block with the given index under a heading of the runbooks.
func (d *deployment) runRunbook(heading string, index int) string {
	d.t.Helper()
	return d.Run(shell.ReadCodeBlocks(d.t, "runbooks.md", heading)[index])
}
