//go:build integration

package admin_test

import (
	"fmt"
	"strings"
	"testing"
)

const (
	pinReset         = "haltsafe signer pin --genesis genesis.json --stop-signing --home "
	recoverFromAdmin = "haltsafe signer recover --home $ADMIN --credentials nodes --to "
)

// stopChainForReset replaces the genesis of a chain at which the key has signed height 40, and returns its last height.
func stopChainForReset(t *testing.T) (d *deployment, lastHeight int64) {
	d = launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.waitForHeight(40)
	d.replaceGenesis()
	lastHeight = d.getLastSignedHeight("outside")
	d.resetOutsider()
	return d, lastHeight
}

func (d *deployment) getLastSignedHeight(cluster string) (lastHeight int64) {
	for _, signature := range d.readSignatures(cluster) {
		lastHeight = max(lastHeight, signature.Message.Height)
	}
	return lastHeight
}

func (d *deployment) resetOutsider() {
	// The outsider's key must start the chain again, so it forgets its record.
	d.stop("outside/a")
	d.Run("rm -r outside/a/data *.outside")
	d.start("outside/a")
	d.Run(pinReset + "outside/admin --former-height 0")
	d.waitForOutput("haltsafe signer confirm-launch --home outside/admin --genesis genesis.json", "can start")
}

func (d *deployment) requireSafeSigningAfterReset(flags ...string) {
	d.start("outsider", "primary")
	d.Run(recoverFromAdmin + "$NEW_ADMIN " + strings.Join(flags, " "))
	d.waitForPrecommit()
	d.requireNoDoubleSignature()
}

func TestResetPinnedWhileStoppedSurvivesLossOfLogs(t *testing.T) {
	d, _ := stopChainForReset(t)
	d.stop("main/a")
	d.Run(pinReset + "$ADMIN")
	d.requireFailure(recoverFromAdmin+"$NEW_ADMIN --prepare", "--former-height HEIGHT")
	// Height 0 closes no slot, so only the home's marks prevent a double signature.
	d.requireSafeSigningAfterReset("--former-height=0")
}

func TestRecoveryFromBeforeResetNeedsFormerHeight(t *testing.T) {
	d, lastHeight := stopChainForReset(t)
	d.stop("main/a")
	d.startCluster("spare", "a")
	d.pinGenesis("spare")
	d.requireFailure(recoverFromAdmin+"spare/admin --prepare", "may have signed for")

	d.Run(recoverFromAdmin + "$NEW_ADMIN --prepare")
	d.requireFailure(pinReset+"$NEW_ADMIN", "--former-height HEIGHT")
	d.requireFailure(pinReset+"$NEW_ADMIN --former-height -1", "expected 0 to")
	d.runf("%s$NEW_ADMIN --former-height %d", pinReset, lastHeight)
	d.requireSafeSigningAfterReset(fmt.Sprint("--former-height=", lastHeight))
}

func TestChainResumesAfterWrongPinOfKeyThatItNeeds(t *testing.T) {
	d := launchWithImportedKey(t, quorumPower)
	d.Run(`sed -E 's/("block_interval_ms": *)250/\1200/' genesis.json > draft.json
		haltsafe signer pin --home $ADMIN --genesis draft.json --stop-signing`)
	d.waitForStatus(`(?s)NOT SIGNING.*signer pin`)
	d.Run(pinReset + "$ADMIN")
	d.waitForPrecommit()
	d.requireNoDoubleSignature()
}

func TestResetOfMigrationSourceNeedsFormerHeight(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.Run(migrateToNext)
	d.waitForPrecommit()
	d.replaceGenesis()
	d.stop("main/a")
	d.requireFailure(pinReset+"$ADMIN", "--former-height HEIGHT")
	d.Run(pinReset + "$NEW_ADMIN")
}

func TestPinWithFormerHeightIsUndone(t *testing.T) {
	d := launchWithImportedKey(t, blockingPower)
	d.stop("outsider", "main/a")
	signatures := d.readSignatures("main")
	d.Run(`rm -r main/a/data; sed -E 's/("block_interval_ms": *)250/\1200/' genesis.json > draft.json`)
	d.start("main/a")
	d.runf("haltsafe signer pin --home $ADMIN --genesis draft.json --stop-signing --former-height %d",
		signatures[len(signatures)-1].Message.Height)
	d.Run(pinReset + "$ADMIN")
	d.start("outsider")
	d.waitForPrecommit()
	d.requireNoDoubleSignature()
}
