//go:build integration

package admin_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
)

func TestReplacedReplicaAwaitsPendingClaimsOfAbsentPeer(t *testing.T) {
	d := newDeployment(t)
	d.isRecording = true
	d.startCluster("main", replicaNames...)
	d.launchChain(minorPower)
	d.startCluster("next", "a")
	d.stop("main/b")
	d.replaceReplica("main/a", false)
	d.start("main/a")
	d.waitForPrecommit()
	d.waitForOutput(migrateToNext+" --timeout 5s 2>&1", "to hear both others")

	d.haltChain()
	d.waitForStatus("the chain is halted")
	d.stop("outside/a")
	d.Run("rm -r outside/a/data")
	d.start("outside/a")
	const getOutsideStatus = "haltsafe signer status --home outside/admin"
	d.waitForOutput(getOutsideStatus, `(?s)100.0%\s+restored.*`+d.publicKey.Address().String())
	d.start("main/b")
	d.waitForOutput(getOutsideStatus, `25.0%\s+continuous`)
}

// loseTargetOfHandover returns a chain that needs the key, whose handover has gone to the stopped cluster "next".
func loseTargetOfHandover(t *testing.T) *deployment {
	d := launchWithImportedKey(t, blockingPower)
	d.startCluster("next", "a")
	stopOutsider := d.haltChain()
	d.handOverToNext()
	d.stop("next/a")
	stopOutsider()
	d.start("outsider")
	return d
}

func TestLostTargetIsRecoveredToSource(t *testing.T) {
	d := loseTargetOfHandover(t)
	const recoverTarget = "haltsafe signer recover --home $NEW_ADMIN --to $ADMIN"
	d.Start("recover", recoverTarget)
	d.waitForStatus(`no\s+replica\s+of\s+cluster\s+next`)
	d.Run("haltsafe signer confirm-moved --home $ADMIN")
	d.Run(recoverTarget)
	d.waitForPrecommit()
	d.requireNoDoubleSignature()
}

func TestLostSourceAndTargetAreRecovered(t *testing.T) {
	d := loseTargetOfHandover(t)
	d.startCluster("spare", "a")
	// No node keeps the target's claim.
	d.stop("main/a", "primary", "outsider")
	d.start("primary", "outsider")
	d.Start("recover", "haltsafe signer recover --home $ADMIN --to spare/admin --credentials nodes")
	const getStatus = "haltsafe signer status --home spare/admin"
	const confirm = "haltsafe signer confirm-moved --home spare/admin"
	d.waitForOutput(getStatus, `no\s+replica\s+of\s+cluster\s+main`)
	d.Run(confirm)
	d.waitForOutput(getStatus, "--cluster migration-target")
	require.Contains(t, d.Run(confirm), "covers the 0 keys")
	d.Run(confirm + " --cluster migration-target")
	d.waitForPrecommit()
	d.requireNoDoubleSignature()
}

// recoverInHalt recovers the key to a new cluster of three, and waits until its JSON status matches expectedPattern.
func (d *deployment) recoverInHalt(cluster, expectedPattern string) {
	d.startCluster(cluster, replicaNames...)
	d.Start("recover", "haltsafe signer recover --home $ADMIN --credentials nodes --to "+cluster+"/admin")
	getStatus := "haltsafe signer status --home " + cluster + "/admin"
	d.waitForOutput(getStatus, "confirm-moved")
	d.runf("haltsafe signer confirm-moved --home %s/admin", cluster)
	d.waitForOutput(getStatus+" --json", expectedPattern)
}

const (
	unfencedPattern = `"can_sign": true`
	vetoedPattern   = `(?s)"can_sign": false.*has vetoed`
)

// replaceMainInHalt returns a halted chain, whose key the cluster "first" has recovered from the stopped "main".
func replaceMainInHalt(t *testing.T) *deployment {
	d := launchWithImportedKey(t, minorPower)
	d.haltChain()
	d.stop("main/a")
	d.recoverInHalt("first", unfencedPattern)
	return d
}

func TestFirstRecoveryVetoesSecond(t *testing.T) {
	replaceMainInHalt(t).recoverInHalt("second", vetoedPattern)
}

func TestReplacementVetoesLostClusterThatReturns(t *testing.T) {
	d := replaceMainInHalt(t)
	d.start("main/a")
	require.Regexp(t, vetoedPattern,
		d.waitForOutput("haltsafe signer status --home $ADMIN --json", unfencedPattern+"|"+vetoedPattern))
	d.waitForOutput("haltsafe signer status --home first/admin --json", unfencedPattern)
}

func TestInterruptedMigrationDoesNotBlockHandover(t *testing.T) {
	d := launchWithImportedKey(t, blockingPower)
	d.startCluster("next", "a")
	d.startCluster("outside-next", "a")
	d.Run(migrateOutsider + " --prepare")
	stopOutsider := d.haltChain()

	// No timeout of the command would end it exactly between the signing and the retirement.
	openHome := func(cluster string) *admin.Admin {
		home, err := admin.Open(d.Join(cluster+"/admin"), admin.Options{
			Environment: platform.NewProduction(),
			ReadSecret:  func() (keystore.Secret, error) { return keystore.ReadSecretFile(d.Join("passphrase")) },
		})
		require.NoError(t, err)
		return home
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	options := admin.MigrateOptions{ReportProgress: func(waiting map[string]string) {
		if waiting["validator"] == "the source to sign the claim" {
			cancel()
		}
	}}
	require.ErrorIs(t, admin.MigrateKeys(ctx, openHome("outside"), openHome("outside-next"), options), context.Canceled)

	d.handOverToNext()
	stopOutsider()
	d.start("outsider")
	d.waitForPrecommit()
}
