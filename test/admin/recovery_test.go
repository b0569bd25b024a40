//go:build integration

package admin_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// With quorumPower, of 100, the operator's key commits blocks by itself.
	quorumPower          = 90
	writeKeyFile         = "echo AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQE= > consensus.key"
	importWithoutHistory = "haltsafe key import validator --format tmkms --key-file consensus.key --no-history " +
		"--never-reset --chain-id " + chainID
)

// launchWithImportedKey returns once the cluster "main", of one replica, signs with the key in consensus.key.
func launchWithImportedKey(t *testing.T, power int) *deployment {
	d := newDeployment(t)
	d.isRecording = true
	d.startCluster("main", "a")
	d.Run(writeKeyFile)
	d.Run(importWithoutHistory + " --home $ADMIN")
	d.configureChainWithKey(d.getStatus("main").Keys[0].PublicKey, power)
	d.runRunbook("Launching with imported or reused keys", 0)
	d.start("outsider", "primary")
	d.waitForPrecommit()
	return d
}

func TestKeyWithoutHistoryDoesNotRestartChain(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"recover": "haltsafe signer recover --home $ADMIN --to $NEW_ADMIN --credentials nodes --timeout 5s || true",
		"import": importWithoutHistory + ` --home $NEW_ADMIN
			haltsafe signer pin --home $NEW_ADMIN --genesis genesis.json
			haltsafe signer credential issue primary=validator --home $NEW_ADMIN --node-home nodes/primary`,
	} {
		t.Run(name, func(t *testing.T) {
			d := launchWithImportedKey(t, quorumPower)
			d.requireFailure("haltsafe signer confirm-launch --home main/a --genesis genesis.json", "already reached height")
			d.stop("outsider", "primary", "main/a")
			d.Run("rm -r nodes/primary/data")
			d.startCluster("next", "a")
			d.Run(script)
			d.start("primary")
			d.waitForOutput("haltsafe signer status --home $NEW_ADMIN", `90.0%\s+restored`)
			require.Never(t, func() bool { return len(d.readSignatures("next")) > 0 }, 5*time.Second, 100*time.Millisecond)
		})
	}
}

// prepareGrowth starts the replicas that the returned command adds to the cluster "main".
func (d *deployment) prepareGrowth(thirdName string) (command string) {
	command = "haltsafe signer grow --home $ADMIN"
	for _, name := range []string{"b", thirdName} {
		d.processes["main/"+name] = &process{home: "main/" + name, host: d.allocateHost()}
		command += fmt.Sprintf(" --replica %s=%s:26680", name, d.processes["main/"+name].host)
	}
	command = strings.Replace(command, "--replica w=", "--witness w=", 1)
	d.Run(command + " --prepare main")
	d.start("main/b", "main/"+thirdName)
	d.waitForOutput("haltsafe signer status --home main/b", `(?s)\nb .* up .*\n[cw] .* up `)
	return command
}

func TestGrowthIsRefusedForKeyThatChainNeeds(t *testing.T) {
	d := launchWithImportedKey(t, blockingPower)
	d.requireFailure(d.prepareGrowth("c"), "the keys hold power 40 of 100")
	d.waitForPrecommit()
}

func TestFailedGrowthChangesNothing(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	command := d.prepareGrowth("c")
	parts := strings.Split(command, " --replica")
	d.requireFailure(strings.Join([]string{parts[0], parts[2], parts[1]}, " --replica"), "in the same order")
	require.Len(t, d.getStatus("main").Replicas, 1)
	d.Run(command)
	// The two new replicas must be able to claim by themselves.
	d.stop("main/a")
	d.waitForPrecommit()
}

func TestReplicaRestoredFromBeforeGrowthDoesNotSignAlone(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.Run("haltsafe signer backup --home main/a --output a.backup")
	d.Run(d.prepareGrowth("c"))
	d.waitForReplicas("main")
	d.waitForPrecommit()

	d.stop("outside/a", "main/a")
	d.Run("rm -r main/a; haltsafe signer restore a.backup --home main/a")
	// The standby's credential names only replica a.
	d.start("main/a", "standby")
	d.waitForOutput("haltsafe signer status --home main/a", `the\s+cluster\s+has\s+grown`)
	d.start("outside/a")
	d.followStatus("main", nil)
	d.requireNoDoubleSignature()
}

func TestRecoveryLeavesKeyThatHasMigrated(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.startCluster("spare", "a")
	d.Run("haltsafe key migrate --home $ADMIN --to $NEW_ADMIN --credentials nodes")
	d.stop("main/a")
	d.requireFailure("haltsafe signer recover --home $ADMIN --to spare/admin --credentials nodes", "names another cluster")
	require.Empty(t, d.readSignatures("spare"))

	d.stop("next/a")
	d.Run("haltsafe signer recover validator --home spare/admin")
	d.waitForPrecommit()
	d.requireNoDoubleSignature()
}

func TestRecoveryToClusterWithObsoleteClaimWaitsForSignature(t *testing.T) {
	d := launchWithImportedKey(t, minorPower)
	d.startCluster("next", "a")
	d.Run("haltsafe key migrate --home $ADMIN --to $NEW_ADMIN --prepare --credentials nodes")
	// The cluster main keeps running, and never sees the claim of next.
	d.stop("primary")
	d.Run("rm nodes/primary/config/signers/main.toml")
	d.start("primary")
	d.Run("haltsafe signer recover validator --home $NEW_ADMIN")
	d.stop("next/a")

	signatureCount := len(d.readSignatures("main"))
	d.Run("haltsafe signer recover --home $NEW_ADMIN --to $ADMIN --credentials nodes")
	require.Greater(t, len(d.readSignatures("main")), signatureCount)
	d.requireNoDoubleSignature()
}

func TestKeyThatWasGeneratedBeforeGrowthStartsChain(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", "a")
	d.configureChain(quorumPower)
	d.Run(d.prepareGrowth("w"))
	d.startNodes()
}
