//go:build integration

package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/interchange"
)

const (
	writeDraft       = `sed -E 's/("block_interval_ms": *)250/\1200/' genesis.json > draft.json`
	recoverFromAdmin = "haltsafe signer recover --home $ADMIN --credentials nodes --to "
	// recoverFromCopy leaves no trace of the recovery in $ADMIN.
	recoverFromCopy = "cp -a $ADMIN copy; haltsafe signer recover --home copy --credentials nodes --to $NEW_ADMIN"
)

// requirePermanentPin expects that no flag makes cluster accept another genesis.
func (d *deployment) requirePermanentPin(cluster, expectedReason string) {
	d.t.Helper()
	home := cluster + "/admin"
	d.waitForOutput("haltsafe signer status --json --home "+home+" | jq 'all(.replicas[]; .reachable)'", "^true")
	readPin := "jq -c '[.marks, (.trust_roots[]? | .revision, .genesis_hash)]' " + home + "/config/registry.json"
	pin, expectedPin := "haltsafe signer pin --genesis draft.json --stop-signing --home "+home, d.Run(readPin)
	d.Run(writeDraft)
	d.requireFailure(pin, expectedReason)
	d.requireFailure(pin+" --never-launched", expectedReason)
	require.Equal(d.t, expectedPin, d.Run(readPin))
}

// Release 0.3.0 accepted this pin and its undo, and a disk snapshot from between the two later signed twice.
func TestRefusedResetLeavesKeySigning(t *testing.T) {
	d := startDeployment(t, blockingPower)
	d.requirePermanentPin("main", "shows a block")
	d.stop("main/a", "main/b", "main/w")
	d.requireFailure("haltsafe signer pin --home $ADMIN --genesis draft.json --stop-signing --never-launched",
		"only running replicas")
	d.start("main/a", "main/b", "main/w")
	d.waitForPrecommit()
}

func TestRemovedKeyPreventsCorrection(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", "a")
	d.configureChain(minorPower)
	d.Run(`haltsafe signer backup --home $ADMIN --output admin.backup
		haltsafe key remove validator --home $ADMIN --yes --backup admin.backup`)
	d.requirePermanentPin("main", "was removed")
}

func TestLostClusterRefusesResetAfterRecoveryFromCopy(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", "a")
	d.startCluster("next", "a")
	d.launchChain(minorPower)
	d.stop("main/a")
	d.Run(recoverFromCopy)
	d.stop("outsider", "primary", "standby", "next/a")
	d.start("main/a")
	d.requirePermanentPin("main", "shows a block")
}

func TestClusterRestoredFromBeforeLaunchRefusesCorrection(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", replicaNames...)
	d.configureChain(minorPower)
	// The witness keeps a complete record without a block.
	d.stop("main/a", "main/b", "main/w")
	d.Run("cp -a main/a snapshot; haltsafe signer backup --home main/b --output b.backup; cp -a $ADMIN earlier-admin")
	d.start("main/a", "main/b", "outsider", "primary")
	d.waitForPrecommit()
	d.stop("main/a", "main/b", "outsider", "primary")
	d.Run(`rm -r main/a main/b $ADMIN; mv snapshot main/a; mv earlier-admin $ADMIN
		haltsafe signer restore b.backup --home main/b`)
	d.start("main/a", "main/b", "main/w")
	d.requirePermanentPin("main", "complete, unrestored record")
}

func TestClusterLostBeforeLaunchRefusesCorrection(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", "a")
	d.startCluster("next", "a")
	d.configureChain(minorPower)
	d.stop("main/a")
	d.start("outsider", "primary")
	d.Run(recoverFromCopy)
	d.stop("primary")
	d.start("main/a")
	d.Run(writeDraft)
	// No record of this cluster shows the launch, so only the operator can know.
	d.waitForOutput("haltsafe signer status --home $ADMIN --json | jq .replicas[0].reachable", "^true")
	d.requireFailure("haltsafe signer pin --home $ADMIN --genesis draft.json --stop-signing", "with --never-launched")

	d.stop("main/a")
	d.start("primary")
	d.Run(recoverFromAdmin + "$NEW_ADMIN")
	d.stop("primary")
	d.start("main/a")
	d.requirePermanentPin("main", "another cluster may have signed")
}

func TestKeyThatNamesItsGenesisRefusesAnother(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.startCluster("spare", "a")
	d.Run(writeDraft + `
		haltsafe key export validator --home $ADMIN --format haltsafe --state-file state.json
		haltsafe signer backup --home $ADMIN --output admin.backup
		haltsafe signer restore admin.backup --home restored
		haltsafe signer pin --home spare/admin --genesis draft.json`)
	privateKey, err := interchange.ReadKey(interchange.FormatTmkms, d.Join("consensus.key"))
	require.NoError(t, err)
	require.NoError(t, interchange.WriteKey(interchange.FormatHaltsafe, d.Join("key.json"), privateKey))
	d.stop("main/a")
	const importKey = "haltsafe key import validator --format haltsafe --key-file key.json --state-file state.json " +
		"--chain-id " + chainID + " --home "
	d.requireFailure("haltsafe signer recover --home restored --to spare/admin --prepare", "may have signed for")
	d.requireFailure(importKey+"spare/admin", "metadata.genesis_hash")

	d.requireFailure(importKey+"$NEW_ADMIN --stock", "of a Haltsafe chain")
	d.Run(importKey + "$NEW_ADMIN")
	d.requirePermanentPin("next", "shows a block")
	d.pinGenesis("next")
}

func TestRemovalNeedsBackupThatNamesGenesis(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", "a")
	publicKey := d.generateKey("main")
	d.Run("haltsafe signer backup --home $ADMIN --output admin.backup")
	d.configureChainWithKey(publicKey, minorPower)
	d.requireFailure("haltsafe key remove validator --home $ADMIN --yes --backup admin.backup", "before the pin")
}

// Only the entry of the new chain moves, twice. The pin of the former chain must follow the private key.
func TestFormerGenesisFollowsRelaunchedKey(t *testing.T) {
	d := newDeployment(t)
	for _, cluster := range []string{"main", "next", "third", "spare"} {
		d.startCluster(cluster, "a")
	}
	d.configureChain(minorPower)
	d.Run(writeDraft + `
		haltsafe signer pin --home spare/admin --genesis draft.json
		haltsafe key reuse relaunched=validator --home $ADMIN --chain-id admin-2
		haltsafe key remove validator --home $ADMIN --yes`)
	d.stop("main/a")
	d.requireFailure("haltsafe signer recover --home $ADMIN --to spare/admin --prepare --never-reset",
		"may have signed for")
	d.Run("haltsafe signer recover --home $ADMIN --to $NEW_ADMIN --prepare --never-reset")
	d.stop("next/a")
	d.Run("haltsafe signer recover --home $NEW_ADMIN --to third/admin --prepare --never-reset")

	const reuseKey = "haltsafe key reuse validator=relaunched --home third/admin --chain-id " + chainID
	d.requirePermanentPin("third", "the pin is permanent")
	d.requireFailure(reuseKey+" --stock", "whose genesis --stock would ignore")
	d.Run(reuseKey)
	d.requirePermanentPin("third", "the pin is permanent")
	d.pinGenesis("third")
}
