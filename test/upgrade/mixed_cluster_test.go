//go:build integration

package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/test/shell"
)

const issueNodeCredential = "haltsafe signer credential issue node --key hub --node-home node --home main/admin"

// startReleasedReplicas creates a cluster with a key and a node, starts the named replicas, and upgrades the binary.
func startReleasedReplicas(t *testing.T, names ...string) *shell.Shell {
	user := newShell(t, secondRelease)
	initializeCluster(user, "main", user.GetHost(0))
	user.Run("haltsafe key generate hub --home main/admin --chain-id native-1; " + issueNodeCredential)
	for _, name := range names {
		user.Start(name, "haltsafe signer start --home main/"+name)
	}
	if len(names) > 0 {
		user.Run("haltsafe signer status --home main/admin --wait 60s")
	}
	installUpgrade(t, user)
	return user
}

func TestReleasedWitnessStoresChangesAfterNewCredential(t *testing.T) {
	user := startReleasedReplicas(t, "a", "b", "w")
	user.Run(issueNodeCredential)
	revokeNameOnReleasedReplica(t, user, "node")
	user.Run("for name in a admin; do haltsafe signer credential rotate $name --home main/admin; done")
	user.Run("haltsafe signer status --home main/admin --wait 60s")
}

func TestRefusedKeyChangeBlocksNoLaterCommand(t *testing.T) {
	user := startReleasedReplicas(t, "a", "b", "w")
	_, err := user.Try("haltsafe key generate next --home main/admin --chain-id native-1")
	require.ErrorContains(t, err, "runs an earlier release")
	user.Run("haltsafe signer set-operator jisoo --home main/admin")
}

func TestReleasedKeyHolderLearnsRevocationFromUpgradedWitness(t *testing.T) {
	user := startReleasedReplicas(t)
	user.Start("w", "haltsafe signer start --home main/w")
	killReplica := user.Start("a", "haltsafe signer start --home main/a")
	user.Run("haltsafe signer credential revoke node --stop-signing --home main/admin")
	killReplica()
	requireRevocationOnReleasedReplica(t, user)
}

func requireRevocationOnReleasedReplica(t *testing.T, user *shell.Shell) {
	installRelease(t, user, secondRelease)
	user.Start("b", "haltsafe signer start --home main/b")
	shell.WaitUntil(t, "replica b stores the revocation", func() bool {
		return user.Run(`jq 'any(.credentials[]; .name == "node" and .revoked)' main/b/config/registry.json`) == "true"
	})
}

// revokeNameOnReleasedReplica revokes the registered certificates. That release cannot refuse the others.
func revokeNameOnReleasedReplica(t *testing.T, user *shell.Shell, name string) {
	_, err := user.Try("haltsafe signer credential revoke --home main/admin " + name)
	require.ErrorContains(t, err, "accepts any that another admin home has not registered")
	user.Run(`haltsafe signer credential revoke --home main/admin \
		$(jq -r '.credentials[] | select(.name == "` + name + `" and .revoked).serial' main/b/config/registry.json)`)
}

func TestCommandsKeepFormatOfReleasedReplicaHome(t *testing.T) {
	user := startReleasedReplicas(t)
	for _, name := range []string{"w", "a"} {
		user.Start(name, "haltsafe signer start --home main/"+name)
	}
	user.Run("haltsafe signer credential rotate a --home main/admin")
	const checkFormat = "jq -e '.version == 2' main/b/config/registry.json"
	user.Run("haltsafe signer status --home main/b; " + checkFormat)
	installRelease(t, user, secondRelease)
	user.Start("b", "haltsafe signer start --home main/b")
	shell.WaitUntil(t, "replica b runs", func() bool { return user.Run("grep 'signer started' logs/*-b || true") != "" })
	installUpgrade(t, user)
	for _, command := range []string{"set-operator jisoo", "credential revoke node --stop-signing"} {
		_, err := user.Try("haltsafe signer " + command + " --home main/b")
		require.ErrorContains(t, err, "use the admin home")
		user.Run(checkFormat)
	}
}
