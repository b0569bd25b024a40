//go:build integration

package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/test/shell"
)

// waitForLiveness waits until the node at index reports the flag of /status with that name.
func (n *network) waitForLiveness(index int, flag string) {
	shell.WaitUntil(n.t, fmt.Sprintf("node %d reports %s", index, flag), func() bool {
		_, err := n.Try(fmt.Sprintf("curl -s %s/status | jq -e .result.liveness.%s", n.getRPCURL(index), flag))
		return err == nil
	})
}

// waitUntilSaved waits for a node of 0.3.0 to write transaction. That release accepts a transaction in memory, and
// in a halt saves it within 250 ms. Later releases accept only what is on disk.
func (n *network) waitUntilSaved(index int, transaction []byte) {
	shell.WaitUntil(n.t, fmt.Sprintf("node %d saves a transaction", index), func() bool {
		content, _ := os.ReadFile(n.Join(fmt.Sprint("node", index), "data", "mempool"))
		return bytes.Contains(content, transaction)
	})
}

func TestPendingTransactionsCommitAfterAnUpgradeAtHaltHeight(t *testing.T) {
	t.Parallel()
	for _, release := range []string{thirdRelease, fourthRelease, fourthReleaseMesh} {
		t.Run(release, func(t *testing.T) { testPendingTransactionsCommitAfterAnUpgrade(t, release) })
	}
}

func testPendingTransactionsCommitAfterAnUpgrade(t *testing.T, release string) {
	const transferCount, amount = 5, 7
	// The genesis funds the senders, since the mesh of 0.4.0 can refuse a transfer while a peer connects.
	senders, accounts := make([]*client.Key, validatorCount), make([]string, validatorCount)
	for index := range senders {
		senders[index] = client.GenerateKey()
		accounts[index] = fmt.Sprintf("%v=1000000", senders[index].Address())
	}
	n := newNetwork(t, release, accounts...)
	n.startValidators()
	n.startNode(archiveIndex)
	for index := range validatorCount + 1 {
		waitForHeight(t, n.getClient(index), 10)
	}
	var customer client.Address
	require.NoError(t, customer.UnmarshalText([]byte(n.Run("echo $CUSTOMER"))))

	// Without half of the power, no block takes the transfers before the halt height.
	n.kill["signer2/a"]()
	n.kill["signer3/a"]()
	for index := range validatorCount {
		n.waitForLiveness(index, "halted")
	}
	haltHeight := getHeight(t, n.getClient(0))
	for index, sender := range senders {
		for nonce := range uint64(transferCount) {
			transfer := client.NewTransfer(customer, amount)
			transfer.Nonce, transfer.Fee = nonce, 1000
			signed, err := sender.Sign("upgrade-1", transfer)
			require.NoError(t, err)
			shell.WaitUntil(t, "the release accepts a transfer", func() bool {
				result, err := n.getClient(index).BroadcastTxSync(t.Context(), signed)
				return err == nil && result.Code == 0
			})
			if release == thirdRelease && nonce == transferCount-1 {
				n.waitUntilSaved(index, signed)
			}
		}
	}
	for index := range validatorCount {
		home := fmt.Sprint("node", index)
		n.kill[home]()
		n.kill[home] = n.Start(home, fmt.Sprintf("haltsafe node start --home %s --halt-height %d", home, haltHeight))
		n.waitForLiveness(index, "at_halt_height")
	}

	// The archive node stays on the release.
	delete(n.kill, fmt.Sprint("node", archiveIndex))
	n.killProcesses()
	installUpgrade(t, n.Shell)
	n.startValidators()
	n.waitUntilAllKeysSign()
	n.waitUntilQueriesAnswer()
	shell.WaitUntil(t, "every transfer commits", func() bool {
		return n.getCustomerBalance() == validatorCount*transferCount*amount
	})
	for _, log := range []string{"logs/*-node[0-3]", "logs/*-node4"} {
		shell.WaitUntil(t, log+" names the mismatch of the protocols", func() bool {
			_, err := n.Try("grep -q 'upgrade the older node' " + log)
			return err == nil
		})
	}
	require.Equal(t, haltHeight, getHeight(t, n.getClient(archiveIndex)))
	n.requireNoConflictingSignature()
}
