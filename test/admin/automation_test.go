//go:build integration

package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/test/shell"
)

const setUpScript = `haltsafe signer init --dir main --name main --replica a=$HOST:26680
KEY=$(haltsafe key generate validator --home $ADMIN --chain-id demo-1 --json | jq -r '.keys[0].pub_key')
haltsafe genesis create genesis.json --chain-id demo-1 --validator "alice:$KEY:100"
haltsafe signer pin --home $ADMIN --genesis genesis.json
haltsafe node init --home node --genesis genesis.json
haltsafe signer credential issue node=validator --home $ADMIN --node-home node --if-needed
haltsafe signer credential observer on-call --home $ADMIN --output on-call
haltsafe signer credential admin alice --home $ADMIN --output alice`

func TestRepeatedSetUpChangesNothing(t *testing.T) {
	d := newDeployment(t)
	d.Export("HOST", d.allocateHost())
	d.Run(setUpScript)
	d.Start("replica", "haltsafe signer start --home main/a")
	d.Start("node", "haltsafe node start --home node --p2p $HOST:26656 --rpc $HOST:26657")
	d.waitForOutput("haltsafe node status --node $HOST:26657", " is live ")
	const listState = `cat genesis.json node/config/{*.*,signers/*} {on-call,alice}/config/credential.pem
		jq 'del(.trust_roots)' $ADMIN/config/registry.json`
	expected := d.Run(listState)
	d.Run(setUpScript)
	require.Equal(t, expected, d.Run(listState))

	for script, expected := range map[string]string{
		"signer init --dir main --name main --replica a=$HOST:26681":           "is not empty",
		"key generate validator --home $ADMIN --chain-id demo-2":               "already has a key",
		"node init --home node --genesis genesis.json --standby":               "already exists",
		"signer credential observer other --home $ADMIN --output on-call":      "is not empty",
		"signer credential admin alice --home $ADMIN --output other":           "already has admin",
		"genesis create genesis.json --chain-id demo-2 --validator $VALIDATOR": "already exists",
	} {
		d.requireFailure(`VALIDATOR=alice:$(jq -r '.keys[].public_key' $ADMIN/config/registry.json):100
			haltsafe `+script, expected)
	}
	require.Contains(t, d.Run(`haltsafe signer credential revoke node --home $ADMIN --stop-signing
		haltsafe signer credential issue node=validator --home $ADMIN --node-home node --if-needed`), "Wrote ")

	d.startCluster("next", "a")
	d.waitForStatus("1 of 1 keys signing")
	require.Regexp(t, "observer homes of on-call do not work.*\n.*admin homes of alice",
		d.Run("haltsafe key migrate --home $ADMIN --to $NEW_ADMIN --prepare 2>&1"))
}

func TestSuccessorKeepsMetricsAddress(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", replicaNames...)
	d.replaceReplica("main/b", true)
	successor := d.processes["main/b"]
	d.Start("successor", "haltsafe signer start --home "+successor.home)
	shell.WaitUntil(t, "the successor serves its health check", func() bool {
		_, err := d.Try("curl -sf " + successor.host + ":26690/healthz")
		return err == nil
	})
}
