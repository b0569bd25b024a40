//go:build integration

package upgrade

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/test/shell"
)

// Release 0.2.0 left the marks of a reset only in the logs, so a key that is recovered from its backup has none.
func TestRecoveryAfterResetOfSecondReleaseNeedsMarks(t *testing.T) {
	n := newNetwork(t, secondRelease)
	n.startValidators()
	waitForHeight(t, n.getClient(0), 10)
	n.killProcesses()
	n.Run(`sed -i -E 's/("block_interval_ms": *)100/\1200/' genesis.json`)
	n.pinGenesis("signer1", "genesis.json --stop-signing")
	n.Run("haltsafe signer backup --home signer1/admin --output admin.zip")

	installUpgrade(t, n.Shell)
	n.Run("haltsafe signer restore admin.zip --home restored")
	n.Run("haltsafe signer init --dir next --name next --replica a=" + n.GetHost(5) + ":26680")
	n.startReplica("next/a")
	const recoverKeys = "haltsafe signer recover --to next/admin --prepare --home "
	_, err := n.Try(recoverKeys + "restored")
	require.ErrorContains(t, err, "can lack the marks")

	n.startReplica("signer1/a")
	shell.WaitUntil(t, "the running replica confirms the pin", func() bool {
		_, err := n.Try("haltsafe signer pin --home signer1/admin --genesis genesis.json --latest-homes")
		return err == nil
	})
	n.kill["signer1/a"]()
	n.Run(recoverKeys + "signer1/admin")
	markHeight, err := strconv.Atoi(n.Run("jq '.marks[].mark.height | tonumber' next/a/config/registry.json"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, markHeight, 2)
}

// Release 0.4.0 would sign under an unconfirmed pin, and 0.3.0 would also drop the record of a recovery.
func TestEarlierReleasesRefuseUpgradedHome(t *testing.T) {
	user := newShell(t, fourthRelease)
	user.Run("haltsafe signer init --dir main --replica a=" + user.GetHost(0) + ":26680")
	installUpgrade(t, user)
	kill := user.Start("upgraded", "haltsafe signer start --home main/a")
	user.Run("haltsafe signer status --home main/admin --wait 2m")
	// The reply to a command follows the replica's first write to its log.
	user.Run("haltsafe key generate key --home main/admin --chain-id stock-1 --stock")
	kill()

	const hashLog = "cat main/a/data/log.? | sha256sum"
	expectedHash := user.Run(hashLog)
	for _, release := range []string{fourthRelease, thirdRelease} {
		installRelease(t, user, release)
		_, err := user.Try("timeout 60 haltsafe signer start --home main/a")
		require.ErrorContains(t, err, "format version 4, expected 1 to 3")
		require.Equal(t, expectedHash, user.Run(hashLog))
	}
}

// The command line of 0.4.0 would discard the block of the trust root, and lower the claim floors.
func TestPreviousCommandLineOnlyReadsUpgradedMajority(t *testing.T) {
	n := newStockNetwork(t, fourthRelease)
	initializeCluster(n.Shell, "main", n.GetHost(0))
	n.startCluster("main")
	n.generateKey()
	n.killReplicas("main", "b", "w")
	installUpgrade(t, n.Shell)
	n.startReplicas("main", "b", "w")
	installRelease(t, n.Shell, fourthRelease)
	n.waitForReplicas("main", 3)
	_, err := n.Try("haltsafe signer resume --home main/admin --chain-id stock-1 --trust-rpc")
	require.ErrorContains(t, err, "may only read from a replica of 0.5.0")
}
