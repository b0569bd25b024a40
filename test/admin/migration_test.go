//go:build integration

package admin_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/test/shell"
)

const migrateToNext = "haltsafe key migrate --home $ADMIN --to $NEW_ADMIN --credentials nodes"

func (d *deployment) waitForHeight(height int64) {
	shell.WaitUntil(d.t, fmt.Sprint("the chain has height ", height), func() bool {
		_, err := d.rpc.Commit(d.t.Context(), &height)
		return err == nil
	})
}

// haltChain restarts the outsider with a halt height, and returns once it has reached that.
func (d *deployment) haltChain() (stopOutsider func()) {
	d.stop("outsider")
	var haltHeight int64
	for _, signature := range d.readSignatures("outside*") {
		haltHeight = max(haltHeight, signature.Message.Height+2)
	}
	stopOutsider = d.Start("outsider", fmt.Sprint(d.processes["outsider"].commandLine, " --halt-height ", haltHeight))
	d.waitForHeight(haltHeight)
	return stopOutsider
}

func (d *deployment) handOverToNext() {
	d.waitForStatus("the chain is halted")
	shell.WaitUntil(d.t, "the target signs", func() bool {
		_, err := d.Try(migrateToNext + " --timeout 10s")
		require.Error(d.t, err)
		return strings.Contains(err.Error(), migration.WaitingAfterHandover)
	})
}

const migrateOutsider = "haltsafe key migrate --home outside/admin --to outside-next/admin --credentials nodes"

func TestRestoredSourceStaysFencedAfterAttesterHasMigrated(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("outside-next", "a")
	d.requireFencedSourceAfter("outside", func() { d.Run(migrateOutsider) })
}

func TestRestoredSourceStaysFencedAfterAttesterHasReplacedReplicas(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("outside-next", "a", "b", "w")
	d.Run(migrateOutsider)
	d.requireFencedSourceAfter("outside-next", func() {
		for _, name := range []string{"outside-next/a", "outside-next/b", "outside-next/w"} {
			d.waitForAllMembers("outside-next")
			d.replaceReplica(name, false)
			d.start(name)
		}
		d.waitForAllMembers("outside-next")
	})
}

func (d *deployment) waitForAllMembers(cluster string) {
	d.waitForReplicas(cluster)
	shell.WaitUntil(d.t, "no replica is fenced", func() bool {
		key := d.getStatus(cluster).Keys[0]
		return key.CanSign && len(key.Fences) == 0
	})
}

// requireFencedSourceAfter leaves a handover's claim pending, calls changeAttester on the live chain, and then restores
// the handover's source in a halt.
func (d *deployment) requireFencedSourceAfter(attesterCluster string, changeAttester func()) {
	d.startCluster("next", "a")
	stopOutsider := d.haltChain()
	d.handOverToNext()
	// No running node holds the claim, so it does not commit.
	d.stop("primary", "main/a")
	stopOutsider()
	d.start("outsider")
	d.waitForHeight(d.getStatus(attesterCluster).Keys[0].HighWaterMark.Height + 2)
	changeAttester()
	d.haltChain()

	d.Run("rm -r main/a/data nodes/primary/config/signers/next.toml")
	d.start("main/a", "primary")
	d.waitForStatus(`validators\s+have\s+stored\s+the\s+claim`)
}

func TestHaltedMigrationIsNotFinalAndSurvivesLossOfTarget(t *testing.T) {
	d := launchWithImportedKey(t, blockingPower)
	d.startCluster("next", "a")
	d.startCluster("spare", "a")
	stopOutsider := d.haltChain()
	d.handOverToNext()

	d.stop("next/a")
	stopOutsider()
	d.start("outsider")
	d.Start("recover", "haltsafe signer recover --home $NEW_ADMIN --to spare/admin --credentials nodes")
	d.waitForOutput("haltsafe signer status --home spare/admin", `no\s+replica\s+of\s+cluster\s+next`)
	d.Run("haltsafe signer confirm-moved --home spare/admin")
	d.waitForPrecommit()
	d.requireNoDoubleSignature()
}

func TestMigrationAndPinRefuseToStopKey(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.Run(`sed -E 's/("block_interval_ms": *)250/\1200/' genesis.json > draft.json
		haltsafe signer pin --home $NEW_ADMIN --genesis draft.json`)
	d.requireFailure(migrateToNext, "the target has pinned genesis hash")

	d.Run(`for name in genesis draft; do sed s/admin-1/admin-2/ $name.json > other-$name.json; done
		haltsafe signer pin --home $ADMIN --genesis other-draft.json`)
	d.requireFailure("haltsafe signer pin --home $ADMIN --genesis other-genesis.json --never-launched",
		"restarts every replica")
}

func TestRecoveryDoesNotWaitForUnstakedKey(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.Run("haltsafe key generate spare --home $ADMIN --chain-id " + chainID)
	d.Run("cp -a $ADMIN locked-out; haltsafe signer credential rotate admin --home $ADMIN")
	d.requireFailure("haltsafe signer recover --home locked-out --to $NEW_ADMIN --prepare", "refuses this home")
	d.stop("main/a")
	d.Run("haltsafe signer recover --home $ADMIN --to $NEW_ADMIN --credentials nodes --timeout 2m")
}
