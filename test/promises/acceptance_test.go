//go:build integration

package promises_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// memoBytes makes blocks large.
const memoBytes = 8000

func TestAcceptedTransfersCommitWithoutResend(t *testing.T) {
	t.Parallel()
	run := startRun(t)
	endDelay := run.applyEvent(scenario.Event{
		Do: scenario.Delay, A: []string{"site:us"}, B: []string{"site:eu", "primary", "standby"},
		ExtraRoundTrip: new(scenario.Milliseconds(500)),
	})
	startSender, stopSenders := newTaskGroup(t)
	for index, node := range run.nodes {
		startSender(func(ctx context.Context) error {
			return run.record.recordAcceptances(ctx, node, run.idleAccounts[index])
		})
	}
	for _, event := range []scenario.Event{
		{Do: scenario.Kill, Who: []string{"node:3"}},
		{Do: scenario.PowerLoss, Who: []string{"primary:1"}},
		{Do: scenario.Cut, A: []string{"node:4"}, B: []string{"all"}},
		{Do: scenario.Misbehave, Who: []string{"node:6"}, Behavior: scenario.Withhold},
		{Do: scenario.Misbehave, Who: []string{"node:6"}, Behavior: scenario.ReorderTransactions},
	} {
		endEvent := run.applyEvent(event)
		run.expectCommits()
		endEvent()
		run.expectCommits()
	}

	// No block takes the pending transfers during the halt, so they must outlive each node in turn.
	restartSigners := run.applyFault(scenario.Kill, "signer")
	run.expectHalt()
	require.NoError(t, stopSenders())
	for _, node := range []string{"node:3", "primary:1", "node:4", "standby:1", "node:5", "primary:2", "node:6"} {
		restart := run.applyFault(scenario.Kill, node)
		restart()
		time.Sleep(haltReportTime)
	}
	endDelay()
	restartSigners()
	run.expectCommits()
	require.NoError(t, run.stopWriters())
	run.waitForEmptyMempools()
	run.expectCommits()
	t.Logf("%d acceptances", len(run.record.acceptances))
	require.Greater(t, len(run.finish().acceptances), len(run.nodes))
}

// waitForEmptyMempools outlasts the 60 blocks for which a transaction may wait behind a lost one.
func (run *run) waitForEmptyMempools() {
	for _, node := range run.nodes {
		require.Eventually(run.t, func() bool {
			pending, err := node.comet.NumUnconfirmedTxs(run.t.Context())
			return err == nil && pending.Total == 0
		}, 5*maxCommitGap, pollInterval, "%s still has pending transactions", node.name)
	}
}

// recordAcceptances sends consecutive transfers to node without waiting for blocks, each until node accepts it.
func (r *record) recordAcceptances(ctx context.Context, node endpoint, sender *client.Key) error {
	valid := transfer{sender: sender.Address(), recipient: client.GenerateKey().Address(), amount: 1000}
	unsigned := client.NewTransfer(valid.recipient, valid.amount)
	unsigned.Fee, unsigned.Memo = transferFee, make([]byte, memoBytes)
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		signed, err := sender.Sign(r.chainID, unsigned)
		if err != nil {
			return err
		}
		r.update(func() { r.transfers[string(signed)] = valid })
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		_, err = node.wallet.Broadcast(requestContext, signed)
		cancel()
		if err == nil {
			acceptance := receiptAnswer{node: node.name, transaction: string(signed)}
			r.update(func() { r.acceptances = append(r.acceptances, acceptance) })
			unsigned.Nonce++
		}
	}
	return nil
}
