//go:build integration

package upgrade

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/test/shell"
)

// regularCommitCount consecutive commits make a key a regular signer, for whose precommit a proposer waits 1.5 s.
const regularCommitCount = 8

// rollingUpgrade replaces the replicas of one cluster, and reads every commit of a chain that does not need its key.
type rollingUpgrade struct {
	*shell.Shell
	t           *testing.T
	cluster     string
	key         chain.PublicKey
	client      *rpchttp.HTTP
	keyNodes    []*rpchttp.HTTP
	stopReplica map[string]func()
	// height is that of the last commit that was read.
	height int64
}

var upgradeOrder = []string{"w", "a", "b"}

func startReleasedCluster(t *testing.T, user *shell.Shell, cluster string) *rollingUpgrade {
	u := &rollingUpgrade{Shell: user, t: t, cluster: cluster, stopReplica: map[string]func(){}}
	for _, name := range upgradeOrder {
		u.startReplica(name)
	}
	return u
}

func (u *rollingUpgrade) startReplica(name string) {
	u.stopReplica[name] = u.StartWithStopSignal(u.cluster+"-"+name,
		"haltsafe signer start --home "+filepath.Join(u.cluster, name), syscall.SIGTERM)
}

// hasPrecommit waits for the canonical commit of height, and reports whether key is in it. A precommit for nil counts,
// as it does for downtime slashing: a node casts it when the others commit before it has the block.
func hasPrecommit(t *testing.T, client *rpchttp.HTTP, key chain.PublicKey, height int64) bool {
	waitForHeight(t, client, height+1)
	result, err := client.Block(t.Context(), new(height+1))
	require.NoError(t, err)
	require.Empty(t, result.Block.Evidence.Evidence)
	return slices.ContainsFunc(result.Block.LastCommit.Signatures, func(signature cmttypes.CommitSig) bool {
		return signature.BlockIDFlag != cmttypes.BlockIDFlagAbsent &&
			chain.Address(signature.ValidatorAddress) == key.Address()
	})
}

func (u *rollingUpgrade) readNextCommit() (hasKey bool) {
	u.height++
	return hasPrecommit(u.t, u.client, u.key, u.height)
}

// requireNoMissedBlock checks all commits so far, and one of a height that has not begun.
func (u *rollingUpgrade) requireNoMissedBlock(phase string) {
	for lastHeight := max(u.height, getHeight(u.t, u.client)) + 2; u.height < lastHeight; {
		hasKey := u.readNextCommit()
		require.True(u.t, hasKey, "the commit of height %d lacks the key %s", u.height, phase)
	}
}

func (u *rollingUpgrade) waitUntilReady() {
	u.Run("haltsafe signer status --wait 120s --home " + u.cluster + "/admin")
	for _, node := range u.keyNodes {
		waitForHeight(u.t, node, getHeight(u.t, u.client))
	}
}

func (u *rollingUpgrade) upgradeReplicas() {
	commitCount := 0
	shell.WaitUntil(u.t, "the key is a regular signer", func() bool {
		for lastHeight := getHeight(u.t, u.client) - 1; u.height < lastHeight; {
			if commitCount++; !u.readNextCommit() {
				commitCount = 0
			}
		}
		return commitCount >= regularCommitCount
	})
	installUpgrade(u.t, u.Shell)
	u.waitUntilReady()
	for _, name := range upgradeOrder {
		u.stopReplica[name]()
		u.requireNoMissedBlock("without replica " + name)
		u.startReplica(name)
		u.waitUntilReady()
		// Replicas of both releases must store a registry that the new binary has written.
		u.Run("haltsafe signer credential observer after-" + name + " --output observer-" + name +
			" --home " + u.cluster + "/admin")
		u.requireNoMissedBlock("after the upgrade of replica " + name)
	}
}

// The test is not parallel to the others, whose load could delay a precommit beyond the chain's timeout.
func TestRollingSignerUpgradeMissesNoBlock(t *testing.T) {
	t.Run("Native", testRollingUpgradeWithNativeKey)
	t.Run("CometBFT", testRollingUpgradeWithStockKey)
}

// The nodes keep the previous release, since the replicas are upgraded before the halt height.
func testRollingUpgradeWithNativeKey(t *testing.T) {
	n := newNetwork(t, fourthRelease)
	u := startReleasedCluster(t, n.Shell, "signer0")
	for _, home := range replicaHomes[len(upgradeOrder):] {
		n.startReplica(home)
	}
	for index := range validatorCount + 1 {
		n.startNode(index)
	}
	u.key, u.client, u.keyNodes = n.keys[0], n.getClient(archiveIndex), []*rpchttp.HTTP{n.getClient(0)}
	u.upgradeReplicas()
}

// Nodes 0 and 1 have key files, and each key holder has one node of the signer's key.
func testRollingUpgradeWithStockKey(t *testing.T) {
	n := newStockNetwork(t, fourthRelease)
	initializeCluster(n.Shell, "main", n.GetHost(4))
	u := startReleasedCluster(t, n.Shell, "main")
	n.generateKey()
	n.initializeNodes(4, "2", "2")
	// A height begins once all precommits have arrived, or after the 5 s that is the default of the Cosmos SDK.
	n.Export("CMT_CONSENSUS_TIMEOUT_COMMIT", "5s")
	n.Export("CMT_CONSENSUS_SKIP_TIMEOUT_COMMIT", "true")
	n.Export("CMT_CONSENSUS_CREATE_EMPTY_BLOCKS_INTERVAL", "400ms")
	for replica, index := range map[string]int{"a": 2, "b": 3} {
		n.attachNode("main", replica, index)
		n.startAttachedNode(index)
		u.keyNodes = append(u.keyNodes, n.getClient(index))
	}
	n.startNode(0, "")
	n.startNode(1, "")
	u.key, u.client = n.key, n.getClient(0)
	u.upgradeReplicas()
}
