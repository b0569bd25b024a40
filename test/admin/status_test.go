//go:build integration

package admin_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/test/shell"
)

func TestStatusWithRevokedCertificateClaimsNothing(t *testing.T) {
	d := startDeployment(t, minorPower)
	d.Run("cp -a $ADMIN old-admin; haltsafe signer credential rotate admin --home $ADMIN")
	screen, err := d.Try("haltsafe signer status --home old-admin")
	require.Error(t, err)
	require.NotRegexp(t, "NOT SIGNING|recover|replace", screen)
	require.Regexp(t, "(?s)UNKNOWN.*is revoked", screen)
}

func TestStatusBlamesDeadKeyHoldersAndNotTheNodes(t *testing.T) {
	d := startDeployment(t, minorPower)
	d.stop("main/a", "main/b", "main/w", "primary", "standby")
	d.start("main/w")
	screen := d.waitForStatus(`witness.* up `)
	require.NotContains(t, screen, "no node is connected")
	require.Regexp(t, "^0 of 1 keys signing(?s).*1 of 3 replicas run", screen)
}

func TestStatusReportsDeadNodes(t *testing.T) {
	d := startDeployment(t, minorPower)
	d.stop(operatorNodes...)
	screen := d.waitForStatus("no node is connected")
	require.NotContains(t, screen, "ready")
	require.Regexp(t, "^0 of 1 keys signing", screen)
	d.start("primary")
	d.waitForStatus("^1 of 1 keys signing(?s).*ready.*node standby: not connected")
}

func TestRunbookExplainsMissedBlockToObserverAfterRestart(t *testing.T) {
	d := startDeployment(t, minorPower)
	require.Contains(t, d.runRunbook("Read-only access", 0), "1 of 1 keys")
	require.NoDirExists(t, d.Join("on-call", "keys"))
	d.requireFailure("haltsafe key remove validator --yes --home on-call", "read-only")

	d.Run("haltsafe signer set-operator jisoo --home $ADMIN")
	d.stop("main/b", "main/w")
	const listMissed = "haltsafe signer journal --home on-call --kind missed --json"
	var report admin.JournalReport
	require.NoError(t, json.Unmarshal([]byte(d.waitForOutput(listMissed+" --since 1s", "missed")), &report))
	missed := report.Entries[0]
	d.stop("main/a")
	d.start("main/a", "main/b", "main/w")
	d.waitForPrecommit()

	d.Export("KEY", "validator")
	d.Export("HEIGHT", fmt.Sprint(missed.FirstHeight))
	d.Export("ADMIN", "on-call")
	d.Export("HALTSAFE_PASSPHRASE_FILE", "")
	output := d.runRunbook("Why did a key miss a block", 0)
	require.Contains(t, output, missed.Detail)
	require.Regexp(t, `(?s)a,b,w .*succeeded: signer set-operator jisoo.*replica started`, output)
	require.Regexp(
		t,
		`validator +signed +\d+ +\d+/0/precommit [0-9A-F]{12}`,
		d.Run("haltsafe signer journal --home on-call"),
	)

	d.Run("haltsafe signer credential revoke on-call --home main/admin")
	d.requireFailure("haltsafe signer journal --home on-call", "is revoked")
}

func TestStatusListsEveryBlockMissedInOutage(t *testing.T) {
	d := startDeployment(t, minorPower)
	getHeight := func() int64 {
		status, err := d.rpc.Status(t.Context())
		require.NoError(t, err)
		return status.SyncInfo.LatestBlockHeight
	}
	for _, victims := range [][]string{{"main/a", "main/b", "main/w"}, operatorNodes} {
		d.stop(victims...)
		first := getHeight() + 3
		last := first + 10
		shell.WaitUntil(t, "the chain has advanced", func() bool { return getHeight() > last })
		d.start(victims...)
		shell.WaitUntil(t, "the status lists all missed blocks", func() bool {
			var count int64
			for _, run := range d.getStatus("main").Keys[0].Missed {
				count += max(0, min(run.LastHeight, last)-max(run.FirstHeight, first)+1)
			}
			return count == last-first+1
		})
		d.waitForPrecommit()
	}
}
