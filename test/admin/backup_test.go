//go:build integration

package admin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/test/shell"
)

func startClusterWithKey(t *testing.T) *deployment {
	d := newDeployment(t)
	d.startCluster("main", replicaNames...)
	d.publicKey = d.generateKey("main")
	return d
}

func TestBackupIsUselessWithoutPassphrase(t *testing.T) {
	d := startClusterWithKey(t)
	d.Run("haltsafe signer backup --home $ADMIN --output admin.backup; echo wrong > wrong")
	for _, passphraseFile := range []string{"", "wrong"} {
		d.requireFailure("export HALTSAFE_PASSPHRASE_FILE="+passphraseFile+`
			haltsafe signer restore admin.backup --home restored
			haltsafe signer credential rotate admin --home restored`, "passphrase")
		require.NoDirExists(t, d.Join("restored"))
	}
	d.requireFailure("HALTSAFE_PASSPHRASE_FILE=wrong haltsafe signer backup --home $ADMIN --output x", "wrong passphrase")
	d.requireFailure(
		"HALTSAFE_PASSPHRASE_FILE= haltsafe signer credential rotate admin --home $ADMIN",
		"no key passphrase",
	)
	require.Regexp(t, "^age-encryption.org/v1", d.Run("cat admin.backup"))
}

func TestBackupKeepsLastCopyOfRemovedKey(t *testing.T) {
	d := startClusterWithKey(t)
	const backup = "haltsafe signer backup --home $ADMIN --output admin.backup"
	d.Run(backup + "; " + backup + "; haltsafe key remove validator --yes --home $ADMIN")
	d.requireFailure(backup, "last copy of the key with address "+d.publicKey.Address().String())
	d.requireFailure("haltsafe signer backup --home $ADMIN --output passphrase", "refusing to replace")
	const listKeys = "haltsafe key list --home old"
	d.Run("haltsafe signer restore admin.backup --home old")
	require.Contains(t, d.Run(listKeys+" 2>&1"), "old still has key validator, which the cluster has removed")
	d.stop("main/a", "main/b", "main/w")
	require.Contains(t, d.Run(listKeys), "validator")
}

func TestRemovingKeyThatHasSignedNeedsBackup(t *testing.T) {
	d := startDeployment(t, minorPower)
	d.Run("haltsafe key generate spare --home $ADMIN --chain-id other-1")
	d.stop(operatorNodes...)
	d.waitForStatus("key validator: no node is connected")
	const remove = "haltsafe key remove spare validator --yes --home $ADMIN"
	d.requireFailure(remove, `last copy of key "validator"`)
	d.Run("haltsafe signer backup --home outside/admin --output other.backup")
	d.requireFailure(remove+" --backup other.backup", `last copy of key "validator"`)
	require.Contains(t, d.Run("haltsafe key list --home $ADMIN"), "spare")
	d.Export("KEYS", "spare validator")
	d.runRunbook("Removing keys", 0)
	require.Empty(t, d.Run("find main -name '*.key.age'"))
}

func TestRemovingKeyWithRolledBackRecordNeedsBackup(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", "a")
	d.configureChain(minorPower)
	d.Run("mkdir empty; cp main/a/data/log.? empty")
	d.start("outsider", "primary")
	d.waitForPrecommit()
	d.stop("primary", "main/a")
	d.Run("rm -f state/*/* main/a/data{.position,/POSITION-*}; cp empty/log.? main/a/data")
	d.start("main/a")
	d.waitForStatus("key validator: no node is connected")
	d.requireFailure("haltsafe key remove validator --yes --home $ADMIN", `last copy of key "validator"`)
}

func TestRepeatedRemovalDeletesKeyAfterDiskError(t *testing.T) {
	t.Parallel()
	for _, home := range []string{"admin", "b"} {
		t.Run(home, func(t *testing.T) {
			d := startClusterWithKey(t)
			// Even root cannot unlink a directory that has an entry.
			d.Export("KEY_FILE", fmt.Sprintf("main/%s/keys/%v.key.age", home, d.publicKey.Address()))
			d.Run("mv $KEY_FILE saved; mkdir -p $KEY_FILE/entry")
			const remove = "haltsafe key remove validator --yes --home $ADMIN"
			d.requireFailure(remove, "not empty")
			d.Run("rm -r $KEY_FILE; mv saved $KEY_FILE; " + remove)
			require.Empty(t, d.Run("find main -name '*.key.age'"))
		})
	}
}

func TestRunbookMovesKeysFromReplicaWhenAdminHomeIsLost(t *testing.T) {
	d := startDeployment(t, minorPower)
	d.startCluster("next", replicaNames...)
	d.Run("rm -r $ADMIN")
	d.Export("REPLICA_HOME", "main/w")
	d.requireFailure(shell.ReadCodeBlocks(t, "runbooks.md", "The admin home is lost")[0], "read-only")
	d.Export("REPLICA_HOME", "main/a")
	d.runRunbook("The admin home is lost", 0)
	d.stop("main/a", "main/b", "main/w")
	d.waitForPrecommit()

	// One replica's backup and the passphrase are enough.
	d.Run("haltsafe signer status --home $NEW_ADMIN; haltsafe signer backup --home next/b --output b.backup")
	d.stop("next/a", "next/b", "next/w")
	d.startCluster("last", "a")
	d.Run(`rm -r main next; haltsafe signer restore b.backup --home b
		haltsafe signer recover --home b --to last/admin --credentials nodes`)
	d.waitForPrecommit()
}

func TestRunbookChangesPassphraseWhileSigning(t *testing.T) {
	d := startDeployment(t, minorPower)
	_, err := keystore.GenerateSecretFile(d.Join("new-passphrase"))
	require.NoError(t, err)
	for _, home := range []string{"admin", "a", "a", "b"} {
		d.Export("SIGNER_HOME", "main/"+home)
		d.runRunbook("Changing the passphrase", 0)
	}
	d.requireFailure("haltsafe key generate other --chain-id other-1 --home $ADMIN", "wrong passphrase")
	d.Run("mv new-passphrase passphrase; haltsafe signer credential rotate admin --home $ADMIN")
	d.stop("main/a")
	d.start("main/a")
	d.waitForReplicas("main")
	d.stop("main/b")
	d.waitForPrecommit()
}

func TestRunbookRecoversRemovedKey(t *testing.T) {
	d := startDeployment(t, minorPower)
	d.startCluster("next", replicaNames...)
	d.stop(operatorNodes...)
	d.waitForStatus("key validator: no node is connected")
	d.Export("KEYS", "validator")
	d.runRunbook("Removing keys", 0)
	d.start(operatorNodes...)
	d.runRunbook("Removing keys", 1)
	d.waitForPrecommit()
}
