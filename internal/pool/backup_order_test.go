package pool

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
)

// The holder has restarted, and then got only the shared transaction, from its second origin.
func TestRestoredRecordPassesNoPredecessorAcrossASharedTransaction(t *testing.T) {
	holder, _ := openPlainNode(t)
	proposer, _ := openPlainNode(t)
	holder.storeRequest(newRequest(1, 0, "first", "shared", "last"))
	holder.deliverTexts(1, "shared")
	entries := holder.waitForResend(maxHolderTimeout)
	// Each stream can reach a proposer without the others.
	lastIncarnation := entries[len(entries)-1].Incarnation
	for _, entry := range entries {
		if entry.Incarnation == lastIncarnation {
			proposer.deliverEntries(entry)
		}
	}
	proposer.requireReap("shared", "first", "last")
}

// The pool has the shared transaction behind an omitted backlog, and before its predecessor at the second origin.
func TestHeldTransactionPassesNoPredecessorAtItsSecondOrigin(t *testing.T) {
	node, _ := openPlainNode(t)
	node.deliverStream(append(listOmitted(10, 100), "shared")...)
	node.deliverStream("first", "shared", "last")
	node.reapTexts(500)
	node.commitEmptyBlocks(omittedPassCount)
	require.Equal(t, []string{"first"}, node.proposeBlock(500, node))
	require.Equal(t, []string{"shared", "last"}, node.proposeBlock(500, node))
}

// No batch brings the second transaction, so the origin's blocks would carry it.
func TestResendOfAnUnbatchedTransactionIncludesItsPredecessor(t *testing.T) {
	origin, _ := openPlainNode(t)
	origin.acceptAll("first")
	for range 4 * minResendBlocks { // The timeout of the first one grows.
		origin.commitAndResend()
	}
	origin.submitAll("second")
	origin.takeEntries()
	require.Equal(t, []string{"first", "second"}, listEntryTexts(origin.waitForResend(sharedBlocks+minResendBlocks)))
}

func TestSnapshotEndsThePositionOfASharedTransactionAtItsOtherOrigin(t *testing.T) {
	node, _ := openPlainNode(t)
	node.deliverStream("other", "shared")
	node.acceptAll("own")
	require.ErrorIs(t, node.submitText("shared").Err, ErrDuplicate)
	node.getBlocks().AddBlock(1)
	node.SkipTo(newState(1))
	node.runWork()
	node.echoEntries()
	node.requireReap("own", "shared")
}

// The node is both the holder and an origin of the transaction.
func TestRefusedBackupOfALocalTransactionIsResentAfterASnapshot(t *testing.T) {
	node, application := openPlainNode(t)
	node.acceptAll("shared")
	node = node.restartAfterPowerLoss() // A refusal no longer drops the transaction.
	node.storeRequest(newRequest(1, 0, "shared"))
	application.refusedPrefix.Store("shared")
	node.waitForResend(maxHolderTimeout)
	node.commitEmptyBlocks(restoreBlocks)
	node.runWork()
	height := node.state.Load().Height + 1
	node.getBlocks().AddBlock(int(height))
	node.SkipTo(newState(height))
	overdue, _ := node.policy.listOverdue(t.Context())
	require.Empty(t, overdue)
	application.refusedPrefix.Store("none")
	require.Contains(t, listEntryTexts(node.waitForResend(maxHolderTimeout)), "shared")
}

// Another origin's transaction from before an orderly stop is sent to the node too.
func TestSavedTransactionThatBecameLocalIsResentAfterASnapshot(t *testing.T) {
	node, _ := openPlainNode(t)
	node.deliverTexts(1, "shared")
	node.HandOver(t.Context())
	node = node.restartAfterPowerLoss()
	require.ErrorIs(t, node.submitText("shared").Err, ErrDuplicate)
	node.commitEmptyBlocks(savedDelayBlocks)
	height := node.state.Load().Height + 1
	node.getBlocks().AddBlock(int(height))
	node.SkipTo(newState(height))
	overdue, _ := node.policy.listOverdue(t.Context())
	require.Empty(t, overdue)
	node.takeEntries()
	require.Equal(t, []string{"shared"}, listEntryTexts(node.waitForResend(1)))
}

func TestPanicOfTheWorkLoopEndsRun(t *testing.T) {
	node, _ := openPlainNode(t)
	node.ledger.options.HasKey = func(chain.Address) bool { panic("broken invariant") }
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.Panics(t, func() { _ = node.Run(ctx) })
	require.NoError(t, ctx.Err())
}

func TestEvictionEndsThePositionOfASharedTransactionAtItsOtherOrigin(t *testing.T) {
	options := newOptions(&plainApplication{})
	options.MaxBytes = 8 << 20
	node := openNode(t, options)
	node.maxBlockBytes = 1 << 20
	node.commitBlock()
	backlog := listOmitted(70, 400_000)
	node.deliverStream(append(slices.Clone(backlog), "shared")...)
	node.acceptAll("own")
	require.ErrorIs(t, node.submitText("shared").Err, ErrDuplicate)
	node.commitEmptyBlocks(omittedPassCount)
	require.NotContains(t, toTexts(node.List(100)), backlog[len(backlog)-1])
	node.commitBlock(backlog[:len(backlog)-1]...)
	node.requireReap("own", "shared")
}

// crashSchedule is a network whose nodes crash and lose entries, but keep their disks.
type crashSchedule struct {
	t        *testing.T
	random   *rand.Rand
	nodes    []*testNode
	holders  []int
	inFlight [][]lane.Entry
	// accepted has the texts of each origin in order, and origins the indexes of each text's origins.
	accepted    [][]string
	origins     map[string][]int
	isCommitted map[string]bool
}

func (s *crashSchedule) submitText(index int, text string) {
	node := s.nodes[index]
	if slices.Contains(s.origins[text], index) {
		return
	}
	if !node.submitText(text).IsPending() {
		return
	}
	node.ledger.mutex.Lock()
	commit := node.ledger.log.StartCommit()
	node.ledger.mutex.Unlock()
	require.NoError(s.t, commit.Wait(s.t.Context()))
	s.nodes[s.holders[index]].storeBackup(node, byte(index))
	s.accepted[index], s.origins[text] = append(s.accepted[index], text), append(s.origins[text], index)
}

// isAwaited is false for a text that applications can refuse, since that delays nothing.
func (s *crashSchedule) isAwaited(text string) bool {
	return !s.isCommitted[text] && !strings.HasPrefix(text, "refusable")
}

// commitBlock fails if a transaction passes a predecessor at each of its origins. The earlier position of a shared
// transaction counts. skippingNode, unless nil, gets the block in a snapshot.
func (s *crashSchedule) commitBlock(proposer *testNode, maxBytes int64, skippingNode *testNode) {
	block := proposer.reapTexts(maxBytes)
	for _, text := range block {
		require.False(s.t, s.isCommitted[text], "%q commits twice", text)
		require.True(s.t, slices.ContainsFunc(s.origins[text], func(origin int) bool {
			earlier := s.accepted[origin][:slices.Index(s.accepted[origin], text)]
			return !slices.ContainsFunc(earlier, s.isAwaited)
		}), "%q passes a predecessor at each of the origins %v", text, s.origins[text])
		s.isCommitted[text] = true
	}
	for _, node := range s.nodes {
		if height := node.state.Load().Height + 1; node == skippingNode {
			node.getBlocks().AddBlock(int(height), block...)
			node.SkipTo(newState(height))
		} else {
			node.commitBlock(block...)
		}
		require.NoError(s.t, node.resumeSuspended())
	}
}

func (s *crashSchedule) runStep(step int) {
	index := s.random.IntN(len(s.nodes))
	switch node, choice := s.nodes[index], s.random.IntN(100); {
	case choice < 2:
		prefix := []string{"refusable", "none"}[s.random.IntN(2)]
		node.options.Application.(*plainApplication).refusedPrefix.Store(prefix)
	case choice < 7:
		s.submitText(index, fmt.Sprint("refusable", step))
	case choice < 25:
		s.submitText(index, fmt.Sprint(step))
	case choice < 35:
		if other := s.accepted[s.random.IntN(len(s.nodes))]; len(other) > 0 {
			s.submitText(index, other[len(other)-1])
		}
	case choice < 55:
		count := s.random.IntN(len(s.inFlight[index]) + 1)
		node.deliverEntries(s.inFlight[index][:count]...)
		s.inFlight[index] = s.inFlight[index][count:]
	case choice < 59:
		s.inFlight[index] = s.inFlight[index][s.random.IntN(len(s.inFlight[index])+1):]
	case choice < 60:
		require.NoError(s.t, node.ledger.savePeerItems())
		fallthrough
	case choice < 62:
		s.nodes[index], s.inFlight[index] = node.restartAfterPowerLoss(), nil
	case choice < 63:
		s.holders[index] = (index + 1 + s.random.IntN(len(s.nodes)-1)) % len(s.nodes)
	case choice < 64:
		node.useLanes(func(lanes *testLanes) {
			lanes.sealed = append(lanes.sealed, lanes.origin.Reseal(incarnationCount.Add(1), lanes.height)...)
		})
	case choice < 65:
		s.commitBlock(s.nodes[(index+1)%len(s.nodes)], 10, node)
	case choice < 80:
		node.runWork()
	default:
		s.commitBlock(node, int64(1+s.random.IntN(30)), nil)
	}
	s.sendEntries(s.nodes[index])
}

func (s *crashSchedule) sendEntries(sender *testNode) {
	entries := sender.takeEntries()
	for receiver := range s.nodes {
		s.inFlight[receiver] = append(s.inFlight[receiver], entries...)
	}
}

// commitRemainder runs without faults until every accepted transaction has committed.
func (s *crashSchedule) commitRemainder() {
	for blockCount := 0; slices.ContainsFunc(slices.Concat(s.accepted...), s.isAwaited); blockCount++ {
		require.Less(s.t, blockCount, lifetimeBlocks/2)
		for index, node := range s.nodes {
			node.deliverEntries(s.inFlight[index]...)
			s.inFlight[index] = nil
			node.runWork()
			s.sendEntries(node)
		}
		s.commitBlock(s.nodes[blockCount%len(s.nodes)], 100, nil)
	}
}

func TestRandomCrashesAndSharedTransactionsKeepTheOrderOfEachOrigin(t *testing.T) {
	const nodeCount = 4
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Second) // The logs finish their writes.
				s := &crashSchedule{
					t: t, random: rand.New(rand.NewPCG(seed, 4)), inFlight: make([][]lane.Entry, nodeCount),
					accepted: make([][]string, nodeCount), origins: map[string][]int{}, isCommitted: map[string]bool{},
				}
				for index := range nodeCount {
					s.nodes = append(s.nodes, openNode(t, newOptions(&plainApplication{})))
					s.holders = append(s.holders, (index+1)%nodeCount)
				}
				for step := range 500 {
					s.runStep(step)
				}
				s.commitRemainder()
				require.Greater(t, len(s.isCommitted), 40)
			})
		})
	}
}
