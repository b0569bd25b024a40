//go:build integration

package admin_test

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/test/shell"
)

func (d *deployment) getURL(name string) string { return "http://" + d.processes[name].host + ":26657" }

func (d *deployment) startNodes() {
	d.start("outsider", "primary", "standby")
	d.waitForPrecommit()
}

// configureFundedChain funds owner.json, which owns the operator's validator, and other.json. It starts no node.
func configureFundedChain(t *testing.T, params app.Params) *deployment {
	d := newDeployment(t)
	d.startCluster("main", replicaNames...)
	d.configureChain(minorPower)
	state, validator := app.NewGenesisState(), client.Address(d.publicKey.Address())
	state.Params = params
	for _, name := range []string{"owner", "other"} {
		address, err := client.ParseAddress(d.runf("haltsafe tx keygen --key-file %s.json --unencrypted", name))
		require.NoError(t, err)
		state.Accounts = append(state.Accounts, app.GenesisAccount{Address: address, Balance: 1e9})
	}
	state.Validators = []app.GenesisValidator{{ConsensusAddress: validator, Owner: state.Accounts[0].Address}}
	genesis, err := node.ReadGenesis(d.Join("genesis.json"))
	require.NoError(t, err)
	genesis.AppState, err = json.Marshal(state)
	require.NoError(t, err)
	require.NoError(t, node.WriteGenesis(d.Join("genesis.json"), genesis))
	d.Run("for home in nodes/*; do cp genesis.json $home/config; done")
	d.correctGenesis("main", "outside")
	d.Export("OWNER", state.Accounts[0].Address.String())
	d.Export("VALIDATORS", validator.String())
	d.Export("RPC", d.getURL("primary"))
	return d
}

// runWithServers runs a block of the manual whose last serverCount lines do not return, and returns those.
func (d *deployment) runWithServers(block string, serverCount int) []string {
	lines := strings.Split(strings.TrimSpace(block), "\n")
	d.Run(strings.Join(lines[:len(lines)-serverCount], "\n"))
	return lines[len(lines)-serverCount:]
}

func (d *deployment) startSentry(name string) {
	sentry := &process{home: "nodes/" + name, host: d.allocateHost()}
	d.Export("HOST", sentry.host)
	d.Export("RPC", d.getURL("outsider"))
	d.Export("SEED", d.Run("haltsafe node address --home nodes/outsider"))
	block := shell.ReadCodeBlocks(d.t, "node.md", "Join a running chain")[0]
	sentry.commandLine = d.runWithServers(strings.ReplaceAll(block, "follower", sentry.home), 1)[0]
	d.processes[name] = sentry
	d.start(name)
}

// moveBehindSentries keeps the node's ID and address, which the other nodes know and go on dialing.
func (d *deployment) moveBehindSentries(name string, sentries ...string) {
	var addresses []string
	for _, sentry := range sentries {
		addresses = append(addresses, d.Run("haltsafe node address --home nodes/"+sentry))
	}
	d.stop(name)
	d.Export("SENTRIES", strings.Join(addresses, ","))
	d.Export("NODE", d.processes[name].home)
	d.Export("HOST", d.processes[name].host)
	block := strings.TrimSpace(shell.ReadCodeBlocks(d.t, "node.md", "Sentries")[0])
	d.runf("mv $NODE/config/node{.toml,_key.pem} .; %s --standby=%t; mv node_key.pem $NODE/config",
		block, name == "standby")
	d.start(name)
}

func TestRunbookHidesValidatorBehindSentries(t *testing.T) {
	d := startDeployment(t, blockingPower)
	sentries := []string{"sentry-1", "sentry-2"}
	for _, name := range sentries {
		d.startSentry(name)
	}
	for _, name := range operatorNodes {
		d.moveBehindSentries(name, sentries...)
	}
	for _, name := range sentries {
		d.stop(name)
		d.waitForPrecommit()
		d.start(name)
	}
	sentryIDs := d.Run("for home in nodes/sentry-*; do haltsafe node address --home $home | cut -c-40; done | sort")
	for _, name := range []string{"primary", "standby", "outsider"} {
		listPeers := "curl -s " + d.getURL(name) + "/net_info | jq -r '.result.peers[].node_info.id[:40]' | sort"
		d.waitForOutput(listPeers, "^"+sentryIDs+"$")
	}
	getProposer := "curl -s " + d.getURL("outsider") + "/header | jq .result.header.proposer_address"
	d.waitForOutput(getProposer, d.publicKey.Address().String())
	d.waitForOutput("haltsafe node status --node "+d.getURL("primary"), "^1 of 1 keys signing")
}

func TestRunbookStopsChainAtHaltHeight(t *testing.T) {
	d := startDeployment(t, blockingPower)
	height := d.Run("curl -s " + d.getURL("outsider") + "/header | jq '.result.header.height | tonumber + 20'")
	names := []string{"standby", "primary", "outsider"}
	var kills []func()
	for _, name := range names {
		d.stop(name)
		d.Export("NODE", d.processes[name].home)
		d.Export("HEIGHT", height)
		kills = append(kills, d.Start(name, shell.ReadCodeBlocks(t, "upgrading.md", "A release with new rules")[0]))
	}
	for _, name := range names {
		d.waitForOutput("curl -s "+d.getURL(name)+"/status | jq .result.liveness.at_halt_height", "true")
		query := fmt.Sprintf("curl -s '%s/abci_query?path=/supply' | jq -r .result.response.height", d.getURL(name))
		d.waitForOutput(query, "^"+height+"$")
	}
	d.waitForStatus("NOTICE: key validator: the chain is halted as planned")
	for _, kill := range kills {
		kill()
	}
	d.startNodes()
}

// The first node's chain of one validator is the one that the 60 keys then join.
func TestManualStartsChainAndSetsUpSixtyKeys(t *testing.T) {
	d := newDeployment(t)
	host := d.allocateHost()
	block := strings.NewReplacer(
		"127.0.0.1", host, ":100:", ":1000:", "=1000000", "=100000000",
		"haltsafe signer pin", `sed -i -E 's/("(block_interval_ms|max_missed_blocks)": *)[0-9]+/\1100/
			s/("jail_blocks": *)[0-9]+/\10/' genesis.json; haltsafe signer pin`,
		"node init", fmt.Sprintf("node init --p2p %s:26656 --rpc %[1]s:26657", host),
	).Replace(shell.ReadCodeBlocks(t, "node.md", "Start a new chain")[0])
	for _, commandLine := range d.runWithServers(block, 2) {
		d.Start("first", strings.TrimSuffix(commandLine, "&"))
	}
	d.Export("RPC", host+":26657")
	d.Export("SEED", d.Run("haltsafe node address --home node"))
	d.Export("STAKE", "1000000")
	d.waitForOutput("haltsafe node status --node $RPC", " is live ")
	d.Run(`haltsafe tx transfer "$(haltsafe tx keygen --key-file owner.json --unencrypted)" 90000000 \
		--key-file alice.json --node $RPC`)

	hosts := strings.NewReplacer("10.0.1.5", d.allocateHost(), "10.0.2.5", d.allocateHost(),
		"10.0.3.5", d.allocateHost(), "10.0.1.6", d.allocateHost())
	readStep := func(heading string, index int) string {
		return hosts.Replace(shell.ReadCodeBlocks(t, "signer-setup.md", heading)[index])
	}
	d.Run(readStep("1. Create the cluster", 0))
	for _, name := range replicaNames {
		d.Run("mv cluster/" + name + " .")
		d.Start(name, "env "+strings.Replace(readStep("2. Start the replicas", 0), "--home a", "--home "+name, 1))
	}
	d.waitForReplicas("cluster")
	d.Run(readStep("3. Generate the keys", 0))
	d.Run(readStep("4. Connect the nodes", 0))
	require.Equal(t, "120", d.Run("ls nodes/*/config/signers/main.toml | wc -l"))
	d.Start("primary-1", d.runWithServers(readStep("4. Connect the nodes", 1), 1)[0])
	d.Run(readStep("5. Stake", 0))
	require.Equal(t, "60", d.Run(`haltsafe query validators --node $RPC | grep -c '"validator-'`))
	d.waitForOutput("haltsafe signer status --home cluster/admin", "^1 of 60 keys signing")

	d.Export("OWNER", d.Run("haltsafe tx address --key-file owner.json"))
	countCommits := func(heading string) int {
		return strings.Count(d.Run(shell.ReadCodeBlocks(t, "chain-operations.md", heading)[0]), "committed at height")
	}
	d.waitForOutput("haltsafe query validators --node $RPC --json | jq '[.validators[] | select(.jailed)] | length >= 59'",
		"true")
	require.GreaterOrEqual(t, countCommits("Keys are jailed"), 59)
	require.Equal(t, 60, countCommits("Collect rewards"))
}

func TestIdlePeerSocketsLeaveDescriptorsForCheckpoints(t *testing.T) {
	d := startDeployment(t, blockingPower)
	primary := d.processes["primary"]
	d.stop(operatorNodes...)
	d.Run("sed -i 's/^checkpoint_interval = .*/checkpoint_interval = 1/' nodes/primary/config/node.toml")
	primary.commandLine = "prlimit --nofile=1024 " + primary.commandLine
	d.start("primary")
	d.waitForPrecommit()
	for range 1100 {
		socket, err := net.Dial("tcp", primary.host+":26656")
		require.NoError(t, err)
		defer socket.Close()
	}
	d.waitForPrecommit()
}

func (d *deployment) correctGenesis(clusters ...string) {
	for _, cluster := range clusters {
		d.runf("haltsafe signer pin --home %s/admin --genesis genesis.json --never-launched", cluster)
	}
}
