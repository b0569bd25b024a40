//go:build integration

package admin_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/test/shell"
)

// replaceGenesis gives every node an empty home for another genesis file with the same chain ID.
func (d *deployment) replaceGenesis() {
	d.stop("outsider", "primary", "standby")
	d.Run(`rm -r nodes; sed -i -E 's/("block_interval_ms": *)250/\1200/' genesis.json`)
	d.configureNodes()
}

func TestRunbookLaunchesCorrectedGenesis(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", replicaNames...)
	d.configureChain(blockingPower)
	d.start("primary")
	d.waitForStatus(`validator .* 1 +\S.*\n`)
	d.waitForStatus(`1/0/prevote|chain is halted|halt proof`)
	d.replaceGenesis()
	d.Run("haltsafe signer pin --home outside/admin --genesis genesis.json --never-launched")
	d.start("outsider", "primary", "standby")
	screen := d.waitForStatus(`(?s)NOT SIGNING.*signer pin`)
	require.Regexp(t, "^0 of 1 keys signing", screen)
	d.runRunbook("A corrected genesis file", 0)
	d.waitForPrecommit()
}

func TestRunbookRelaunchesUnderNewChainIDAndRefusesReset(t *testing.T) {
	d := startDeployment(t, blockingPower)
	d.replaceGenesis()
	d.requireFailure(shell.ReadCodeBlocks(t, "runbooks.md", "A corrected genesis file")[0], "under a new chain ID")

	d.Export("KEY", "validator")
	d.Export("NEW_CHAIN_ID", "admin-2")
	d.Run("rm -r nodes; sed -i s/admin-1/admin-2/ genesis.json")
	const heading = "A relaunch"
	for step := range 3 {
		d.runRunbook(heading, step)
	}
	d.Run("haltsafe key reuse validator-next=validator --home outside/admin --chain-id admin-2")
	d.pinGenesis("outside")
	d.Run("haltsafe signer confirm-launch --home outside/admin --genesis genesis.json")
	d.configureNodes()
	d.runRunbook(heading, 3)
	d.Run("haltsafe signer credential issue outsider=validator-next --home outside/admin --node-home nodes/outsider")
	d.start("outsider", "primary", "standby")
	// The private key stays for as long as one chain needs it.
	d.runRunbook(heading, 4)
	d.followStatus("main", nil)
	d.stop("main/a")
	d.start("main/a")
	d.waitForReplicas("main")
}

func TestReplicasRefuseWrongPinUntilItIsCorrected(t *testing.T) {
	d := launchReleasedChain(t, blockingPower, replicaNames...)
	d.stop("main/a", "main/b", "main/w")
	// Release 0.3.0 left the check to stopped replicas.
	d.Run(writeDraft + "; $RELEASED signer pin --home $ADMIN --genesis draft.json")
	d.installUpgrade()
	d.start("main/a", "main/b", "main/w")
	d.waitForStatus(`(?s)NOT SIGNING.*fenced on a, b, w.*is\s+refused.*signer pin`)
	d.requireFailure("haltsafe signer pin --home $ADMIN --genesis draft.json --stop-signing", "has been used for")
	d.confirmPin("main")
	d.waitForPrecommit()
}

func TestTrustRootSurvivesRestoreAndFollowsHeaderPin(t *testing.T) {
	d := startDeployment(t, minorPower)
	commit, err := d.rpc.Commit(t.Context(), new(int64(2)))
	require.NoError(t, err)
	pin := "haltsafe signer pin --home $ADMIN --genesis genesis.json --height 2 " +
		"--node " + d.rpc.Remote() + " --header-hash "
	d.requireFailure(pin+strings.Repeat("0", 64), "has hash "+commit.Hash().String())
	require.Contains(t, d.Run(pin+commit.Hash().String()), "from height 3")
	require.Contains(t, d.Run("haltsafe signer pin --home $ADMIN --genesis genesis.json"), "keep that later trust root")
	d.waitForPrecommit()

	d.stop("main/a", "main/b", "main/w")
	d.replaceGenesis()
	d.Run("rm -r main/*/data")
	d.start("main/a", "main/b", "main/w", "primary")
	d.waitForStatus("genesis hash")
}
