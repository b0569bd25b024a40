//go:build integration

package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A backup has no log, whose version otherwise keeps release 0.4.0 out of an upgraded home.
func TestFourthReleaseRefusesLaterBackup(t *testing.T) {
	user := newShell(t, ".")
	initializeCluster(user, "main", "127.0.0.1")
	user.Run(`for home in a w admin; do
		haltsafe signer backup --home main/$home --output $home.backup
		haltsafe signer restore $home.backup --home restored/$home
	done
	haltsafe signer restore a.backup --home restored/merged --registry main/admin/config/registry.json
	cp -a restored expected`)

	installRelease(t, user, fourthRelease)
	for _, command := range []string{
		"start --home restored/a", "start --home restored/w", "start --home restored/merged", "status --home restored/admin",
	} {
		_, err := user.Try("timeout 30 haltsafe signer " + command)
		require.ErrorContains(t, err, "registry has format version 4", command)
	}
	_, err := user.Try("haltsafe signer restore a.backup --home restored/second")
	require.ErrorContains(t, err, "haltsafe-signer-backup/3")
	user.Run("diff -r expected restored")
}
