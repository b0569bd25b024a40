//go:build integration

package promises_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// startIdleRun starts equal validators without load or recorders. Its nodes are in the order of their validators.
func startIdleRun(
	t *testing.T, validatorCount int, intervalMs int64, editNode func(*layout.Process, *node.Config),
) *run {
	run := &run{t: t, nodes: make([]endpoint, validatorCount)}
	run.network = testnettest.Start(t, localnet.Options{
		Scenario: scenario.NewUniform(validatorCount, 0),
		Edits: homes.Edits{EditNode: editNode, EditGenesis: func(genesis *chain.Genesis) {
			genesis.Params.BlockIntervalMs = intervalMs
			run.idleAccounts = fundAccounts(t, genesis, 2*accountCount)
		}},
	})
	for _, member := range run.network.ListRunningNodes() {
		run.nodes[member.Validator-1] = newEndpoint(t, member)
	}
	return run
}

func (run *run) signTransfer(accountIndex int, nonce uint64) []byte {
	unsigned := client.NewTransfer(run.idleAccounts[0].Address(), 1)
	unsigned.Nonce, unsigned.Fee = nonce, transferFee
	signed, err := run.idleAccounts[accountIndex].Sign(run.network.Manifest.ChainID, unsigned)
	require.NoError(run.t, err)
	return signed
}

func (run *run) submitUntilAccepted(target endpoint, transactions ...[]byte) {
	shell.WaitUntil(run.t, target.name+" accepts the transactions", func() bool {
		codes, err := target.status.BroadcastBatch(run.t.Context(), transactions)
		return err == nil && slices.Max(codes) == 0
	})
}

// requireCommitted sends nothing, and returns the height of the last transaction.
func (run *run) requireCommitted(observer endpoint, transactions ...[]byte) (height int64) {
	for _, signed := range transactions {
		shell.WaitUntil(run.t, "an accepted transaction commits", func() bool {
			outcome, err := observer.wallet.GetOutcome(run.t.Context(), signed, 0)
			if err != nil {
				return false
			}
			require.NotEqual(run.t, client.StatusFailed, outcome.Status, outcome.Log)
			height = outcome.Height
			return outcome.Status == client.StatusCommitted
		})
	}
	return height
}

func (run *run) countPending(observer endpoint) (count int) {
	shell.WaitUntil(run.t, observer.name+" reports its pool", func() bool {
		pending, err := observer.comet.NumUnconfirmedTxs(run.t.Context())
		if err == nil {
			count = pending.Total
		}
		return err == nil
	})
	return count
}

func (run *run) waitForBlocks(observer endpoint, count int64) {
	var targetHeight int64
	shell.WaitUntil(run.t, observer.name+" commits blocks", func() bool {
		status, err := observer.status.GetStatus(run.t.Context())
		if err == nil && targetHeight == 0 {
			targetHeight = status.SyncInfo.LatestBlockHeight + count
		}
		return err == nil && status.SyncInfo.LatestBlockHeight >= targetHeight
	})
}

func TestFullPoolsSurviveACrashInAHalt(t *testing.T) {
	t.Parallel()
	const poolSize = 8
	run := startIdleRun(t, 4, 100, func(_ *layout.Process, config *node.Config) {
		config.Mempool.MaxTransactions = poolSize
	})
	restart := run.applyFault(scenario.Kill, "validator:3-4")
	shell.WaitUntil(t, "the chain halts", func() bool {
		status, err := run.nodes[0].status.GetStatus(t.Context())
		return err == nil && status.Liveness.Halted
	})
	// This one is evicted for its gap. Its copies at other nodes remain, and claim the whole balance of its sender.
	sweep := client.NewTransfer(run.idleAccounts[0].Address(), initialBalance-transferFee)
	sweep.Nonce, sweep.Fee = 5, transferFee
	evicted, err := run.idleAccounts[2*poolSize].Sign(run.network.Manifest.ChainID, sweep)
	require.NoError(t, err)
	run.submitUntilAccepted(run.nodes[0], evicted)
	var accepted [][]byte
	for index := range 2 * poolSize {
		accepted = append(accepted, run.signTransfer(index, 0))
		run.submitUntilAccepted(run.nodes[index/poolSize], accepted[index])
	}
	// With the right nonce and a higher fee, it evicts the node's last transfer.
	sweep.Nonce, sweep.Fee, sweep.Amount = 0, 2*transferFee, initialBalance/2
	accepted[poolSize-1], err = run.idleAccounts[2*poolSize].Sign(run.network.Manifest.ChainID, sweep)
	require.NoError(t, err)
	run.submitUntilAccepted(run.nodes[0], accepted[poolSize-1])
	run.applyFault(scenario.Kill, "node:1")
	restart()
	run.requireCommitted(run.nodes[1], accepted...)
}

// Each transfer waits behind a nonce gap until the fault has ended.
func TestOnlyNodeKeepsAcceptedTransfers(t *testing.T) {
	t.Parallel()
	run := startIdleRun(t, 1, 1000, nil)
	for index := range 2 {
		waiting := run.signTransfer(index, 1)
		run.submitUntilAccepted(run.nodes[0], waiting)
		run.applyFault(scenario.Kill, "node:1")()
		run.submitUntilAccepted(run.nodes[0], run.signTransfer(index, 0))
		run.requireCommitted(run.nodes[0], waiting)
	}
}

// The gap lifetime of 60 blocks stands for the lifetime of 600.
func TestCatchUpAgesNoAcceptedTransfer(t *testing.T) {
	t.Parallel()
	run := startIdleRun(t, 4, 100, nil)
	waiting := run.signTransfer(0, 1)
	run.submitUntilAccepted(run.nodes[0], waiting)
	resume := run.applyFault(scenario.Pause, "node:1")
	run.waitForBlocks(run.nodes[1], 80)
	resume()
	run.submitUntilAccepted(run.nodes[1], run.signTransfer(1, 0))
	run.requireCommitted(run.nodes[0], run.signTransfer(1, 0))
	shell.WaitUntil(t, "the node answers", func() bool {
		outcome, err := run.nodes[0].wallet.GetOutcome(t.Context(), waiting, 0)
		require.True(t, err != nil || outcome.Status == client.StatusPending, "%+v", outcome)
		return err == nil
	})
}

func TestBackfillGivesNoFalseFailure(t *testing.T) {
	t.Parallel()
	const segmentCount, backfillCount, pollerCount = 12, 4, 8
	run := startIdleRun(t, 4, 100, func(_ *layout.Process, config *node.Config) {
		config.Storage.RetainBlocks, config.Storage.CheckpointInterval = 0, 5
	})
	archive, paid := run.nodes[0], run.signTransfer(0, 0)
	run.submitUntilAccepted(archive, paid)
	run.requireCommitted(archive, paid)
	run.waitForBlocks(archive, 15)
	// Each start adds a segment, which lengthens a search.
	for range segmentCount {
		run.applyFault(scenario.Kill, "node:1")()
		run.waitForBlocks(archive, 1)
	}
	members, err := run.network.SelectMembers([]string{"node:1"})
	require.NoError(t, err)
	for range backfillCount {
		restart := run.applyFault(scenario.Kill, "node:1")
		removedCount := 0
		for _, pattern := range []string{"000000000001*", "repair-*"} {
			paths, err := filepath.Glob(filepath.Join(members[0].Home, "data", "blocks", pattern))
			require.NoError(t, err)
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
				removedCount++
			}
		}
		require.Positive(t, removedCount)
		restart()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		var pollers errgroup.Group
		for range pollerCount {
			pollers.Go(func() error {
				for {
					_, err := archive.wallet.GetReceiptSince(ctx, paid, 0)
					if _, isUnknown := errors.AsType[*client.UnknownOutcomeError](err); !isUnknown || ctx.Err() != nil {
						return err
					}
				}
			})
		}
		err := pollers.Wait()
		cancel()
		require.NoError(t, err)
	}
}

// No node is current without a signer, so nobody can propose the transfer or submit it again.
func TestOriginsDiskOutlastsTheCrashOfEveryHolder(t *testing.T) {
	t.Parallel()
	run := startIdleRun(t, 2, 200, nil)
	waiting := run.signTransfer(0, 1)
	run.submitUntilAccepted(run.nodes[0], waiting)
	signers := run.network.FilterMembers(func(member *localnet.Member) bool {
		return member.Role == layout.RoleOutsiderSigner
	})
	for _, signer := range signers {
		signer.Supervised.Pause()
	}
	shell.WaitUntil(t, "the holder may be isolated", func() bool {
		status, err := run.nodes[1].status.GetStatus(t.Context())
		return err == nil && status.Liveness.MayBeIsolated
	})
	restartOrigin := run.applyFault(scenario.Kill, "node:1")
	require.Equal(t, 1, run.countPending(run.nodes[1]))
	restartHolder := run.applyFault(scenario.Kill, "node:2")
	run.removeLog("node:2", pool.BackupDirectoryName)
	restartHolder()
	require.Zero(t, run.countPending(run.nodes[1]), "the origin's disk must have the last copy")
	restartOrigin()
	for _, signer := range signers {
		signer.Supervised.Resume()
	}
	run.submitUntilAccepted(run.nodes[1], run.signTransfer(0, 0))
	run.requireCommitted(run.nodes[1], waiting)
}
