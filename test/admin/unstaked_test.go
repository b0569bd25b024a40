//go:build integration

package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyThatAwaitsItsStakeIsNotCritical(t *testing.T) {
	d := startDeployment(t, minorPower)
	d.stop("standby")
	d.Run(`haltsafe key generate unstaked --chain-id admin-1 --home $ADMIN
		haltsafe signer credential revoke standby --home $ADMIN
		haltsafe signer credential issue standby=unstaked --node-home nodes/standby --home $ADMIN`)
	d.start("standby")
	d.waitForOutput("haltsafe signer status --json --home $ADMIN | jq -c '[.keys[].node_count]'", `\[1,1\]`)
	d.waitForPrecommit()
	screen := d.waitForStatus("key unstaked: not a validator yet")
	require.NotContains(t, screen, "CRITICAL")
	waitForAlerts(t, d.startPrometheus())

	// A recovery's target has no log of the key either.
	for _, name := range []string{"main/a", "main/b", "main/w"} {
		d.stop(name)
	}
	d.Run("rm -r main/[abw]/data")
	for _, name := range []string{"main/a", "main/b", "main/w"} {
		d.start(name)
	}
	d.waitForPrecommit()
	require.NotContains(t, d.waitForStatus("key unstaked: not a validator yet"), "key unstaked: not signing")
}
