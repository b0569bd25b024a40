package pool

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// accountApplication reads "ACCOUNT SEQUENCE", and accepts any text that starts with "omitted".
type accountApplication struct {
	checked, committed map[string]int
	// onCheck precedes each check. While isFull is set, a check advances the sequence and then refuses.
	onCheck func()
	isFull  bool
}

func newAccountApplication() *accountApplication {
	return &accountApplication{checked: map[string]int{}, committed: map[string]int{}, onCheck: func() {}}
}

func isOmitted(text string) bool { return strings.HasPrefix(text, "omitted") }

func advanceSequence(sequences map[string]int, text string) (isValid bool) {
	var account string
	var sequence int
	if _, err := fmt.Sscan(text, &account, &sequence); err != nil || sequences[account] != sequence {
		return false
	}
	sequences[account]++
	return true
}

func (a *accountApplication) CheckTx(
	_ context.Context, request *abcitypes.RequestCheckTx,
) (*abcitypes.ResponseCheckTx, error) {
	switch a.onCheck(); {
	case !isOmitted(string(request.Tx)) && !advanceSequence(a.checked, string(request.Tx)):
		return &abcitypes.ResponseCheckTx{Code: 32}, nil
	case a.isFull && strings.HasPrefix(string(request.Tx), "client"):
		return &abcitypes.ResponseCheckTx{Code: 20}, nil
	}
	return &abcitypes.ResponseCheckTx{}, nil
}

func (a *accountApplication) commitBlock(t testing.TB, texts []string) {
	for _, text := range texts {
		require.True(t, advanceSequence(a.committed, text), "%q fails in the block %q", text, texts)
	}
	a.checked = maps.Clone(a.committed)
}

// proposeBlock commits at each of nodes what PrepareProposal keeps of a request of maxBytes.
func (n *testNode) proposeBlock(maxBytes int64, nodes ...*testNode) (block []string) {
	block = slices.DeleteFunc(n.reapTexts(maxBytes), isOmitted)
	for _, node := range nodes {
		node.commitBlock(block...)
	}
	return block
}

func listOmitted(count, size int) (texts []string) {
	for index := range count {
		texts = append(texts, padText(size, "omitted", size, index))
	}
	return texts
}

func (n *testNode) deliverStream(texts ...string) {
	origin := stream.NewOrigin(incarnationCount.Add(1))
	for _, transaction := range toBytes(texts...) {
		origin.Append(transaction)
	}
	n.deliverEntries(toLaneEntries(origin.Seal(n.state.Load().Height)...)...)
}

func TestSequenceBehindAnOmittedBacklogMakesNoSuccessorValid(t *testing.T) {
	node := openNode(t, newOptions(newAccountApplication()))
	node.deliverStream(append(listOmitted(10, 100), "a 0")...)
	node.acceptAll("a 1", "b 0")
	var committed []string
	for range 2 * omittedPassCount {
		committed = append(committed, node.proposeBlock(500, node)...)
	}
	require.Equal(t, []string{"b 0"}, committed)
	require.Empty(t, node.CountDrops())
}

func TestProposerWithAnOmittedBacklogTakesOtherOrigins(t *testing.T) {
	node := openNode(t, newOptions(newAccountApplication()))
	node.acceptAll(listOmitted(10, 100)...)
	for range omittedPassCount {
		node.proposeBlock(500, node)
	}
	node.deliverTexts(1, "b 0")
	node.acceptAll("a 0")
	node.deliverTexts(1, "a 1", "b 1")
	require.Equal(t, []string{"b 0"}, node.proposeBlock(500, node))
	require.Equal(t, []string{"b 1"}, node.proposeBlock(500, node))
}

func TestTransactionBehindAnOmittedBacklogTakesItsPositionAtASecondNode(t *testing.T) {
	node, _ := openPlainNode(t)
	node.deliverStream(append(listOmitted(10, 100), "shared", "held")...)
	for range omittedPassCount {
		node.proposeBlock(500, node)
	}
	require.ErrorIs(t, node.submitText("shared").Err, ErrDuplicate)
	node.acceptAll("own")
	require.Equal(t, []string{"shared", "own"}, slices.Concat(node.proposeBlock(500, node), node.proposeBlock(500, node)))
}

func TestOmittedBacklogInManyStreamsStopsNoOtherOrigin(t *testing.T) {
	backlog := listOmitted(100, 100)
	for name, listStream := range map[string]func(index int) []string{
		"repeated": func(int) []string { return backlog },
		"divided":  func(index int) []string { return backlog[index%10*10:][:10] },
	} {
		node, _ := openPlainNode(t)
		node.deliverStream(backlog...)
		for index := range 2 * maxStreamCount {
			node.deliverStream(listStream(index)...)
		}
		node.deliverStream(append(slices.Clone(backlog), "held")...)
		for range omittedPassCount {
			node.proposeBlock(2500, node)
		}
		node.deliverTexts(1, "payment")
		require.Equal(t, []string{"payment"}, node.proposeBlock(2500, node), name)
	}
}

func TestOmittedBacklogTakesOnlyItsShareOfEachLimit(t *testing.T) {
	const maxBlockBytes = 1 << 20
	for name, test := range map[string]struct {
		backlog       []string
		maxGas        int64
		checkDuration time.Duration
	}{
		"bytes":      {backlog: listOmitted(600, 2000)},
		"count":      {backlog: listOmitted(maxBlockBytes/100, 0)},
		"gas":        {backlog: listOmitted(1, 100), maxGas: 100},
		"check time": {backlog: listOmitted(500, 0), checkDuration: 3 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := openNode(t, newOptions(slowApplication{new(plainApplication), test.checkDuration}))
				node.maxGas, node.maxBlockBytes = test.maxGas, maxBlockBytes
				node.commitBlock()
				node.deliverStream(test.backlog...)
				for range omittedPassCount {
					node.policy.processItems(t.Context(), true)
					node.commitBlock()
				}
				node.deliverTexts(1, "payment")
				node.policy.receiveDeliveries()
				node.commitBlock()
				startTime := time.Now()
				node.policy.processItems(t.Context(), true)
				require.Less(t, time.Since(startTime), time.Second, "the next block would restart the checks")
				request := node.reapTexts(maxBlockBytes)
				require.Contains(t, request, "payment")
				require.Less(t, len(request), maxBlockBytes/100*95/100)
				require.Less(t, len(strings.Join(request, "")), maxBlockBytes*95/100)
			})
		})
	}
}

type slowApplication struct {
	Application
	checkDuration time.Duration
}

func (a slowApplication) CheckTx(
	ctx context.Context, request *abcitypes.RequestCheckTx,
) (*abcitypes.ResponseCheckTx, error) {
	time.Sleep(a.checkDuration)
	return a.Application.CheckTx(ctx, request)
}

func TestTransactionsThatExceedTheirSharesTakeTurns(t *testing.T) {
	node, _ := openPlainNode(t)
	node.maxGas = 100
	node.commitBlock()
	omitted, valid := padText(100, "omitted"), padText(100, "valid")
	node.deliverTexts(1, omitted)
	node.deliverTexts(1, valid)
	var committed []string
	for range omittedPassCount + 2*oversizePeriod {
		committed = append(committed, node.proposeBlock(1<<20, node)...)
	}
	require.Equal(t, []string{valid}, committed)
}

func TestOmittedBacklogsDoNotFillThePool(t *testing.T) {
	options := newOptions(&plainApplication{})
	options.MaxBytes = 8 << 20
	node := openNode(t, options)
	node.maxBlockBytes = 1 << 20
	node.commitBlock()
	origin, _ := openPlainNode(t)
	node.deliverEntries(origin.acceptAll(listOmitted(80, 400_000)...)...)
	node.deliverStream(listOmitted(10, 400_001)...)
	node.runWork()
	require.ErrorIs(t, node.submitText("payment").Err, ErrCongested)
	node.commitEmptyBlocks(omittedPassCount)
	node.acceptAll("payment")
	node.deliverEntries(origin.acceptAll("successor of an evicted one")...)
	node.runWork()
	require.NotContains(t, toTexts(node.List(1000)), "successor of an evicted one")
}

func TestRedeliveredTransactionPrecedesItsNewSuccessor(t *testing.T) {
	proposer, application := openPlainNode(t)
	application.refusedPrefix.Store("first")
	proposer.deliverTexts(1, "first")
	for range promptRetryCount {
		proposer.requireReap()
		proposer.commitBlock()
	}
	proposer.requireReap() // The checks of this block pass over it.
	application.refusedPrefix.Store("none")
	proposer.deliverTexts(1, "first", "second")
	proposer.requireReap("first", "second")
}

func TestLaggingNodeKeepsWhatALaterBlockSizePermits(t *testing.T) {
	node, _ := openPlainNode(t)
	large := padText(600_000, "large")
	node.deliverEntries(toLaneEntries(stream.Entry{Height: 2, Transactions: toBytes(large, "small")})...)
	node.runWork()
	for _, node.maxBlockBytes = range []int64{1 << 20, 4 << 20} {
		node.commitBlock()
	}
	node.requireReap(large, "small")
}

func TestCheckWithoutSubmissionMakesNoProposalInvalid(t *testing.T) {
	node := openNode(t, newOptions(newAccountApplication()))
	require.True(t, node.CheckTransaction(t.Context(), []byte("a 0")).IsPending())
	node.deliverTexts(1, "a 1")
	node.requireReap()
}

func TestCheckStateFromBeforeARestartMakesNoProposalInvalid(t *testing.T) {
	node := openNode(t, newOptions(newAccountApplication()))
	node.deliverTexts(1, "a 0")
	node.requireReap("a 0")
	node = node.restartAfterPowerLoss()
	node.deliverTexts(1, "a 1")
	require.Empty(t, node.proposeBlock(500, node))
	node.deliverTexts(1, "a 0", "a 1")
	node.requireReap("a 0", "a 1")
}

func TestClientGetsTheFirstRefusal(t *testing.T) {
	hosts, application := p2ptest.NewHosts(t, 2), newAccountApplication()
	node := openNodeOnHost(t, newOptions(application), hosts[0])
	openNodeOnHost(t, newOptions(&plainApplication{}), hosts[1])
	p2ptest.Start(t, hosts...)
	checkCount := 0
	application.isFull, application.onCheck = true, func() {
		if checkCount++; checkCount == 1 {
			node.deliverTexts(1, "other 0")
		}
	}
	require.EqualValues(t, 20, node.submitText("client 0").Response.Code)
}

// Clients spread sequences over nodes, beside omitted backlogs. Entries arrive in any order, also during the checks of
// a proposal. accountApplication.commitBlock fails if a block lacks a predecessor.
func TestRandomSchedulesProposeNoSequenceWithoutItsPredecessor(t *testing.T) {
	const nodeCount = 3
	committedCount := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 3))
		nodes, inFlight, sequences := make([]*testNode, nodeCount), make([][]lane.Entry, nodeCount), map[string]int{}
		deliverEntry := func(index int) {
			if count := len(inFlight[index]); count > 0 {
				position := random.IntN(min(count, 3))
				nodes[index].deliverEntries(inFlight[index][position])
				nodes[index].policy.receiveDeliveries()
				inFlight[index] = slices.Delete(inFlight[index], position, position+1)
			}
		}
		for index := range nodes {
			application := newAccountApplication()
			application.onCheck = func() { deliverEntry(index) }
			nodes[index] = openNode(t, newOptions(application))
		}
		for step := range 400 {
			index := random.IntN(nodeCount)
			switch node, choice := nodes[index], random.IntN(100); {
			case choice < 50:
				account := fmt.Sprint("account", random.IntN(4))
				sequences[account] += len(node.submitAny(fmt.Sprint(account, " ", sequences[account])))
			case choice < 54 && index == 0:
				node.submitAll(padText(100, "omitted", step))
			case choice < 80:
				deliverEntry(index)
			default:
				committedCount += len(node.proposeBlock(int64(100+random.IntN(200)), nodes...))
				node.runWork()
			}
			entries := nodes[index].takeEntries()
			for receiver := range nodes {
				inFlight[receiver] = append(inFlight[receiver], entries...)
			}
		}
	}
	require.Greater(t, committedCount, 1000)
}

// Another origin's application is less strict, or that origin is faulty. A check takes 3 ms, and a block a second.
func TestRefusedBacklogLeavesCheckTimeToOtherOrigins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		application := new(plainApplication)
		application.refusedPrefix.Store("omitted")
		node := openNode(t, newOptions(slowApplication{application, 3 * time.Millisecond}))
		node.deliverStream(listOmitted(3000, 0)...)
		var lateHeights []int
		for height := 1; height <= 100; height++ {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			payment := fmt.Sprint("payment", height)
			if node.SubmitBatch(ctx, toBytes(payment))[0].IsPending() {
				node.commitBlock(payment)
			} else {
				node.commitBlock()
				lateHeights = append(lateHeights, height)
			}
			cancel()
		}
		require.LessOrEqual(t, len(lateHeights), omittedPassCount, "lateHeights=%v", lateHeights)
	})
}

// After a restart, each origin's stream arrives as a whole. The first sequence can arrive after many refusals.
func TestSequencesThatAlternateBetweenOriginsCommitTogether(t *testing.T) {
	const originCount, sequenceCount = 3, 600
	for _, delayBlocks := range []int{0, promptRetryCount + 1} {
		application, checkCount := newAccountApplication(), 0
		application.onCheck = func() { checkCount++ }
		synctest.Test(t, func(t *testing.T) {
			node := openNode(t, newOptions(application))
			for origin := range originCount {
				var texts []string
				for sequence := 1 + origin; sequence < sequenceCount; sequence += originCount {
					texts = append(texts, fmt.Sprint("a ", sequence))
				}
				node.deliverStream(texts...)
			}
			for range delayBlocks {
				require.Empty(t, node.proposeBlock(1<<20, node))
			}
			node.deliverTexts(1, "a 0")
			checkCount = 0
			for range retryIntervalBlocks {
				time.Sleep(time.Second)
				node.proposeBlock(1<<20, node)
			}
			require.Equal(t, sequenceCount, application.committed["a"], "delayBlocks=%d", delayBlocks)
			require.Less(t, checkCount, 5*sequenceCount, "delayBlocks=%d", delayBlocks)
		})
	}
}
