//go:build integration

package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJournalShowsOutcomeOfCommands(t *testing.T) {
	d := startClusterWithKey(t)
	d.Run("haltsafe signer set-operator jisoo --home main/admin")
	d.requireFailure("haltsafe key remove user:secret@absent --yes --home main/admin", "user:secret@absent")
	output := d.waitForOutput("haltsafe signer journal --home main/admin --kind command",
		`(?s)succeeded: signer set-operator jisoo.*failed: key remove absent --yes --home main/admin: .*absent`)
	require.NotRegexp(t, `ran:|succeeded: key remove|secret`, output)
}
