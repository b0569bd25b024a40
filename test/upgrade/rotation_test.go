//go:build integration

package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotationLocksOutReleasedBackup(t *testing.T) {
	n := newNetwork(t, firstRelease)
	n.startValidators()
	n.startNode(archiveIndex)
	n.createHistory()
	n.Run(`key=$(haltsafe key list --home signer0/admin | awk 'NR == 2 {print $1}')
		haltsafe signer credential issue absent=$key --node-home absent --home signer0/admin
		haltsafe signer backup --home signer0/admin --output released.zip`)
	n.killProcesses()
	installUpgrade(t, n.Shell)
	n.pinGenesis("signer*", "genesis.json")
	n.startValidators()
	n.waitUntilAllKeysSign()

	const rotate = "haltsafe signer credential rotate admin --home "
	_, err := n.Try(rotate + "signer0/admin")
	require.ErrorContains(t, err, `node "absent"`)
	n.Run("haltsafe signer credential revoke absent --home signer0/admin; " + rotate + "signer0/admin")
	require.NoFileExists(t, n.Join("signer0/admin/config/authority.pem"))

	_, err = n.Try("haltsafe signer restore released.zip --home released; " + rotate + "released")
	require.ErrorContains(t, err, "is revoked")
	n.killProcesses()
	n.startValidators()
	n.waitUntilAllKeysSign()
	n.Run("haltsafe signer status --home signer0/admin --wait 120s")
}
