//go:build integration

package admin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// addStoppedValidator adds a validator with power 1 and the node "newcomer" to the genesis, and funds owner.json.
func (d *deployment) addStoppedValidator() chain.PublicKey {
	d.startCluster("outside-new", "a")
	publicKey, host := d.generateKey("outside-new"), d.allocateHost()
	d.runf(`OWNER=$(haltsafe tx keygen --key-file owner.json --unencrypted)
		rm genesis.json
		haltsafe genesis create genesis.json --chain-id %s --account $OWNER=2000000000 \
			--validator operator:%v:20:$OWNER --validator outsider:%v:79:$OWNER --validator newcomer:%v:1:$OWNER
		sed -i -E 's/("block_interval_ms": *)1000/\1250/' genesis.json
		for home in nodes/*; do cp genesis.json $home/config; done
		haltsafe node init --home nodes/newcomer --genesis genesis.json --p2p %s:26656 --rpc %[5]s:26657 \
			--seed "$(haltsafe node address --home nodes/outsider)" --seed "$(haltsafe node address --home nodes/standby)"`,
		chainID, d.publicKey, d.getStatus("outside").Keys[0].PublicKey, publicKey, host)
	d.correctGenesis("main", "outside")
	d.pinGenesis("outside-new")
	d.Run("haltsafe signer credential issue newcomer=validator --home outside-new/admin --node-home nodes/newcomer")
	d.processes["newcomer"] = &process{host: host, commandLine: "haltsafe node start --home nodes/newcomer"}
	return publicKey
}

// restoreSourceAfterStakeChange returns a halt in which the source of an earlier handover has a halt proof.
func restoreSourceAfterStakeChange(t *testing.T) (d *deployment, haltHeight int64, stopNewcomer func()) {
	d = newDeployment(t)
	d.isRecording = true
	d.startCluster("main", "a")
	d.startCluster("next", "a")
	d.configureChain(minorPower)
	newcomerKey := d.addStoppedValidator()
	d.start("outsider", "primary")
	d.waitForHeight(6)
	stopOutsider := d.haltChain()
	d.handOverToNext()

	// No running node holds the claim, so it does not commit.
	d.stop("primary", "main/a")
	stopOutsider()
	d.start("outsider", "newcomer")
	d.waitForOutput("haltsafe signer status --home outside-new/admin --json | jq -r .keys[0].state", "continuous")
	d.runf(`haltsafe tx delegate %v 700000000 --key-file owner.json --node %s
		haltsafe tx delegate %v 300000000 --key-file owner.json --node %[2]s`,
		newcomerKey.Address(), d.getURL("outsider"), d.publicKey.Address())
	d.waitForHeight(d.getStatus("outside").Keys[0].HighWaterMark.Height + 2)
	d.Run("rm -r main/a/data nodes/standby/config/signers/next.toml nodes/primary/config/signers/main.toml")
	d.stop("newcomer")
	for _, signature := range d.readSignatures("outside*") {
		haltHeight = max(haltHeight, signature.Message.Height+2)
	}
	stopNewcomer = d.Start("newcomer", fmt.Sprint(d.processes["newcomer"].commandLine, " --halt-height ", haltHeight))
	d.start("outside/a")
	d.waitForHeight(haltHeight)
	// The only other validator that has stored the claim now has 7%.
	d.stop("outside/a")

	d.start("main/a", "standby")
	d.waitForOutput("cat logs/*-main-a", fmt.Sprint("halt proof at height ", haltHeight+1))
	return d, haltHeight, stopNewcomer
}

func TestTargetDoesNotSignBesideRestoredSourceAfterStakeHasMoved(t *testing.T) {
	d, haltHeight, stopNewcomer := restoreSourceAfterStakeChange(t)
	d.start("primary")
	d.waitForOutput("haltsafe signer status --home $NEW_ADMIN", `answered\s+the\s+migration's\s+source`)

	stopNewcomer()
	d.start("newcomer", "outside/a")
	d.waitForHeight(haltHeight + 5)
	d.waitForPrecommit()
	d.requireDisjointSlots()
}

func (d *deployment) requireDisjointSlots() {
	isSignedBySource := map[chain.Position]bool{}
	for _, signature := range d.readSignatures("main") {
		isSignedBySource[signature.Message.Position] = true
	}
	for _, signature := range d.readSignatures("next") {
		require.False(d.t, isSignedBySource[signature.Message.Position], "both clusters signed %v", signature.Message)
	}
}

func TestTargetNeedsStatementAboutSourceAfterStakeHasMovedTwice(t *testing.T) {
	d, _, stopNewcomer := restoreSourceAfterStakeChange(t)
	d.stop("standby", "outsider")
	stopNewcomer()
	d.start("newcomer", "outside/a", "outsider")
	d.waitForOutput("haltsafe signer status --home outside/admin --json | jq -r .keys[0].state", "continuous")
	d.runf(`haltsafe tx delegate %v 900000000 --key-file owner.json --node %s
		haltsafe tx undelegate %v 700000000 --key-file owner.json --node %[2]s`,
		d.getStatus("outside").Keys[0].PublicKey.Address(), d.getURL("outsider"),
		d.getStatus("outside-new").Keys[0].PublicKey.Address())
	d.waitForHeight(d.getStatus("outside").Keys[0].HighWaterMark.Height + 2)

	// The outsider has a quorum again, and stored the claim before the source's request.
	d.haltChain()
	d.start("standby", "primary")
	const readTargetState = "haltsafe signer status --home $NEW_ADMIN --json; cat logs/*-next-a"
	d.waitForOutput(readTargetState, `confirm-moved --cluster|detail="halt proof`)
	require.NotContains(t, d.Run("cat logs/*-next-a"), `detail="halt proof`, "both clusters are unfenced")
	d.requireDisjointSlots()

	d.stop("main/a")
	d.runf("haltsafe signer confirm-moved --home $NEW_ADMIN $( (%s) | grep -om1 -- '--cluster [0-9A-Fa-f]*')",
		readTargetState)
	d.waitForOutput("cat logs/*-next-a", `detail="halt proof`)
}
