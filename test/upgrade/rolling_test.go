//go:build integration

package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClusterIsAdministeredDuringRollingUpgrade(t *testing.T) {
	user := newShell(t, secondRelease)
	initializeCluster(user, "main", user.GetHost(0))
	names, kills := []string{"w", "a", "b"}, map[string]func(){}
	startReplica := func(name string) { kills[name] = user.Start(name, "haltsafe signer start --home main/"+name) }
	for _, name := range names {
		startReplica(name)
	}
	const wait = "haltsafe signer status --home main/admin --wait 60s"
	user.Run(wait + `
		haltsafe key generate hub --home main/admin --chain-id stock-1 --stock
		haltsafe signer credential issue node-{w,a,b} --key hub --node-home '{name}' --home main/admin`)
	installUpgrade(t, user)
	for _, name := range names {
		revokeNameOnReleasedReplica(t, user, "node-"+name)
		require.Equal(t, "true", user.Run(`jq -s '[.[].credentials[] | select(.name == "node-`+name+`") | .revoked] ==
			[true, true, true]' main/?/config/registry.json`))
		kills[name]()
		startReplica(name)
		user.Run(wait)
	}
	user.Run("haltsafe key generate next --home main/admin --chain-id stock-1 --stock")
}

func TestReleasedReplicaLearnsRevocationFromUpgradedPeer(t *testing.T) {
	user := startReleasedReplicas(t)
	for _, name := range []string{"w", "a"} {
		user.Start(name, "haltsafe signer start --home main/"+name)
	}
	user.Run("haltsafe signer credential revoke node --stop-signing --home main/admin")
	requireRevocationOnReleasedReplica(t, user)
}

func TestExportFromReleasedReplicasIsRefusedWhileKeySigns(t *testing.T) {
	n, _ := startStockNetwork(t, secondRelease)
	installUpgrade(t, n.Shell)
	_, err := n.Try("haltsafe key export hub --home main/admin --format haltsafe --key-file key.json " +
		"--state-file state.json")
	require.ErrorContains(t, err, "runs an earlier release")
	require.NoFileExists(t, n.Join("key.json"))
	n.waitForPrecommit("the key signs after the refusal")
}
