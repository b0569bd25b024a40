package catchup

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// lostRecordFixture has a node without a store whose application has committed block 1, and has executed block 2.
type lostRecordFixture struct {
	network      *executiontest.Network
	application  *executiontest.CounterApplication
	options      executiontest.Options
	source, node *executiontest.Node
	// decision is that of block 2, which source lacks.
	decision execution.Decision
}

func newLostRecordFixture(t *testing.T, transactions ...[]byte) *lostRecordFixture {
	network, application := executiontest.NewNetwork(t, 0, 10, 10), &executiontest.CounterApplication{BlockReward: 1}
	proposer := network.StartNode(t, executiontest.Options{WrapApplication: new(*application).Replace})
	source := network.StartNode(t, executiontest.Options{WrapApplication: new(*application).Replace})
	crashed := network.StartNode(t, executiontest.Options{WrapApplication: application.Replace})
	first := proposer.CommitBlock(t)
	require.NoError(t, source.ApplyBlock(t.Context(), first))
	require.NoError(t, crashed.ApplyBlock(t.Context(), first))
	decision := proposer.CommitBlock(t, transactions...)
	application.InterruptBlock(t, crashed, decision)
	options := executiontest.Options{FS: vfs.NewMem(), WrapApplication: application.Replace}
	return &lostRecordFixture{network, application, options, source, network.StartNode(t, options), decision}
}

// connectSource returns the node's syncer. The source refuses each request for which isRefused is true.
func (f *lostRecordFixture) connectSource(t *testing.T, isRefused func(*catchuppb.Request) bool) *Syncer {
	hosts := newValidatorHosts(t, f.network, 0, 1)
	config := newConfig(hosts[0], f.node)
	config.HasRespondingQuorum = func() bool { return true }
	syncer := New(config)
	startEditingServer(t, hosts[1], f.source, func(request *catchuppb.Request, response *catchuppb.Response) bool {
		if isRefused(request) {
			response.Refusal = "internal error"
		}
		return true
	})
	p2ptest.Start(t, hosts...)
	syncer.SetPeerHeight(hosts[1].ID(), f.source.State().Height)
	require.NoError(t, syncer.resolveMismatch(t.Context()))
	return syncer
}

func isNeverRefused(*catchuppb.Request) bool { return false }

// requireSingleExecution applies block 2 without the next header.
func (f *lostRecordFixture) requireSingleExecution(t *testing.T, hasRestarted bool) {
	if hasRestarted {
		f.application.Restart()
		f.application.AfterFinalize = func(context.Context) error {
			f.application.AfterFinalize = func(context.Context) error { panic("the block has executed twice") }
			return nil
		}
	}
	if err := f.node.ApplyBlock(t.Context(), f.decision); hasRestarted {
		require.NoError(t, err)
		require.EqualValues(t, 2, f.application.Height)
	} else {
		require.ErrorContains(t, err, "restart the application")
		require.EqualValues(t, 1, f.application.Height)
	}
}

func TestCheckBlockWithLateSuccessorAfterLossOfStore(t *testing.T) {
	t.Parallel()
	for _, hasRestarted := range []bool{false, true} {
		fixture := newLostRecordFixture(t, []byte{7})
		require.NoError(t, fixture.source.ApplyBlock(t.Context(), fixture.decision))
		fixture.source.CommitBlock(t)
		fixture.connectSource(t, isNeverRefused)
		fixture.requireSingleExecution(t, hasRestarted)
	}
}

func TestProbeBlockWhoseSuccessorIsWithheldAfterLossOfStore(t *testing.T) {
	t.Parallel()
	fixture := newLostRecordFixture(t)
	require.NoError(t, fixture.source.ApplyBlock(t.Context(), fixture.decision))
	fixture.source.CommitBlock(t)
	var isWithheld atomic.Bool
	fixture.connectSource(t, func(request *catchuppb.Request) bool {
		return isWithheld.Load() && request.Kind != catchuppb.Request_STATUS
	})
	isWithheld.Store(true)
	require.ErrorIs(t, fixture.node.ApplyBlock(t.Context(), fixture.decision), execution.ErrRepetitionRejected)
}

func TestCheckBlockThatNoPeerHadAtLossOfStore(t *testing.T) {
	t.Parallel()
	for _, hasRestarted := range []bool{false, true} {
		fixture := newLostRecordFixture(t, []byte{7})
		fixture.connectSource(t, isNeverRefused)
		require.NoError(t, fixture.node.Close())
		fixture.node = fixture.network.StartNode(t, fixture.options)
		require.Nil(t, fixture.node.GetMismatch(), "the node must vote on the block")
		fixture.connectSource(t, isNeverRefused)
		require.NoError(t, fixture.source.ApplyBlock(t.Context(), fixture.decision))
		fixture.requireSingleExecution(t, hasRestarted)
	}
}

// cancelHeldBlock ends ApplyBlock while a healthy application holds block 2, in which a transaction has failed.
func cancelHeldBlock(t *testing.T) *lostRecordFixture {
	fixture := newLostRecordFixture(t, []byte{7})
	fixture.application.Restart()
	fixture.connectSource(t, isNeverRefused)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	fixture.application.AfterFinalize = func(context.Context) error {
		cancel()
		return nil
	}
	require.ErrorIs(t, fixture.node.ApplyBlock(ctx, fixture.decision), context.Canceled)
	return fixture
}

// This is also an expected failure: if the application is healthy, it needs a restart all the same.
func TestHoldFailedTransactionThatNobodyProvesAfterLossOfStore(t *testing.T) {
	t.Parallel()
	fixture := cancelHeldBlock(t)
	require.EqualValues(t, 1, fixture.application.Height)
	require.NoError(t, fixture.node.Close())

	fixture.application.Restart()
	node := fixture.network.StartNode(t, fixture.options)
	require.NoError(t, node.RepeatUnfinishedBlock(t.Context(), execution.KnownOutcome{}))
	require.NoError(t, node.ApplyBlock(t.Context(), fixture.decision), "one restart must suffice")
}

func TestWaitForSlowPeersToProveFailedTransactionAfterLossOfStore(t *testing.T) {
	t.Parallel()
	for sequence, isCommitted := range map[byte]bool{7: true, 0: false} {
		fixture := newLostRecordFixture(t, []byte{sequence})
		if isCommitted {
			fixture.application.Restart()
		}
		fixture.connectSource(t, isNeverRefused)
		fixture.application.AfterFinalize = func(ctx context.Context) error {
			fixture.application.AfterFinalize = func(context.Context) error { return errors.New("a second execution") }
			return fixture.source.ApplyBlock(ctx, fixture.decision)
		}
		if err := fixture.node.ApplyBlock(t.Context(), fixture.decision); isCommitted {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "results differ")
		}
	}
}

func TestFollowerStopsWaitingForProofThatPeersHavePruned(t *testing.T) {
	t.Parallel()
	fixture := newLostRecordFixture(t)
	require.NoError(t, fixture.source.ApplyBlock(t.Context(), fixture.decision))
	for range 3 {
		fixture.source.CommitBlock(t)
	}
	syncer, _ := connectEditingPeers(t, fixture.node, fixture.source, keepEvents)
	require.NoError(t, syncer.resolveMismatch(t.Context()))
	require.NoError(t, fixture.source.Store.Prune(5))
	ctx, cancel := context.WithTimeout(t.Context(), p2ptest.Timeout)
	defer cancel()
	require.ErrorIs(t, fixture.node.ApplyBlock(ctx, fixture.decision), execution.ErrStaleHeight)
	require.EqualValues(t, 1, fixture.application.Height)
}

func TestValidatorStopsHoldingBlockThatPeersHavePruned(t *testing.T) {
	t.Parallel()
	fixture := newLostRecordFixture(t, []byte{7})
	fixture.connectSource(t, isNeverRefused)
	fixture.application.AfterFinalize = func(ctx context.Context) error {
		require.NoError(t, fixture.source.ApplyBlock(ctx, fixture.decision))
		for range 3 {
			fixture.source.CommitBlock(t)
		}
		return fixture.source.Store.Prune(5)
	}
	ctx, cancel := context.WithTimeout(t.Context(), p2ptest.Timeout)
	defer cancel()
	err := fixture.node.ApplyBlock(ctx, fixture.decision)
	require.ErrorIs(t, err, execution.ErrRepetitionRejected)
	require.NotErrorIs(t, err, execution.ErrStaleHeight)
}

// This is an expected failure: it passes only while its issue in docs/known-issues.md shows.
func TestStopWhileBlockIsHeldNeedsRestartOfApplication(t *testing.T) {
	t.Parallel()
	fixture := cancelHeldBlock(t)
	require.NoError(t, errors.Join(fixture.node.Close(), fixture.source.ApplyBlock(t.Context(), fixture.decision)))
	fixture.source.CommitBlock(t)
	syncer, _ := connectEditingPeers(t, fixture.network.StartNode(t, fixture.options), fixture.source, keepEvents)
	require.ErrorContains(t, syncer.resolveMismatch(t.Context()), "restart the application")
}
