package pool

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// sequenceApplication accepts consecutive numbers, as a Cosmos SDK application does for one account.
type sequenceApplication struct{ checkedSequence, committedSequence, refusalCount atomic.Int64 }

func (a *sequenceApplication) CheckTx(
	_ context.Context, request *abcitypes.RequestCheckTx,
) (*abcitypes.ResponseCheckTx, error) {
	sequence, err := strconv.ParseInt(string(request.Tx), 10, 64)
	if !a.checkedSequence.CompareAndSwap(sequence, sequence+1) {
		a.refusalCount.Add(1)
		return &abcitypes.ResponseCheckTx{Code: 32}, err
	}
	return &abcitypes.ResponseCheckTx{}, err
}

func openPlainNode(t *testing.T) (*testNode, *plainApplication) {
	application := &plainApplication{}
	return openNode(t, newOptions(application)), application
}

func TestRefusedTransactionBreaksNoLink(t *testing.T) {
	origin, _ := openPlainNode(t)
	proposer, application := openPlainNode(t)
	application.refusedPrefix.Store("b")
	entries := origin.acceptAll("a", "b", "c")
	proposer.deliverEntries(entries[2], entries[1])
	proposer.requireReap()
	proposer.deliverEntries(entries[0])
	proposer.requireReap("a", "c")
	for range promptRetryCount {
		proposer.commitBlock()
		proposer.requireReap("a", "c")
	}
	application.refusedPrefix.Store("none")
	proposer.commitEmptyBlocks(retryIntervalBlocks)
	proposer.requireReap("a", "b", "c")
}

func TestOnlyOriginsAndProposersAskTheApplication(t *testing.T) {
	node, application := openPlainNode(t)
	node.deliverTexts(1, "a", "b")
	node.runWork()
	node.commitBlock("a")
	node.runWork()
	require.Zero(t, application.checkCount.Load())
	node.policy.processItems(t.Context(), true)
	require.EqualValues(t, 1, application.checkCount.Load())
}

func TestSharedTransactionReleasesNoSuccessor(t *testing.T) {
	origin, _ := openPlainNode(t)
	proposer, _ := openPlainNode(t)
	entries := origin.acceptAll("a", "shared", "c")
	proposer.deliverTexts(1, "shared")
	proposer.deliverEntries(entries[1:]...)
	proposer.requireReap("shared")
	proposer.commitBlock("shared")
	proposer.requireReap()
	proposer.deliverEntries(entries[0])
	proposer.requireReap("a", "c")
}

func TestJoiningNodeProposesOnceWhatItMissedHasCommitted(t *testing.T) {
	origin, _ := openPlainNode(t)
	joiner, _ := openPlainNode(t)
	origin.acceptAll("missed")
	joiner.deliverEntries(origin.acceptAll("b")...)
	joiner.requireReap()
	origin.commitBlock("missed")
	joiner.commitBlock("missed")
	joiner.deliverEntries(origin.acceptAll("c")...)
	joiner.requireReap("b", "c")
}

func TestFalseSettledLinkHidesNoEntry(t *testing.T) {
	origin, _ := openPlainNode(t)
	node, _ := openPlainNode(t)
	entries := origin.acceptAll("a")
	node.deliverEntries(toLaneEntries(stream.Entry{Settled: entries[0].ID, Transactions: toBytes("faulty")})...)
	node.deliverEntries(entries...)
	node.requireReap("faulty", "a")
}

func TestCommittedTransactionIsNeverPendingAgain(t *testing.T) {
	origin, _ := openPlainNode(t)
	node, _ := openPlainNode(t)
	entries := origin.acceptAll("late", "waiting", "new")
	node.deliverEntries(entries[1])
	node.requireReap()
	node.commitBlock("late", "waiting")
	node.deliverEntries(entries[0], entries[2])
	node.deliverTexts(1, "late") // Its faulty origin states the current height.
	node.requireReap("new")
	require.ErrorIs(t, node.submitText("late").Err, ErrCommitted)

	// The node lacks block 2, which may hold an entry of height 1.
	node.getBlocks().AddBlock(3)
	node.SkipTo(newState(3))
	node.deliverEntries(toLaneEntries(stream.Entry{Height: 1, Transactions: toBytes("unknown")})...)
	node.deliverTexts(1, "current")
	node.requireReap("current")
	require.ErrorIs(t, node.submitText("other").Err, ErrMissingBlocks)
}

func TestOriginDropsWhatItsRecheckRefuses(t *testing.T) {
	node, application := openPlainNode(t)
	node.acceptAll("a", "b", "c")
	application.refusedPrefix.Store("b")
	node.commitBlock("a")
	node.runWork()
	node.requireDropped("b", DropInvalid)
	node.requireReap("c")
}

func TestGasLimitBoundsBlocksAndTransactions(t *testing.T) {
	node, _ := openPlainNode(t)
	node.maxGas = 5
	node.commitBlock()
	node.deliverTexts(1, "eeeeee")
	node.acceptAll("aa", "bbb", "c")
	node.requireReap() // They may depend on the first, which CheckTx has accepted.
	node.commitBlock()
	node.requireReap("aa", "bbb")
	require.ErrorIs(t, node.submitText("dddddd").Err, ErrTooLarge)
}

func TestLargestTransactionIsProposed(t *testing.T) {
	options := newOptions(&plainApplication{})
	options.MaxTransactionBytes = stream.MaxTransactionBytes
	node := openNode(t, options)
	node.acceptAll("small", strings.Repeat("x", stream.MaxTransactionBytes), "later")
	require.Len(t, node.reapTexts(700_000), 2)
	require.ErrorIs(t, node.submitText(strings.Repeat("x", stream.MaxTransactionBytes+1)).Err, ErrTooLarge)
}

func TestOnlyABacklogThatBlocksTakeInOrderIsCongestion(t *testing.T) {
	for name, listBlock := range map[string]func(backlog []string, index int) []string{
		"slow":          func(backlog []string, index int) []string { return backlog[index : index+1] },
		"omitted":       func([]string, int) []string { return nil },
		"passed slowly": func(_ []string, index int) []string { return []string{fmt.Sprint("early", index)} },
		"passed":        func(_ []string, index int) []string { return []string{fmt.Sprint("other", index)} },
	} {
		node, _ := openPlainNode(t)
		var backlog []string
		for index := range 100 {
			backlog = append(backlog, padText(1000, index))
		}
		for index := range overdueBlocks {
			node.acceptAll(backlog[index])
			node.deliverTexts(1, fmt.Sprint("early", index))
		}
		node.acceptAll(backlog[overdueBlocks:]...)
		for index := range overdueBlocks {
			node.deliverTexts(1, fmt.Sprint("other", index))
			node.runWork()
			node.commitBlock(listBlock(backlog, index)...)
		}
		if err := node.submitText("new").Err; name == "slow" {
			require.ErrorIs(t, err, ErrCongested)
		} else {
			require.NoError(t, err, name)
		}
	}
}

func TestOmittedBacklogLeavesRoomForOtherOrigins(t *testing.T) {
	const blockBytes = 5 * (1 + blockOverheadBytes)
	node, _ := openPlainNode(t)
	node.deliverTexts(1, "a", "b", "c", "d", "e", "f")
	node.deliverTexts(1, "f", "g") // The first has an earlier position here.
	node.deliverTexts(1, "x")
	for range omittedPassCount {
		require.Equal(t, []string{"a", "b", "c", "d", "e"}, node.reapTexts(blockBytes))
		node.commitBlock()
	}
	require.Equal(t, []string{"a", "f", "x"}, node.reapTexts(blockBytes))
	node.commitBlock("f", "x")
	node.deliverTexts(1, "y")
	require.Equal(t, []string{"a", "b", "c", "g", "y"}, node.reapTexts(blockBytes))
}

func TestConsecutiveSequencesAreAcceptedAcrossCommits(t *testing.T) {
	node := openNode(t, newOptions(&sequenceApplication{}))
	var committer sync.WaitGroup
	defer committer.Wait()
	commitSignal := make(chan struct{}, 1)
	defer close(commitSignal)
	committer.Go(func() {
		for range commitSignal {
			node.echoEntries()
			node.commitBlock(node.reapTexts(128)...)
		}
	})
	for sequence := range 500 {
		if node.submitAll(strconv.Itoa(sequence)); sequence%10 == 0 {
			commitSignal <- struct{}{}
		}
	}
}

func TestCheckOfPendingTransactionDoesNotDropIt(t *testing.T) {
	node := openNode(t, newOptions(&sequenceApplication{}))
	node.acceptAll("0")
	node.commitBlock()
	require.NoError(t, node.CheckTransaction(t.Context(), []byte("0")).Err)
	node.acceptAll("1")
	node.requireReap("0", "1")
}

func TestConsecutiveSequencesAreAcceptedBehindALoadBalancer(t *testing.T) {
	hosts, application := p2ptest.NewHosts(t, 2), &sequenceApplication{}
	first := openNodeOnHost(t, newOptions(&sequenceApplication{}), hosts[0])
	second := openNodeOnHost(t, newOptions(application), hosts[1])
	p2ptest.Start(t, hosts...)
	second.deliverEntries(first.acceptAll("0")...)
	first.deliverEntries(second.acceptAll("1")...)

	// The predecessor arrives only after the application has refused its successor.
	entries, result := first.acceptAll("2"), make(chan Result)
	second.policy.(*streamPool).propagationTimeout = time.Minute
	go func() { result <- second.submitText("3") }()
	require.Eventually(t, func() bool { return application.refusalCount.Load() > 0 }, time.Minute, time.Millisecond)
	second.deliverEntries(entries...)
	require.True(t, (<-result).IsPending())
	first.deliverEntries(second.takeEntries()...)
	first.requireReap("0", "1", "2", "3")
	require.EqualValues(t, 32, first.submitText("9").Response.Code)

	// An earlier submission of the same request has used the wait.
	ctx, cancel := context.WithTimeout(WithArrivalTime(t.Context(), time.Now().Add(-time.Minute)), 30*time.Second)
	defer cancel()
	require.EqualValues(t, 32, second.SubmitBatch(ctx, toBytes("9"))[0].Response.Code)
	require.NoError(t, ctx.Err())
}

func TestSequencesOfDifferentOriginsAreCheckedInAnOrderThatPasses(t *testing.T) {
	node := openNode(t, newOptions(&sequenceApplication{}))
	node.deliverTexts(1, "1", "2")
	node.deliverTexts(1, "0")
	node.acceptAll("3")
	node.commitBlock()
	node.deliverTexts(1, "5")
	node.deliverTexts(1, "4")
	node.requireReap("0", "1", "2", "3", "4", "5")
}

// The proposer's CheckTx has accepted the successor only because it had seen the predecessor.
func TestProposalEndsBeforeAnUndeliveredPredecessor(t *testing.T) {
	t.Run("saved by an orderly stop", func(t *testing.T) {
		node := openNode(t, newOptions(&sequenceApplication{}))
		node.deliverTexts(1, "0")
		node.HandOver(t.Context())
		node = node.restartAfterPowerLoss()
		node.deliverTexts(2, "1")
		node.requireReap()
		node.commitEmptyBlocks(savedDelayBlocks)
		node.requireReap("0", "1")
	})
	t.Run("accepted by the proposer", func(t *testing.T) {
		node := openNode(t, newOptions(&sequenceApplication{}))
		node.deliverTexts(1, "0")
		node.submitAll("1")
		node.deliverTexts(2, "2")
		node.requireReap("0")
		node.echoEntries()
		node.requireReap("0", "1", "2")
	})
}

func TestBlockCarriesAPredecessorThatNoBatchBrings(t *testing.T) {
	node := openNode(t, newOptions(&sequenceApplication{}))
	node.submitAll("0")
	node.deliverTexts(1, "1")
	node.commitEmptyBlocks(sharedBlocks - 1)
	node.requireReap()
	node.commitBlock()
	node.requireReap("0", "1")
}

func TestSuspendedPredecessorMakesNoSuccessorValid(t *testing.T) {
	application := &sequenceApplication{}
	node := openNode(t, newOptions(application))
	node.acceptAll("0")
	node.getBlocks().AddBlock(2) // Block 1 is missing, and may hold the first transaction.
	node.SkipTo(newState(2))
	node.deliverTexts(1, "1")
	for range sharedBlocks + 1 {
		node.commitBlock()
		node.runWork()
		node.requireReap()
	}
	node.getBlocks().AddBlock(1)
	node.runWork()
	node.echoEntries()
	node.requireReap()
	node.commitBlock()
	node.requireReap("0", "1")
}

func TestNewTransactionDoesNotPassOneThatResumesLate(t *testing.T) {
	node, _ := openPlainNode(t)
	node.acceptAll("old")
	node.getBlocks().AddBlock(2)
	node.SkipTo(newState(2))
	node.deliverTexts(1, "other")
	node.commitEmptyBlocks(sharedBlocks)
	node.requireReap("other")
	node.getBlocks().AddBlock(1)
	node.acceptAll("new")
	node.requireReap()
	node.commitBlock()
	node.requireReap("old", "other", "new")
}

// hookedApplication accepts every transaction once it has run.
type hookedApplication func()

func (a hookedApplication) CheckTx(context.Context, *abcitypes.RequestCheckTx) (*abcitypes.ResponseCheckTx, error) {
	a()
	return &abcitypes.ResponseCheckTx{}, nil
}

func TestCheckThatOverlapsASnapshotRestoreAdmitsNothing(t *testing.T) {
	var node *testNode
	node = openNode(t, newOptions(hookedApplication(func() { node.SkipTo(newState(node.state.Load().Height + 40)) })))
	require.ErrorIs(t, node.submitText("submitted").Err, ErrBusy)
	node.deliverTexts(1, "delivered")
	node.policy.processItems(t.Context(), true)
	node.requireReap()
	require.Empty(t, node.List(10))
}

// A restore keeps a local transaction in the pool, so only the height shows that the response is stale.
func TestRecheckThatOverlapsASnapshotRestoreIsRepeated(t *testing.T) {
	var node *testNode
	checkCount := 0
	node = openNode(t, newOptions(hookedApplication(func() {
		if checkCount++; checkCount == 2 {
			node.SkipTo(newState(node.state.Load().Height + 40))
		}
	})))
	node.submitAll("submitted")
	node.commitBlock()
	node.policy.processItems(t.Context(), true)
	require.Equal(t, 3, checkCount, "the admission, the recheck during the restore, and a recheck after it")
}

func TestProposalWaitsForOneSlowCheck(t *testing.T) {
	node := openNode(t, newOptions(hookedApplication(func() { time.Sleep(3 * minCheckTimeout) })))
	node.deliverTexts(1, "slow", "unchecked")
	node.requireReap("slow")
}

// orderSimulation has origins whose entries arrive late, twice or never, while nodes restart and skip blocks.
type orderSimulation struct {
	t         *testing.T
	random    *rand.Rand
	nodes     []*testNode
	inFlight  [][]lane.Entry
	accepted  [][]string
	committed []string
}

func (s *orderSimulation) publishEntries(origin *testNode) {
	entries := origin.echoEntries()
	for index := range s.nodes {
		s.inFlight[index] = append(s.inFlight[index], entries...)
	}
}

func (s *orderSimulation) commitBlock(proposer *testNode, maxBytes int, hasSkips bool) {
	block := proposer.reapTexts(int64(maxBytes))
	s.committed = append(s.committed, block...)
	for _, node := range s.nodes {
		if height := node.state.Load().Height + 1; hasSkips && s.random.IntN(15) == 0 {
			node.getBlocks().AddBlock(int(height), block...)
			node.SkipTo(newState(height))
		} else {
			node.commitBlock(block...)
		}
	}
}

func (s *orderSimulation) runStep(step int) {
	index := s.random.IntN(len(s.nodes))
	switch node, choice := s.nodes[index], s.random.IntN(40); {
	case choice < 8:
		text := fmt.Sprint(index, "-", step)
		node.submitAll(text)
		s.publishEntries(node)
		require.NoError(s.t, node.ledger.link.waitForAcceptance(s.t.Context(), node.ledger.link.getLastPosition()))
		s.accepted[index] = append(s.accepted[index], text)
	case choice < 33 && len(s.inFlight[index]) > 0:
		position := s.random.IntN(len(s.inFlight[index]))
		if s.random.IntN(20) > 0 {
			node.deliverEntries(s.inFlight[index][position])
		}
		if s.random.IntN(10) > 0 {
			s.inFlight[index] = slices.Delete(s.inFlight[index], position, position+1)
		}
	case choice >= 33 && choice < 39:
		s.commitBlock(node, s.random.IntN(30), true)
		for _, holder := range s.nodes {
			holder.runWork()
			s.publishEntries(holder)
		}
	case choice == 39:
		s.restartNode(index)
	}
}

func (s *orderSimulation) restartNode(index int) {
	node := s.nodes[index]
	if s.random.IntN(2) == 0 {
		node.HandOver(newCanceledContext())
	}
	node.ledger.mutex.Lock()
	commit := node.ledger.log.StartCommit()
	node.ledger.mutex.Unlock()
	require.NoError(s.t, commit.Wait(s.t.Context()))
	s.nodes[index] = node.restartAfterPowerLoss()
	s.nodes[index].runWork()
	s.publishEntries(s.nodes[index])
}

func newCanceledContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func TestRandomSchedulesCommitEachOriginsTransactionsOnceAndInOrder(t *testing.T) {
	const nodeCount = 3
	for seed := range uint64(30) {
		simulation := &orderSimulation{
			t: t, random: rand.New(rand.NewPCG(seed, 2)), inFlight: make([][]lane.Entry, nodeCount),
			accepted: make([][]string, nodeCount),
		}
		for range nodeCount {
			node, _ := openPlainNode(t)
			simulation.nodes = append(simulation.nodes, node)
		}
		for step := range 300 {
			simulation.runStep(step)
		}
		for index, accepted := range simulation.accepted {
			simulation.restartNode(index)
			simulation.commitBlock(simulation.nodes[index], 1<<20, false)
			require.Equal(t, accepted, slices.DeleteFunc(slices.Clone(simulation.committed), func(text string) bool {
				return !strings.HasPrefix(text, fmt.Sprint(index, "-"))
			}), "seed=%d", seed)
		}
	}
}

// After a power loss everywhere, sequences that are spread over origins return one origin at a time.
func TestRestartedOriginKeepsARefusedTransactionForItsLifetime(t *testing.T) {
	node := openNode(t, newOptions(&sequenceApplication{}))
	node.deliverTexts(1, "0")
	node.acceptAll("1")
	node.deliverTexts(1, "2")
	node.acceptAll("3")
	node = node.restartAfterPowerLoss()
	for range lifetimeBlocks - 2 {
		node.commitBlock()
		node.runWork()
		node.echoEntries()
	}
	proposer := openNode(t, newOptions(&sequenceApplication{}))
	proposer.commitBlock("0")
	node.commitBlock("0")
	node.runWork()
	proposer.deliverEntries(node.echoEntries()...)
	proposer.requireReap("1")
	node.commitBlock("1")
	require.Empty(t, node.CountDrops())
	node.commitBlock()
	node.requireDropped("3", DropExpired)
}

func TestRefusedTransactionLeavesTheFrontOfItsStream(t *testing.T) {
	origin, application := openPlainNode(t)
	origin.acceptAll("refused")
	origin = origin.restartAfterPowerLoss()
	application.refusedPrefix.Store("refused")
	for range sharedBlocks + 1 {
		origin.runWork()
		origin.echoEntries()
		origin.commitBlock()
	}
	restartedProposer, _ := openPlainNode(t)
	restartedProposer.deliverEntries(origin.acceptAll("later")...)
	restartedProposer.requireReap("later")
	require.NotNil(t, origin.GetStatus(hashText("refused")).Transaction)
}
