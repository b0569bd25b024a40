//go:build integration

package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/test/shell"
)

const upgradeStep = "stop all replicas and Haltsafe nodes"

// requireRefusal checks that the status and the log of replica a, which is upgraded, name the upgrade step.
func (n *stockNetwork) requireRefusal() {
	shell.WaitUntil(n.t, "replica a logs the upgrade step", func() bool {
		return strings.Contains(n.Run("cat logs/*-main-a"), upgradeStep)
	})
	require.Contains(n.t, n.Run("haltsafe signer status --json --home main/admin | jq 'select(.ready | not).problems'"),
		upgradeStep)
}

// waitForAnyPrecommit also accepts one for nil, since all votes of an election can be nil.
func (n *stockNetwork) waitForAnyPrecommit(description string) {
	height := getHeight(n.t, n.getClient(0)) + 3
	shell.WaitUntil(n.t, description, func() bool {
		height++
		return hasPrecommit(n.t, n.getClient(0), n.key, height)
	})
}

// A replica of 0.3.0 would grant a resume on lost logs, and its upgraded peers would adopt the lease.
func TestUpgradedReplicaSignsNothingWithThirdRelease(t *testing.T) {
	n, killCluster := startStockNetwork(t, thirdRelease)
	n.killReplicas("main", "a")
	// The killed replica may have precommitted the height in progress.
	firstHeight := max(getHeight(t, n.getClient(0)), getHeight(t, n.getClient(1))) + 2
	installUpgrade(t, n.Shell)
	n.startReplicas("main", "a")
	// The replica renews its trust root once after a start, and any later command would copy that to the admin home.
	shell.WaitUntil(t, "replica a has renewed its trust root", func() bool {
		return strings.Contains(n.Run("cat main/a/config/registry.json"), "verified_hash")
	})
	n.requireRefusal()

	initializeCluster(n.Shell, "next", n.GetHost(3))
	n.startCluster("next")
	n.Run("haltsafe signer status --home next/admin --wait 120s; cp main/admin/config/registry.json before.json")
	for _, command := range []string{
		"key generate other --chain-id stock-1 --stock",
		"key export hub --format haltsafe --key-file key.json --state-file state.json",
		"signer recover --to next/admin",
	} {
		_, err := n.Try("haltsafe " + command + " --home main/admin")
		require.ErrorContains(t, err, upgradeStep)
	}
	require.NoFileExists(t, n.Join("key.json"))
	n.Run("cmp main/admin/config/registry.json before.json")
	for height := max(firstHeight, getHeight(t, n.getClient(0))) + 5; height >= firstHeight; height-- {
		require.False(t, hasPrecommit(t, n.getClient(0), n.key, height), "the key has signed height %d", height)
	}

	killCluster()
	n.startCluster("main")
	n.waitForAnyPrecommit("the key signs after the upgrade step")
}

// A replica of 0.2.0 takes an election vote for another signer's precommit, and would stop the key on its peers.
func TestReplicaOfSecondReleaseCannotStopUpgradedKey(t *testing.T) {
	n, _ := startStockNetwork(t, secondRelease)
	n.attachNode("main", "b", 0) // This gives replica b an RPC.
	n.waitForPrecommit("the key signs with both attachments")
	n.killReplicas("main", "a", "w")
	installUpgrade(t, n.Shell)
	n.startReplicas("main", "a", "w")
	n.requireRefusal()

	n.waitForAnyPrecommit("the key casts an election vote")
	n.waitForAnyPrecommit("the key votes again after replica b could read that vote")
	status, _ := n.Try("haltsafe signer status --json --home main/admin") // This fails until the key has a lease.
	require.Contains(t, status, upgradeStep)
	require.NotContains(t, status, "another signer")
}
