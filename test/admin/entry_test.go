//go:build integration

package admin_test

import (
	"testing"

	"github.com/haltsafe/haltsafe/internal/app"
)

func TestValidatorEntersWithOverTwoThirdsWhileAnotherIsOffline(t *testing.T) {
	d := configureFundedChain(t, app.NewGenesisState().Params)
	d.startCluster("next", "a")
	newKey, host := d.generateKey("next"), d.allocateHost()
	d.pinGenesis("next")
	d.runf(`haltsafe node init --home nodes/new --genesis genesis.json --p2p %s:26656 --rpc %[1]s:26657 \
			--seed "$(haltsafe node address --home nodes/outsider)"
		haltsafe signer credential issue new=validator --home $NEW_ADMIN --node-home nodes/new`, host)
	d.Start("new", "haltsafe node start --home nodes/new")
	d.startNodes()
	d.waitForHeight(10)
	d.stop(operatorNodes...)

	d.runf(`haltsafe tx create-validator %v 900000000 --key-file owner.json --node %s \
		--proof "$(haltsafe key prove validator --home $NEW_ADMIN --owner $OWNER)"`, newKey, d.getURL("outsider"))
	d.publicKey = newKey
	d.waitForPrecommit()
}
