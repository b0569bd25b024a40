//go:build integration

package promises_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func (run *run) pauseSigner(validator int) (resume func()) {
	signer := run.network.FilterMembers(func(member *localnet.Member) bool {
		return member.Role == layout.RoleOutsiderSigner && member.Validator == validator
	})[0]
	signer.Supervised.Pause()
	return signer.Supervised.Resume
}

// pruneAndRestartPeers leaves the peers of node 1 with neither the blocks up to now nor their replay filters.
func (run *run) pruneAndRestartPeers() {
	marker := []byte("last transaction before the pruning")
	run.submitUntilAccepted(run.nodes[1], marker)
	height := run.requireCommitted(run.nodes[1], marker)
	for _, peer := range run.nodes[1:] {
		run.waitUntilPruned(peer, height+1)
	}
	run.applyFault(scenario.Kill, "node:2-4")()
	for _, peer := range run.nodes[1:] {
		run.waitUntilPruned(peer, height+1)
	}
}

func (run *run) killPeersAndRemoveTheirPools() (restart func()) {
	restart = run.applyFault(scenario.Kill, "node:2-4")
	run.removeLog("node:2-4", pool.LogDirectoryName)
	run.removeLog("node:2-4", pool.BackupDirectoryName)
	return restart
}

func TestExternalApplicationExecutesBytesOnceAfterASnapshot(t *testing.T) {
	t.Parallel()
	run, application := startPruningExternalRun(t, [4]int64{20, 20, 20, 20})
	payment := []byte("payment")
	run.submitUntilAccepted(run.nodes[0], payment)
	run.requireCommitted(run.nodes[0], payment)
	restart := run.applyFault(scenario.Kill, "node:1")
	run.wipeData("node:1")
	run.pruneAndRestartPeers()
	executedCount := application.otherCount.Load()
	restart()
	run.submitUntilAccepted(run.nodes[0], payment)
	run.submitUntilAccepted(run.nodes[0], []byte("0"))
	run.requireCommitted(run.nodes[1], []byte("0"))
	run.waitForBlocks(run.nodes[1], 4)
	require.Equal(t, executedCount, application.otherCount.Load())
}

func TestAcceptedTransactionsExecuteOnceAfterASnapshot(t *testing.T) {
	t.Parallel()
	run, application := startPruningExternalRun(t, [4]int64{20, 20, 20, 20})
	pending, paid := []byte("pending"), []byte("paid in a skipped block")
	// Neither the origin nor its peers can propose them yet.
	run.pauseSigner(1)
	application.isRefusing.Store(true)
	run.submitUntilAccepted(run.nodes[0], paid, pending)
	restartPeers := run.killPeersAndRemoveTheirPools()
	restartOrigin := run.applyFault(scenario.Kill, "node:1")
	application.isRefusing.Store(false)
	restartPeers()
	run.submitUntilAccepted(run.nodes[1], paid)
	run.requireCommitted(run.nodes[1], paid)
	run.pruneAndRestartPeers()
	executedCount := application.otherCount.Load()
	restartOrigin()
	run.requireCommitted(run.nodes[1], pending)
	run.waitForBlocks(run.nodes[1], 4)
	require.Equal(t, executedCount+1, application.otherCount.Load())
}

// lateSnapshotApplication has no snapshot until hasSnapshot is set.
type lateSnapshotApplication struct {
	sequenceApplication
	hasSnapshot *atomic.Bool
}

func (a *lateSnapshotApplication) ListSnapshots(
	ctx context.Context, request *abci.RequestListSnapshots,
) (*abci.ResponseListSnapshots, error) {
	if !a.hasSnapshot.Load() {
		return &abci.ResponseListSnapshots{}, nil
	}
	return a.sequenceApplication.ListSnapshots(ctx, request)
}

// recordingApplication records the hashes of the blocks that its validator may prevote before hasSnapshot is set.
type recordingApplication struct {
	lateSnapshotApplication
	blockHashes *sync.Map
}

func (a *recordingApplication) ProcessProposal(
	ctx context.Context, request *abci.RequestProcessProposal,
) (*abci.ResponseProcessProposal, error) {
	if !a.hasSnapshot.Load() {
		a.blockHashes.Store(string(request.Hash), true)
	}
	return a.lateSnapshotApplication.ProcessProposal(ctx, request)
}

// wipedApplication loses its state at the first Info after mustWipe is set, and then rejects blocks until it proposes.
type wipedApplication struct {
	sequenceApplication
	mustWipe         atomic.Bool
	isWaitingForTurn bool
	// exemptHashes names the blocks that may have a polka without this validator. Every proposer repeats such a block
	// without PrepareProposal, so its rejection would never end.
	exemptHashes sync.Map
}

func (a *wipedApplication) Info(ctx context.Context, request *abci.RequestInfo) (*abci.ResponseInfo, error) {
	if a.mustWipe.Swap(false) {
		a.height, a.isWaitingForTurn = 0, true
	}
	return a.sequenceApplication.Info(ctx, request)
}

// CheckTx outlasts the end of a snapshot restore.
func (a *wipedApplication) CheckTx(ctx context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if a.isWaitingForTurn {
		time.Sleep(300 * time.Millisecond)
	}
	return a.sequenceApplication.CheckTx(ctx, request)
}

func (a *wipedApplication) PrepareProposal(
	ctx context.Context, request *abci.RequestPrepareProposal,
) (*abci.ResponsePrepareProposal, error) {
	a.isWaitingForTurn = false
	return a.sequenceApplication.PrepareProposal(ctx, request)
}

func (a *wipedApplication) ProcessProposal(
	ctx context.Context, request *abci.RequestProcessProposal,
) (*abci.ResponseProcessProposal, error) {
	if _, isExempt := a.exemptHashes.Load(string(request.Hash)); a.isWaitingForTurn && !isExempt {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return a.sequenceApplication.ProcessProposal(ctx, request)
}

func TestValidatorThatAwaitedASnapshotRepeatsNoTransaction(t *testing.T) {
	t.Parallel()
	const paymentCount = 6
	var hasSnapshot atomic.Bool
	wiped, observed := &wipedApplication{}, &lateSnapshotApplication{hasSnapshot: &hasSnapshot}
	run := startRunWithApplications(t, [4]abci.Application{
		wiped, observed, &lateSnapshotApplication{hasSnapshot: &hasSnapshot},
		&recordingApplication{lateSnapshotApplication{hasSnapshot: &hasSnapshot}, &wiped.exemptHashes},
	}, [4]int64{20, 20, 20, 20})
	// A node that is behind follows no lane, so only its log can give it payments that have committed.
	var payments [][]byte
	for index := range paymentCount {
		payments = append(payments, fmt.Append(nil, "payment", index))
	}
	resumeThird, resumeFourth := run.pauseSigner(3), run.pauseSigner(4)
	run.submitUntilAccepted(run.nodes[0], payments...)
	restart := run.applyFault(scenario.Kill, "node:1")
	resumeThird()
	resumeFourth()
	run.requireCommitted(run.nodes[1], payments...)
	members, err := run.network.SelectMembers([]string{"node:1"})
	require.NoError(t, err)
	logPath, savedPath := filepath.Join(members[0].Home, "data", pool.LogDirectoryName), t.TempDir()
	require.NoError(t, os.CopyFS(savedPath, os.DirFS(logPath)))
	run.wipeData("node:1")
	require.NoError(t, os.CopyFS(logPath, os.DirFS(savedPath)))
	for _, peer := range run.nodes[1:] {
		run.waitUntilPruned(peer, 1)
	}
	wiped.mustWipe.Store(true)
	restart()
	require.Equal(t, paymentCount, run.countPending(run.nodes[0]), "the node must hold the payments")
	run.waitForBlocks(run.nodes[1], 4)
	// The chain now needs validator 1, which so has a turn before the transactions that it was sent expire.
	resume := run.pauseSigner(4)
	hasSnapshot.Store(true)
	run.waitForBlocks(run.nodes[1], 3)
	resume()
	run.waitForBlocks(run.nodes[1], 4)
	require.EqualValues(t, paymentCount, observed.otherCount.Load())
}
