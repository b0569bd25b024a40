//go:build integration

package admin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	writeDraft = `sed -E 's/("block_interval_ms": *)250/\1200/' genesis.json > draft.json`
	pinDraft   = "haltsafe signer pin --genesis draft.json --stop-signing --home "
)

// requireClosedHeights starts the new chain, and expects "main" to close and export the heights below minHeight.
func (d *deployment) requireClosedHeights(minHeight int) {
	d.start("outsider", "primary")
	d.waitForOutput("haltsafe key export validator --home $ADMIN --format haltsafe --state-file state.json && echo done",
		"done$")
	require.Equal(d.t, fmt.Sprint(minHeight), d.Run("jq '[.. | .height? | values | tonumber] | max' state.json"))
	d.waitForStatus(fmt.Sprintf(`(?s)^0 of 1 keys signing.*not signing below height %d`, minHeight))
}

func TestExportAndStatusIncludeFormerHeight(t *testing.T) {
	d, _ := stopChainForReset(t)
	d.Run(pinReset + "$ADMIN --former-height 5000")
	d.requireClosedHeights(5002)
}

func TestRepeatedPinRaisesFormerHeight(t *testing.T) {
	d, lastHeight := stopChainForReset(t)
	d.stop("main/a")
	d.Run("rm -r main/a/data")
	d.start("main/a")
	d.Run(pinReset + "$ADMIN --former-height 20")
	d.stop("main/a")
	d.start("main/a")
	d.waitForStatus("validator")
	d.runf("%s$ADMIN --former-height %d", pinReset, lastHeight)
	d.start("outsider", "primary")
	d.waitForPrecommit()
	d.requireNoDoubleSignature()
	d.requireFailure(pinReset+"$NEW_ADMIN --former-height 20", "knows no former genesis")
}

func TestPostponedResetNeedsNewFormerHeight(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.Run(writeDraft + "; haltsafe key migrate --home $ADMIN --to $NEW_ADMIN --prepare")
	for _, pin := range []string{pinDraft + "$NEW_ADMIN --former-height 5000", pinReset + "$NEW_ADMIN"} {
		d.Run(pin)
		d.stop("next/a")
		d.start("next/a")
		d.waitForOutput("haltsafe signer status --home $NEW_ADMIN --json | jq .replicas[0].reachable", "^true")
	}
	d.requireFailure(pinDraft+"$NEW_ADMIN", "--former-height HEIGHT")
	d.Run(pinDraft + "$NEW_ADMIN --former-height 6000")
	d.stop("main/a")
	d.Run(recoverFromAdmin + "$NEW_ADMIN --prepare --former-height 6000")
}

func TestRecoveryDoesNotTrustFormerHeightOfPostponedReset(t *testing.T) {
	d, lastHeight := stopChainForReset(t)
	d.stop("main/a")
	d.requireFailure(recoverFromAdmin+"$NEW_ADMIN --prepare --former-height 10", "pinned no other genesis")
	d.Run(recoverFromAdmin + "$NEW_ADMIN --prepare")
	// A standby has this state if it pinned the reset at that height, and the former chain then continued.
	d.runf("%s$NEW_ADMIN --former-height %d", pinReset, lastHeight-20)
	for _, flag := range []string{"", " --former-height -1"} {
		d.requireFailure(recoverFromAdmin+"$NEW_ADMIN --prepare"+flag, "--former-height")
	}
	d.requireSafeSigningAfterReset(fmt.Sprint("--former-height=", lastHeight))
}

func TestRecoveryIgnoresFormerHeightOfUndonePin(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.Run(writeDraft + "; " + pinDraft + "$ADMIN --former-height 5000")
	d.Run(pinReset + "$ADMIN")
	d.waitForPrecommit()
	d.Run(migrateToNext + `
		haltsafe signer backup --home $NEW_ADMIN --output next.zip
		haltsafe key remove validator --home $ADMIN --yes --backup next.zip`)
	d.stop("next/a")
	d.Run(pinDraft + "$ADMIN")
	d.requireFailure("haltsafe signer recover --home $NEW_ADMIN --to $ADMIN --prepare", "may have signed for")
}

func TestOfflinePinDoesNotTrustEarlierHome(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.waitForHeight(40)
	d.stop("main/a")
	d.Run("mv main/a backup; cp -a backup main/a")
	d.start("main/a")
	d.waitForPrecommit()
	d.stop("main/a")
	d.Run(writeDraft + "; mv main/a latest; mv backup main/a; ln -s main current")
	const otherEnvironment = "XDG_STATE_HOME=$PWD/other-state "
	d.requireFailure(otherEnvironment+pinDraft+"$ADMIN", "connection refused")
	d.requireFailure(pinDraft+"current/admin", "connection refused")
	d.requireFailure("rm main/a/marker.json; "+otherEnvironment+pinDraft+"$ADMIN", "--former-height HEIGHT")
	d.Run("rm -r main/a; mv latest main/a; " + otherEnvironment + pinDraft + "current/admin")
}

func TestRecoveryAppliesFormerHeightToUnusedKeyOnlyIfNamed(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.runf("haltsafe key generate unused --home $ADMIN --chain-id %s", chainID)
	d.replaceGenesis()
	d.Run(pinReset + "$ADMIN")
	d.stop("main/a")
	const prepare = recoverFromAdmin + "$NEW_ADMIN --prepare --former-height "
	d.requireFailure(prepare+"5000", `key "unused" has no recorded signature`)
	d.Run(prepare + "0")
	d.Run(prepare + "5000 unused")
}

func TestPinAppliesFormerHeightToUnusedKeyOnlyIfStated(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.waitForHeight(5)
	d.waitForPrecommit()
	d.runf("haltsafe key generate unused --home $ADMIN --chain-id %s; cp -a $ADMIN earlier-admin", chainID)
	d.replaceGenesis()
	requireHeights := func(home, expected string) {
		t.Helper()
		require.Equal(t, expected, d.Run(`jq -c '. as $all | [.marks | to_entries[] |
			[$all.keys[.key].name, .value.unused_heights[]]] | sort' `+home+"/config/registry.json"))
	}
	const onlyValidator = `[["unused",0],["validator",5002]]`
	pinWithUnusedKey := func(home string) {
		pin := pinReset + home + " --former-height 5000"
		d.requireFailure(pin, "repeat with --unused-keys")
		d.requireFailure(pin+" --unused-keys absent", `names "absent"`)
		d.Run(pin + " --unused-keys unused")
		d.requireFailure(pin, "repeat with --unused-keys")
		requireHeights(home, onlyValidator)
	}
	d.requireFailure(pinReset+"$ADMIN --former-height 5000", "would irreversibly silence")
	d.requireFailure(pinReset+"$ADMIN --unused-keys unused", "needs --former-height")
	d.requireFailure(pinReset+"$ADMIN --former-height 5000 --unused-keys validator", `names "validator"`)
	pinWithUnusedKey("$ADMIN")

	d.stop("main/a")
	const prepare = "haltsafe signer recover --home earlier-admin --credentials nodes --to $NEW_ADMIN --prepare"
	d.Run(prepare)
	pinWithUnusedKey("$NEW_ADMIN")
	d.requireFailure(prepare+" --former-height 5000", `key "unused" has no recorded signature`)
	d.Run(prepare + " --former-height 5000 validator")
	d.Run(prepare + " --former-height 0")
	requireHeights("$NEW_ADMIN", onlyValidator)
	d.Run(pinReset + "$NEW_ADMIN --former-height 5000 --unused-keys ''")
	requireHeights("$NEW_ADMIN", `[["unused",5002],["validator",5002]]`)
}

func TestRecoveryAppliesFormerHeightToOneChain(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.Run(`haltsafe key generate second --home $ADMIN --chain-id second-1
		jq '.chain_id = "second-1"' genesis.json > second.json
		haltsafe signer pin --home $ADMIN --genesis second.json`)
	d.replaceGenesis()
	d.stop("main/a")
	d.Run(pinReset + `$ADMIN --former-height 0
		jq '.chain_id = "second-1"' genesis.json > draft.json`)
	d.Run(pinDraft + "$ADMIN --former-height 0")
	const prepare = recoverFromAdmin + "$NEW_ADMIN --prepare --former-height "
	d.requireFailure(prepare+"5000 validator second", "one chain at a time")
	d.Run(prepare + "5000 validator")
	d.Run(prepare + "0")
}

// recoverFromCopy leaves no trace of the recovery in $ADMIN.
const recoverFromCopy = "cp -a $ADMIN copy; haltsafe signer recover --home copy --credentials nodes --to $NEW_ADMIN"

func TestResetOnLostClusterNeedsFormerHeight(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.waitForPrecommit()
	d.stop("main/a")
	d.Run(recoverFromAdmin + "$NEW_ADMIN")
	d.replaceGenesis()
	d.stop("next/a")
	d.start("main/a")
	d.waitForOutput("haltsafe signer status --home $ADMIN --json | jq .replicas[0].reachable", "^true")
	d.requireFailure(pinReset+"$ADMIN", "--former-height HEIGHT")
}

func TestRecoveryMakesRepeatedPinNoUndo(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.Run(`sed -E 's/("block_interval_ms": *)250/\1200/' genesis.json > reset.json`)
	const pin = "haltsafe signer pin --stop-signing --home $ADMIN --genesis "
	d.stop("primary")
	d.Run(pin + "reset.json")
	d.Run(pin + "genesis.json")
	d.start("primary")
	d.waitForPrecommit()
	d.stop("main/a")
	d.Run(recoverFromAdmin + "$NEW_ADMIN --former-height 0")
	d.stop("outsider", "primary", "next/a")
	d.start("main/a")
	d.waitForOutput("haltsafe signer status --home $ADMIN --json | jq .replicas[0].reachable", "^true")
	d.requireFailure(pin+"reset.json", "--former-height HEIGHT")
}

func TestResetAfterRecoveryToFormerClusterNeedsFormerHeight(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.waitForPrecommit()
	d.stop("main/a")
	d.Run(recoverFromCopy)
	d.waitForPrecommit()
	d.replaceGenesis()
	d.stop("next/a")
	d.start("main/a")
	d.waitForOutput("haltsafe signer status --home $ADMIN --json | jq .replicas[0].reachable", "^true")
	d.Run("haltsafe signer recover --home $NEW_ADMIN --to $ADMIN --prepare")
	d.requireFailure(pinReset+"$ADMIN", "--former-height HEIGHT")
	d.stop("main/a")
	d.requireFailure(pinReset+"$ADMIN", "--former-height HEIGHT")
	d.runf("%s$ADMIN --former-height %d", pinReset, d.getLastSignedHeight("outside"))
}

func TestRecoveryWithinClusterRefusesFormerHeight(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", "a")
	d.generateKey("main")
	d.requireFailure("haltsafe signer recover --home $ADMIN --former-height 50 --timeout 30s", "needs --to")
}
