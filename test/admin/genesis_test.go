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
	d.pinGenesis("outside")
	d.start("outsider", "primary", "standby")
	screen := d.waitForStatus(`(?s)NOT SIGNING.*signer pin`)
	require.Regexp(t, "^0 of 1 keys signing", screen)
	d.runRunbook("A corrected genesis file, a reset or a relaunch", 0)
	d.waitForPrecommit()
}

func TestRunbookRelaunchesUnderNewChainIDAndRefusesReset(t *testing.T) {
	d := startDeployment(t, blockingPower)
	d.replaceGenesis()
	const heading = "A corrected genesis file, a reset or a relaunch"
	d.requireFailure(shell.ReadCodeBlocks(t, "runbooks.md", heading)[0], "can never sign those heights again")

	d.Export("KEY", "validator")
	d.Export("NEW_CHAIN_ID", "admin-2")
	d.runRunbook(heading, 1)
	d.Run("rm -r nodes; sed -i s/admin-1/admin-2/ genesis.json")
	d.Run("haltsafe key reuse validator-next=validator --home outside/admin --chain-id admin-2")
	d.pinGenesis("main", "outside")
	d.runRunbook("Launching with imported or reused keys", 0)
	d.Run("haltsafe signer confirm-launch --home outside/admin --genesis genesis.json")
	d.configureNodes()
	d.Run(`haltsafe signer credential issue primary standby --key validator-next --home $ADMIN --node-home 'nodes/{name}'
		haltsafe signer credential issue outsider=validator-next --home outside/admin --node-home nodes/outsider`)
	d.start("outsider", "primary", "standby")
	// The private key stays for as long as one chain needs it.
	d.runRunbook(heading, 2)
	d.followStatus("main", nil)
	d.stop("main/a")
	d.start("main/a")
	d.waitForReplicas("main")
}

func TestWrongPinIsCorrectedAsTheErrorAdvises(t *testing.T) {
	d := startDeployment(t, minorPower)
	d.Run(`sed -E 's/("block_interval_ms": *)250/\1200/' genesis.json > draft.json`)
	const pin = "haltsafe signer pin --home $ADMIN --genesis "
	d.Run(pin + "draft.json --stop-signing")
	d.waitForStatus(`(?s)NOT SIGNING.*signer pin`)
	d.requireFailure(pin+"genesis.json", "if the earlier pin was wrong, repeat with --stop-signing")
	d.Run(pin + "genesis.json --stop-signing")
	d.waitForPrecommit()
}

// pinWhileStopped bypasses the command's own check, and waits until the replicas have refused the pin.
func (d *deployment) pinWhileStopped(genesisFile string) {
	d.stop("main/a", "main/b", "main/w")
	d.Run("haltsafe signer pin --home $ADMIN --genesis " + genesisFile)
	d.start("main/a", "main/b", "main/w")
	d.waitForStatus(`(?s)NOT SIGNING.*fenced on a, b, w.*is\s+refused.*signer pin`)
}

func TestReplicasRefuseWrongPinUntilItIsCorrected(t *testing.T) {
	d := startDeployment(t, blockingPower)
	d.Run(`sed -E 's/("block_interval_ms": *)250/\1200/' genesis.json > draft.json`)
	d.pinWhileStopped("draft.json")
	d.requireFailure("haltsafe signer pin --home $ADMIN --genesis draft.json", "stops the keys on their current chain")
	d.pinGenesis("main")
	d.waitForPrecommit()
}

func TestStopSigningConfirmsRefusedPinAfterReset(t *testing.T) {
	d := startDeployment(t, blockingPower)
	d.stop("outsider", "primary", "standby")
	d.Run("rm -r nodes genesis.json; haltsafe key generate successor-key --home $ADMIN --chain-id " + chainID)
	d.runf("haltsafe genesis create genesis.json --chain-id %s --validator operator:%v:100",
		chainID, d.getStatus("main").Keys[1].PublicKey)
	d.pinWhileStopped("genesis.json")

	d.runf(`haltsafe signer pin --home $ADMIN --genesis genesis.json --stop-signing
		haltsafe node init --home nodes/outsider --genesis genesis.json --p2p %s:26656 --rpc %[1]s:26657
		haltsafe signer credential issue next=successor-key --home $ADMIN --node-home nodes/outsider`,
		d.processes["outsider"].host)
	d.start("outsider")
	shell.WaitUntil(t, "the new chain has height 2", func() bool {
		_, err := d.rpc.Commit(t.Context(), new(int64(2)))
		return err == nil
	})
}

func TestTrustRootSurvivesRestoreAndFollowsHeaderPin(t *testing.T) {
	d := startDeployment(t, minorPower)
	commit, err := d.rpc.Commit(t.Context(), new(int64(2)))
	require.NoError(t, err)
	pin := "haltsafe signer pin --home $ADMIN --genesis genesis.json --height 2 " +
		"--node " + d.rpc.Remote() + " --header-hash "
	d.requireFailure(pin+strings.Repeat("0", 64), "has hash "+commit.Hash().String())
	require.Contains(t, d.Run(pin+commit.Hash().String()), "from height 3")
	d.waitForPrecommit()

	d.stop("main/a", "main/b", "main/w")
	d.replaceGenesis()
	d.Run("rm -r main/*/data")
	d.start("main/a", "main/b", "main/w", "primary")
	d.waitForStatus("genesis hash")
}
