//go:build integration

package promises_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// Each power loss follows a staking transaction at once, so the halt proofs meet two different validator sets.
func TestPromisesHoldThroughValidatorSetChanges(t *testing.T) {
	t.Parallel()
	run := startRun(t)
	owner := newOwner(run)
	nextKey := owner.prepareNextKey()
	killNextKey := owner.startNextKey()
	run.saveSnapshot()
	run.expectCommits()
	losePowerEverywhere := func(restored string) {
		restart := run.applyFault(scenario.PowerLoss, "all")
		killNextKey()
		run.restoreSnapshot(restored, false)
		killNextKey = owner.startNextKey()
		restart()
		run.expectCommits()
	}

	proof := owner.Run("haltsafe key prove next --home signer/admin --owner $(haltsafe tx address --key-file $FAUCET)")
	owner.commitTransaction("rotate-key", 3, fmt.Sprint(nextKey, " --proof ", proof))
	losePowerEverywhere("primary standby signer")
	owner.commitTransaction("undelegate", 6, "100000000")
	losePowerEverywhere("validator:4 node:6")
	owner.commitTransaction("delegate", 3, "200000000")
	losePowerEverywhere("signer node:5")

	shell.WaitUntil(t, "the next key has all of its validator's power", func() bool {
		result, err := drawElement(run.nodes).comet.Validators(t.Context(), nil, nil, nil)
		return err == nil && result.Total == 5 && chain.Address(result.Validators[0].Address) == nextKey.Address()
	})
	run.expectCommits()
	run.applyFault(scenario.Kill, "validator:3,6")
	run.expectCommits()
	run.finish()
}

// owner owns every validator of a run, and operates one more signer and node.
type owner struct {
	*shell.Shell
	run *run
}

func newOwner(run *run) owner {
	o := owner{shell.New(run.t, testnettest.BuildBinary(run.t)), run}
	o.Export("FAUCET", run.network.Directory.GetFaucetKeyPath())
	return o
}

func (o owner) prepareNextKey() (key chain.PublicKey) {
	network := o.run.network
	output := o.Run(fmt.Sprintf(`haltsafe signer init --dir signer --replica a=%[1]s:26680 > /dev/null
		haltsafe key generate next --home signer/admin --chain-id %[2]s
		haltsafe signer pin --home signer/admin --genesis %[3]s
		haltsafe signer credential issue next --home signer/admin --key next --node-home node
		haltsafe node init --home node --p2p %[1]s:26656 --rpc %[1]s:26657 --genesis %[3]s \
			--seed "$(haltsafe node address --home %[4]s)"`,
		o.GetHost(0), network.Manifest.ChainID, network.Directory.GetGenesisPath(), network.ListRunningNodes()[0].Home))
	require.NoError(o.run.t, key.UnmarshalText(regexp.MustCompile(`[A-Za-z0-9+/]{43}=`).Find([]byte(output))))
	return key
}

func (o owner) startNextKey() (kill func()) {
	killSigner := o.Start("signer", "haltsafe signer start --home signer/a")
	killNode := o.Start("node", "haltsafe node start --home node")
	return func() {
		killSigner()
		killNode()
	}
}

// commitTransaction signs once, and retries through any node, because one that is catching up refuses.
func (o owner) commitTransaction(command string, validatorNumber int, arguments string) {
	runUntilSuccess := func(script string) (output string) {
		shell.WaitUntil(o.run.t, command+" succeeds", func() bool {
			var err error
			output, err = o.Try(script + " --node " + drawElement(o.run.network.ListRunningNodes()).GetURL())
			if err != nil {
				o.run.t.Log(err)
			}
			return err == nil
		})
		return output
	}
	address := o.run.network.Manifest.Keys[validatorNumber-1].Address()
	signed := runUntilSuccess(fmt.Sprint("haltsafe tx ", command, " ", address, " ", arguments,
		" --key-file $FAUCET --sign-only"))
	runUntilSuccess("haltsafe tx broadcast " + signed)
}
