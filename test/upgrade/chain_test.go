//go:build integration

package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/test/shell"
)

// fundsPattern matches the fields of query results that only transactions and unbondings change.
var fundsPattern = regexp.MustCompile(`"(balance|nonce|stake|amount|completion_height)": *"\d+"`)

func (n *network) readFunds(index int) []string {
	var output string
	shell.WaitUntil(n.t, fmt.Sprintf("node %d answers queries", index), func() bool {
		var err error
		output, err = n.Try(`for query in {account,delegations}" "{$OWNER,$CUSTOMER}; do
			haltsafe query $query --json --node ` + n.getRPCURL(index) + "; done")
		return err == nil
	})
	funds := fundsPattern.FindAllString(output, -1)
	require.Greater(n.t, len(funds), 8)
	return funds
}

func (n *network) getCustomerBalance() uint64 {
	var account app.AccountView
	require.NoError(n.t, json.Unmarshal([]byte(n.Run("haltsafe query account $CUSTOMER --json --node $RPC")), &account))
	return account.Balance
}

// Blocks can commit before a new node has confirmed that it is current.
func (n *network) waitUntilQueriesAnswer() {
	shell.WaitUntil(n.t, "node 0 answers queries", func() bool {
		_, err := n.Try("haltsafe query account $OWNER --node $RPC")
		return err == nil
	})
}

// createHistory leaves a pruned chain with transfers, a delegation, and a completed and a pending unbonding.
func (n *network) createHistory() {
	waitForHeight(n.t, n.getClient(0), 5)
	n.waitUntilQueriesAnswer()
	n.Run("haltsafe tx transfer $CUSTOMER 50000000 --key-file owner.json --node $RPC")
	n.Run("haltsafe tx delegate $VALIDATOR1 9000000 --key-file customer.json --node $RPC")
	n.Run("haltsafe tx undelegate $VALIDATOR1 1000000 --key-file customer.json --node $RPC")
	n.Run("haltsafe signer backup --home signer0/admin --output admin.zip")
	n.Run("haltsafe signer backup --home signer0/b --output b.zip")
	waitForHeight(n.t, n.getClient(0), getHeight(n.t, n.getClient(0))+205)
	for index := range validatorCount {
		shell.WaitUntil(n.t, "the first block is pruned", func() bool {
			status, err := n.getClient(index).Status(n.t.Context())
			return err == nil && status.SyncInfo.EarliestBlockHeight > 1
		})
	}
	n.Run("haltsafe tx undelegate $VALIDATOR1 2000000 --key-file customer.json --node $RPC")
}

// killInMidHeight leaves three keys locked on the returned block, which has no commit. The fourth
// validator's node is one height behind the others.
func (n *network) killInMidHeight() (height int64, blockHash string) {
	height = getHeight(n.t, n.getClient(0)) + 30
	killHeights := map[string]int64{"node3": height - 2}
	for _, home := range replicaHomes {
		killHeights[home] = height
	}
	for home, killHeight := range killHeights {
		require.NoError(n.t, os.WriteFile(n.Join(home+".kill-height"), fmt.Append(nil, killHeight), 0o600))
	}
	shell.WaitUntil(n.t, "three keys are locked", func() bool { return len(n.readPrecommits(height)) == 3 })
	require.Equal(n.t, height-1, getHeight(n.t, n.getClient(0)))
	n.killProcesses()
	n.Run("rm *.kill-height */*.kill-height")
	return height, n.readPrecommits(height)[n.keys[0].String()]
}

var releasedRules = map[string]chain.RulesVersion{
	firstRelease: chain.RulesV1, secondRelease: chain.RulesV2, thirdRelease: chain.RulesV3, fourthRelease: chain.RulesV4,
}

func (n *network) requireActivation(lockedHeight int64, lockedHash string) {
	archive := n.getClient(archiveIndex)
	waitForHeight(n.t, archive, lockedHeight+3)
	locked, err := archive.Block(n.t.Context(), &lockedHeight)
	require.NoError(n.t, err)
	require.Equal(n.t, lockedHash, locked.BlockID.Hash.String(), "the locks did not survive")
	require.Equal(n.t, releasedRules[n.release], chain.GetNextRules(&locked.Block.Header))
	next, err := archive.Block(n.t.Context(), new(lockedHeight+1))
	require.NoError(n.t, err)
	require.Equal(n.t, chain.NewestRules, chain.GetNextRules(&next.Block.Header))
}

// syncNewNode starts an empty node. Without a trusted hash it cannot use a snapshot of so old a chain.
func (n *network) syncNewNode(index int, editConfig func(*node.Config)) (earliestHeight int64) {
	n.initializeNode(index)
	home := n.Join(fmt.Sprint("node", index))
	config, err := node.LoadConfig(home)
	require.NoError(n.t, err)
	editConfig(&config)
	require.NoError(n.t, node.SaveConfig(home, config))
	n.startNode(index)
	defer n.kill[fmt.Sprint("node", index)]()
	waitForHeight(n.t, n.getClient(index), getHeight(n.t, n.getClient(0)))
	require.Equal(n.t, n.readFunds(0), n.readFunds(index))
	status, err := n.getClient(index).Status(n.t.Context())
	require.NoError(n.t, err)
	return status.SyncInfo.EarliestBlockHeight
}

// Stopped replicas cannot object to a wrong pin. They must keep their locks until it is corrected.
func (n *network) startWithWrongPin() {
	n.Run(`sed -E 's/("block_interval_ms": *)100/\1200/' genesis.json > draft.json`)
	n.pinGenesis("signer[0-2]", "draft.json")
	n.pinGenesis("signer3", "genesis.json")
	n.startValidators()
	for index := range 3 {
		shell.WaitUntil(n.t, "the status asks for another pin", func() bool {
			screen, _ := n.Try(fmt.Sprintf("haltsafe signer status --home signer%d/admin", index))
			return strings.Contains(screen, "signer pin")
		})
	}
	n.pinGenesis("signer[0-2]", "genesis.json --stop-signing")
}

// startRotation rotates the last validator to a key that has no node yet.
func (n *network) startRotation() {
	n.readFunds(0) // A restarted node refuses queries at first.
	key := parsePublicKey(n.t, n.Run("haltsafe key generate next --home signer3/admin --chain-id upgrade-1"))
	n.Export("NEXT_KEY", key.String())
	n.Run(`haltsafe tx rotate-key $VALIDATOR3 $NEXT_KEY --key-file owner.json --node $RPC \
		--proof "$(haltsafe key prove next --home signer3/admin --owner $OWNER)"`)
}

func (n *network) completeRotation() {
	const nodeIndex, query = 7, "haltsafe query validator $VALIDATOR3 --node $RPC | grep -F $NEXT_KEY"
	_, err := n.Try(query)
	require.Error(n.t, err, "the rotation completed before its key signed")
	n.initializeNode(nodeIndex)
	n.Run(fmt.Sprint("haltsafe signer credential issue next --home signer3/admin --key next --node-home node", nodeIndex))
	n.startNode(nodeIndex)
	shell.WaitUntil(n.t, "the rotation completes", func() bool {
		_, err := n.Try(query)
		return err == nil
	})
	waitForHeight(n.t, n.getClient(0), getHeight(n.t, n.getClient(0))+3)
}

func TestChainContinuesAfterAnUpgradeInMidHeight(t *testing.T) {
	runForEachRelease(t, testChainContinuesAfterAnUpgradeInMidHeight)
}

func testChainContinuesAfterAnUpgradeInMidHeight(t *testing.T, release string) {
	n := newNetwork(t, release)
	n.startValidators()
	n.startNode(archiveIndex)
	n.createHistory()
	expectedFunds, initialBalance := n.readFunds(0), n.getCustomerBalance()
	lockedHeight, lockedHash := n.killInMidHeight()

	installUpgrade(t, n.Shell)
	n.Run(`sed -i 's/^\[rpc\]$/&\nindex_events = true/' node4/config/node.toml`)
	n.startNode(archiveIndex)
	if release == firstRelease {
		n.startWithWrongPin()
	} else {
		n.startValidators()
	}
	n.requireActivation(lockedHeight, lockedHash)
	n.requireSearchableHistory(release, lockedHeight)
	for index := range validatorCount {
		require.Equal(t, expectedFunds, n.readFunds(index))
	}
	n.waitUntilAllKeysSign()
	_, err := n.Try("haltsafe tx transfer $VALIDATOR2 5 --key-file owner.json --node $RPC")
	require.ErrorContains(t, err, "consensus address", "rules version 2 is not in force")
	shell.WaitUntil(t, "the unbonding completes", func() bool {
		return n.getCustomerBalance() == initialBalance+2_000_000
	})
	n.Run("haltsafe tx transfer $CUSTOMER 7 --key-file owner.json --node $RPC")
	require.Equal(t, initialBalance+2_000_007, n.getCustomerBalance())

	require.EqualValues(t, 1, n.syncNewNode(5, func(config *node.Config) { config.Storage.RetainBlocks = 0 }))
	n.kill["node4"]()
	require.Greater(t, n.syncNewNode(6, func(config *node.Config) {
		trusted, err := n.getClient(0).Block(t.Context(), nil)
		require.NoError(t, err)
		config.Catchup.TrustedHeight, config.Catchup.TrustedHash = trusted.Block.Height, trusted.BlockID.Hash.String()
	}), lockedHeight)

	// The restored replica must hold the key: the other key holder is stopped once it has rejoined.
	n.kill["signer0/b"]()
	n.Run("rm -r signer0/b signer0/admin")
	n.Run("haltsafe signer restore b.zip --home signer0/b; haltsafe signer restore admin.zip --home signer0/admin")
	n.startReplica("signer0/b")
	n.Run("haltsafe signer status --home signer0/admin --wait 120s")
	n.kill["signer0/a"]()
	n.waitUntilAllKeysSign()
	n.requireNoConflictingSignature()
}

// requireSearchableHistory searches the blocks below upgradeHeight, of which the first release stored too few events.
func (n *network) requireSearchableHistory(release string, upgradeHeight int64) {
	query := fmt.Sprint("transfer.amount > 0 AND tx.height < ", upgradeHeight)
	shell.WaitUntil(n.t, "the archive has indexed its blocks", func() bool {
		found, err := n.getClient(archiveIndex).TxSearch(n.t.Context(), query, false, nil, nil, "")
		if release == firstRelease {
			require.Error(n.t, err)
			return strings.Contains(err.Error(), "sync a new archive")
		}
		require.True(n.t, err != nil || found.TotalCount > 0, "query %s has no match", query)
		return err == nil
	})
}

// stopAtHaltHeight restarts every node with a halt height in blockCount blocks, and kills all processes there.
func (n *network) stopAtHaltHeight(blockCount int64) (haltHeight int64, blockHash string, funds []string) {
	n.killProcesses()
	haltHeight = n.getLastSignedHeight() + blockCount
	for _, home := range replicaHomes {
		n.startReplica(home)
	}
	for index := range validatorCount + 1 {
		home := fmt.Sprint("node", index)
		n.kill[home] = n.Start(home, fmt.Sprintf("haltsafe node start --home %s --halt-height %d", home, haltHeight))
	}
	for index := range validatorCount + 1 {
		waitForHeight(n.t, n.getClient(index), haltHeight)
	}
	last, err := n.getClient(archiveIndex).Block(n.t.Context(), &haltHeight)
	require.NoError(n.t, err)
	funds = n.readFunds(0)
	n.killProcesses()
	return haltHeight, last.BlockID.Hash.String(), funds
}

// startChain starts the validators and the archive node, and waits until every key signs.
func (n *network) startChain() {
	n.startValidators()
	n.startNode(archiveIndex)
	n.waitUntilAllKeysSign()
}

// Each upgrade from 0.2.0 on uses a halt height, with a rotation pending. The chain may skip the later releases.
func TestNewNodeSyncsAcrossEveryRulesVersion(t *testing.T) {
	t.Parallel()
	for _, lastRelease := range []string{secondRelease, thirdRelease, fourthRelease} {
		t.Run(lastRelease, func(t *testing.T) { testNewNodeSyncsAcrossEveryRulesVersion(t, lastRelease) })
	}
}

func testNewNodeSyncsAcrossEveryRulesVersion(t *testing.T, lastRelease string) {
	n := newNetwork(t, firstRelease)
	n.startValidators()
	n.startNode(archiveIndex)
	n.createHistory()
	n.killProcesses()

	installRelease(t, n.Shell, secondRelease)
	n.pinGenesis("signer*", "genesis.json")
	n.startChain()
	n.startRotation()
	n.Run("haltsafe tx withdraw-rewards $VALIDATOR1 --key-file customer.json --node $RPC")
	haltHeight, haltHash, expectedFunds := n.stopAtHaltHeight(205)
	n.release = lastRelease
	for _, release := range []string{thirdRelease, fourthRelease} {
		if releasedRules[release] <= releasedRules[lastRelease] {
			installRelease(t, n.Shell, release)
			n.startChain()
			haltHeight, haltHash, _ = n.stopAtHaltHeight(30)
		}
	}

	installUpgrade(t, n.Shell)
	n.startChain()
	n.requireActivation(haltHeight, haltHash)
	require.Equal(t, expectedFunds, n.readFunds(0))
	n.completeRotation()
	n.waitUntilAllKeysSign()
	require.EqualValues(t, 1, n.syncNewNode(5, func(config *node.Config) { config.Storage.RetainBlocks = 0 }))
	n.startNode(5)
	waitForHeight(t, n.getClient(5), haltHeight)
	_, err := n.getClient(5).BlockResults(t.Context(), new(int64(5)))
	require.NoError(t, err)
	_, err = n.getClient(archiveIndex).BlockResults(t.Context(), new(int64(5)))
	require.ErrorContains(t, err, "sync a new archive")
	n.requireNoConflictingSignature()
}
