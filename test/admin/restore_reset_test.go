//go:build integration

package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreAcrossPostponedResetNeedsCurrentRegistry(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.stop("main/a")
	d.Run("cp $ADMIN/config/registry.json earlier.json; " + writeDraft + "; " + pinDraft + "$ADMIN")
	d.Run("for name in a admin; do haltsafe signer backup --home main/$name --output $name.backup; done")
	d.Run(pinReset + "$ADMIN")
	d.start("main/a")
	d.waitForPrecommit()
	d.waitForHeight(d.getLastSignedHeight("main") + 25)
	d.replaceGenesis()
	d.resetOutsider()
	// The restored replica must start without the file of this key.
	d.runf("haltsafe key generate later --home $ADMIN --chain-id %s", chainID)
	d.stop("main/a")
	formerHeight := d.getLastSignedHeight("main")
	d.runf("%s$ADMIN --former-height %d --unused-keys ''", pinReset, formerHeight)

	const restore = "haltsafe signer restore a.backup --home main/a"
	d.Run("rm -r main/a; haltsafe signer restore admin.backup --home restored-admin")
	d.requireFailure(restore, "--registry FILE")
	d.requireFailure("haltsafe signer start --home main/a --restore a.backup", "--registry FILE")
	d.requireFailure(restore+" --registry earlier.json", "older than the backup")
	d.requireFailure(restore+" --registry outside/admin/config/registry.json", "has cluster ID")
	require.NoDirExists(t, d.Join("main/a"))
	d.Run(restore + " --registry $ADMIN/config/registry.json")
	d.start("main/a", "outsider", "primary")
	d.waitForHeight(formerHeight)
	d.waitForPrecommit()
	d.requireNoDoubleSignature()
}
