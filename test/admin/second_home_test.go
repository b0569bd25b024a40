//go:build integration

package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Before each command of the first admin home, a second one changes the cluster.
func TestCommandsSeeChangesOfAnotherAdministrator(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", replicaNames...)
	const createHome = "haltsafe signer credential admin alice --home $ADMIN --output alice"
	d.Run(createHome + "; mkdir alice/.haltsafe-incomplete; " + createHome)
	const generate = "haltsafe key generate --chain-id " + chainID + " --home alice "
	const issue = "haltsafe signer credential issue --node-home 'staging/{name}' "
	const listNodeKeys = "haltsafe signer credential list --home alice | grep -w node"

	d.Run(generate + "one")
	require.Contains(t, d.Run("haltsafe key list --home $ADMIN"), "one")
	d.Run(issue + "all --all-keys --home $ADMIN")
	d.Run(generate + "two; " + issue + "primary=two --home alice")
	d.Run(issue + "primary=one --add --home $ADMIN")
	require.Regexp(t, `(?s) all +valid +one\n.*primary +valid +one,two`, d.Run(listNodeKeys))
	require.Contains(t, d.Run("rm -r staging; "+issue+"primary=one --home alice 2>&1"), "previous credential: two.")

	d.Run(generate + "three")
	const backUp = "haltsafe signer backup --home $ADMIN --output admin.backup 2>&1"
	require.Regexp(t, "^Wrote admin.backup with 3 keys", d.Run(backUp))

	d.Run("haltsafe key remove three --yes --home alice --backup admin.backup; " + generate + "three")
	require.Equal(t, "1", d.Run("haltsafe signer status --home $ADMIN --key three --json | jq '.keys | length'"))

	d.stop("main/a", "main/b")
	require.Contains(t, d.Run("rm admin.backup; "+backUp), "WARNING: main/admin was not synchronized")
}
