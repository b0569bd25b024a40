package pool

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/stream"
)

func openNonceNode(t *testing.T, edits ...func(*Options)) (*testNode, *nonceApplication) {
	application := &nonceApplication{}
	options := newOptions(application)
	for _, edit := range edits {
		edit(&options)
	}
	return openNode(t, options), application
}

func limitCount(count int) func(*Options) {
	return func(options *Options) { options.MaxTransactions = count }
}

func TestReapInOrderOfArrivalAndNonceUpToGap(t *testing.T) {
	node, _ := openNonceNode(t)
	node.deliverTexts(1, "1 1 0", "2 0 0", "1 0 0", "1 3 0", "3 1 0")
	node.submitAll("4 0 0")
	node.requireReap("2 0 0", "1 0 0", "1 1 0")
	require.Equal(t, []string{"2 0 0", "1 0 0"}, node.reapTexts(2*(5+blockOverheadBytes)))
	node.echoEntries()
	node.commitBlock("1 0 0", "1 1 9", "1 2 9", "2 0 0")
	node.requireReap("1 3 0", "4 0 0")

	node.commitEmptyBlocks(lifetimeBlocks)
	count, size := node.Size()
	require.Equal(t, [3]int{}, [3]int{count, int(size), len(node.policy.(*noncePool).accounts)})
}

func TestFullBlockTakesTheHighestFeesPerByte(t *testing.T) {
	node, _ := openNonceNode(t)
	large, afterLarge := padText(1000, 1, 0, 50), padText(10, 1, 1, 50)
	cheap, expensive := padText(10, 2, 0, 1), padText(10, 3, 0, 2)
	node.deliverTexts(1, large, afterLarge, cheap, expensive)
	require.Equal(t, []string{expensive}, node.reapTexts(15))
	require.Equal(t, []string{cheap, expensive}, node.reapTexts(30))
	require.Equal(t, []string{large, cheap, expensive}, node.reapTexts(31))
	node.requireReap(large, afterLarge, cheap, expensive)
}

func TestBlockTakesOneTransactionPerNonceWithinTheBalance(t *testing.T) {
	node, _ := openNonceNode(t)
	node.acceptAll("1 0 1")
	node.deliverTexts(1, "1 0 600", "1 1 300", "1 2 300")
	node.requireReap("1 0 600", "1 1 300")
	node.commitBlock("1 0 600", "1 1 300")
	node.requireDropped("1 0 1", DropNonceUsed)
	node.requireReap("1 2 300")
}

func TestEachSignatureIsVerifiedOnceAndNoStateIsRead(t *testing.T) {
	node, application := openNonceNode(t)
	node.deliverTexts(1, "1 0 0", "2 0 0")
	node.deliverTexts(2, "2 0 0")
	node.runWork()
	node.runWork()
	require.Zero(t, application.checkCount.Load())
	own := node.acceptAll("3 0 0")
	sealed := toLaneEntries(stream.Entry{Transactions: toBytes("4 0 0")})
	require.True(t, node.policy.checkEntries(sealed)[0].IsValid)
	node.requireReap("1 0 0", "2 0 0", "3 0 0")
	node.deliverEntries(append(sealed, own...)...)
	node.requireReap("1 0 0", "2 0 0", "3 0 0", "4 0 0")
	require.EqualValues(t, 4, application.verifiedCount.Load())
	require.Equal(t, []bool{true, true, false},
		node.FindVerified([]chain.Hash{hashText("1 0 0"), hashText("4 0 0"), hashText("5 0 0")}))

	// The block comes before the verification, and another copy long after it.
	node.deliverTexts(1, "5 0 0")
	require.Equal(t, []bool{true}, node.FindVerified([]chain.Hash{hashText("5 0 0")}))
	node.commitBlock("5 0 0")
	node.commitBlock()
	node.deliverEntries(toLaneEntries(stream.Entry{Transactions: toBytes("5 0 0")})...)
	node.runWork()
	require.EqualValues(t, 5, application.verifiedCount.Load())
}

func TestVerificationWaitsForFullBatchOrAge(t *testing.T) {
	node, application := openNonceNode(t)
	for nonce := range verifyBatchSize + 1 {
		node.deliverTexts(1, fmt.Sprint(1, nonce, 0))
	}
	for range verifyAge {
		node.runWork()
		require.EqualValues(t, verifyBatchSize, application.verifiedCount.Load())
		node.commitBlock()
	}
	node.runWork()
	require.EqualValues(t, verifyBatchSize+1, application.verifiedCount.Load())
}

func TestProposalWaitsForNoBacklogOfSignatures(t *testing.T) {
	node, _ := openNonceNode(t)
	for nonce := range 2 * maxReapSignatures {
		node.deliverTexts(1, fmt.Sprint(1, nonce, 0))
	}
	require.Len(t, node.reapTexts(1<<20), maxReapSignatures)
	node.policy.processItems(t.Context(), true)
	require.Len(t, node.reapTexts(1<<20), 2*maxReapSignatures)
}

func TestForgedBatchCostsOneFailureAndIsReported(t *testing.T) {
	node, application := openNonceNode(t)
	for sender := range 100 {
		node.deliverTexts(7, fmt.Sprint(sender, 0, 9, " forged"))
	}
	node.deliverTexts(7, "2 0 0")
	node.deliverTexts(1, "1 0 0", "2 0 0")
	require.Equal(t, []bool{false}, node.FindVerified([]chain.Hash{hashText("0 0 9 forged")}))
	node.requireReap("2 0 0", "1 0 0")
	require.EqualValues(t, 3, application.verifiedCount.Load())
	node.useLanes(func(lanes *testLanes) { require.Equal(t, []batch.LaneID{{Epoch: 7}}, lanes.forged) })
}

func TestOwnerRefusesForgeriesAndPricesOnlyPaidBytes(t *testing.T) {
	node, application := openNonceNode(t)
	application.refusedPrefix.Store("9")
	verdicts := node.policy.checkEntries(toLaneEntries(
		stream.Entry{Transactions: toBytes("1 0 5", "2 0 5 forged")}, stream.Entry{Transactions: toBytes("3 0 5", "4 0 9")},
		stream.Entry{Transactions: toBytes("5 0 5", "9 0 9")}, stream.Entry{Transactions: toBytes("9 1 9")}))
	require.False(t, verdicts[0].IsValid)
	require.Equal(t, []lane.Verdict{
		{IsValid: true, Price: priceUnitBytes}, {IsValid: true, Price: priceUnitBytes / 2}, {IsValid: true},
	}, verdicts[1:])
	node.commitEmptyBlocks(sharedBlocks + 1)
	require.Empty(t, node.List(10), "no batch has delivered them")
}

func TestTransactionOfAnOriginThatIsAheadIsCheckedAgain(t *testing.T) {
	node, application := openNonceNode(t)
	application.refusedPrefix.Store("1")
	node.deliverTexts(1, "1 0 0", "10 0 0")
	node.requireReap()
	application.refusedPrefix.Store("10")
	node.commitEmptyBlocks(indexAge)
	node.runWork()
	require.Equal(t, toBytes("1 0 0"), node.List(10))
	node.requireReap("1 0 0")
}

func TestRefuseWithSpecificError(t *testing.T) {
	node, _ := openNonceNode(t, limitCount(16), func(options *Options) { options.MaxTransactionBytes = 10 })
	results := node.SubmitBatch(t.Context(), toBytes("1 0 600", "1 0 600", "1 0 1", "1 1 401", "1 1 00000000", "malformed",
		"1 1 400", "1 2 0", "3 65 0"))
	for index, expected := range []error{
		nil, ErrDuplicate, ErrNonceTaken, ErrBalanceCommitted, ErrTooLarge, nil, nil, ErrSenderLimit, ErrNonceGap,
	} {
		require.ErrorIs(t, results[index].Err, expected, "transaction %d", index)
	}
	require.Equal(t, "malformed", results[5].Response.Log)
	for sender := range 14 {
		node.submitAll(fmt.Sprint(10+sender, 0, 0))
	}
	require.ErrorIs(t, node.submitText("2 0 0").Err, ErrFull)
	node.useLanes(func(lanes *testLanes) { lanes.err = lane.ErrBacklogFull })
	require.ErrorIs(t, node.submitText("2 0 9").Err, ErrCongested)
	node.waitingCount.Store(maxWaitingTransactions)
	require.ErrorIs(t, node.submitText("2 0 9").Err, ErrBusy)
}

// requireSufficientFee checks that the refusal of a fee of 1 names the lowest fee that the node admits.
func requireSufficientFee(t *testing.T, node *testNode, size int) string {
	err := node.submitText(padText(size, 200, 0, 1)).Err
	require.ErrorIs(t, err, ErrCongested)
	fee, err := strconv.Atoi(regexp.MustCompile(`fee of at least (\d+)`).FindStringSubmatch(err.Error())[1])
	require.NoError(t, err)
	require.ErrorIs(t, node.submitText(padText(size, 200, 0, fee-1)).Err, ErrCongested)
	node.submitAll(padText(size, 200, 0, fee))
	return padText(size, 200, 0, fee)
}

func TestFullLanesNameASufficientFeeBeforeTheSignatureCheck(t *testing.T) {
	node, application := openNonceNode(t)
	node.useLanes(func(lanes *testLanes) { lanes.minPrice = computePrice(make([]byte, 180), 7) + 1 })
	requireSufficientFee(t, node, 333)
	require.EqualValues(t, 1, application.verifiedCount.Load())

	results := node.SubmitBatch(t.Context(), toBytes(padText(180, 1, 0, 1), padText(180, 1, 1, 100)))
	require.ErrorIs(t, results[0].Err, ErrCongested)
	require.ErrorIs(t, results[1].Err, ErrNonceGap)
}

func TestEveryAcceptedTransactionCommitsUnderOverload(t *testing.T) {
	const blockCapacity, size, senderCount, overloadBlocks = 10, 4000, 80, 45
	node, _ := openNonceNode(t)
	nonces, acceptedHeights := make([]int, senderCount), map[string]int{}
	for height := 1; height <= 150; height++ {
		for sender := 0; sender < senderCount && height <= overloadBlocks; sender++ {
			for _, accepted := range node.submitAny(padText(size, sender, nonces[sender], 1)) {
				acceptedHeights[accepted] = height
				nonces[sender]++
			}
		}
		var expensive []string
		if height == 10 {
			expensive = []string{requireSufficientFee(t, node, size)}
			acceptedHeights[expensive[0]] = height
		}
		node.echoEntries()
		block := node.reapTexts(blockCapacity * (size + blockOverheadBytes))
		require.Subset(t, block, expensive)
		require.True(t, height > overloadBlocks || len(block) == blockCapacity, "block %d is not full", height)
		node.commitBlock(block...)
		for _, committed := range block {
			require.LessOrEqual(t, height-acceptedHeights[committed], 40)
			delete(acceptedHeights, committed)
		}
	}
	require.Zero(t, len(acceptedHeights), "accepted transactions that never committed")
	node.submitAll(padText(size, 0, nonces[0], 1))
}

func TestNonceGapHarmsOnlyItsSender(t *testing.T) {
	node, _ := openNonceNode(t, limitCount(1000))
	for sender := range 30 {
		for nonce := 1; nonce <= 70; nonce++ {
			node.submitAny(fmt.Sprint(sender, nonce, 0))
		}
	}
	for sender := 100; sender < 250; sender++ {
		node.submitAll(fmt.Sprint(sender, 0, 0), fmt.Sprint(sender, 1, 0))
	}
}

func TestOneSenderCannotFillThePool(t *testing.T) {
	node, _ := openNonceNode(t, func(options *Options) { options.MaxBytes = 1 << 20 })
	for nonce := range 20 {
		node.submitAny(padText(65_000, 1, nonce, 0))
	}
	node.submitAll(padText(65_000, 2, 0, 0))
}

func TestOtherOriginsFillANonceGap(t *testing.T) {
	node, _ := openNonceNode(t)
	node.submitAll("2 1 0")
	require.Equal(t, new(uint64(0)), node.GetStatus(hashText("2 1 0")).MissingNonce)
	node.deliverTexts(1, "2 0 0")
	require.Nil(t, node.GetStatus(hashText("2 1 0")).MissingNonce)
	for nonce := range 2 * maxNonceGap {
		node.deliverTexts(1, fmt.Sprint(1, nonce, 0))
	}
	node.submitAll(fmt.Sprint(1, 2*maxNonceGap, 0))
}

func TestClosedGapReleasesItsQuotaWithoutABlock(t *testing.T) {
	node, _ := openNonceNode(t, limitCount(3*shareDivisor))
	node.submitAll("1 1 0", "1 2 0", "2 1 0")
	require.Empty(t, node.submitAny("3 1 0"))
	node.submitAll("1 0 0", "3 1 0", "4 1 0")
	require.Empty(t, node.submitAny("5 1 0"))
}

func TestHigherFeesKeepEvictingWithoutABlock(t *testing.T) {
	node, _ := openNonceNode(t, limitCount(2))
	node.submitAll("1 0 1", "2 0 1", "3 0 3", "4 0 2", "5 0 9")
	require.Empty(t, node.submitAny("6 0 3"))
	require.Equal(t, toBytes("3 0 3", "5 0 9"), node.List(10))
	node.requireDropped("4 0 2", DropEvicted)
}

func TestReorderedTransactionStaysPending(t *testing.T) {
	node, _ := openNonceNode(t)
	node.acceptAll("1 0 0", "1 1 0")
	node.commitBlock("1 1 0", "1 0 0")
	node.requireReap("1 1 0")
}

func TestInvalidatedTransactionReleasesItsSenderAtOnce(t *testing.T) {
	node, application := openNonceNode(t)
	node.acceptAll("1 0 0 undelegate", "1 1 0 withdraw", "1 2 0 transfer")
	application.refusedPrefix.Store("1 1 0 withdraw")
	node.commitBlock("1 0 0 undelegate")
	require.Empty(t, node.List(math.MaxInt))
	node.requireDropped("1 1 0 withdraw", DropInvalid)
	node.requireDropped("1 2 0 transfer", DropNonceGap)
	node.submitAll("1 1 0 transfer")
}

func TestEveryDropIsCountedAndExplained(t *testing.T) {
	node, _ := openNonceNode(t)
	node.acceptAll("1 0 0 committed", "2 0 0 replaced", "3 5 0 gap", "4 0 0 ignored")
	node.commitBlock("1 0 0 committed", "2 0 0 other")
	require.Zero(t, node.GetStatus(hashText("1 0 0 committed")))
	node.requireDropped("2 0 0 replaced", DropNonceUsed)
	node.isBehind.Store(true)
	node.commitEmptyBlocks(lifetimeBlocks + 1)
	require.Len(t, node.List(10), 2, "missed blocks age nothing")
	node.isBehind.Store(false)
	node.commitEmptyBlocks(gapLifetimeBlocks)
	node.requireDropped("3 5 0 gap", DropNonceGap)
	node.commitEmptyBlocks(lifetimeBlocks - gapLifetimeBlocks)
	node.requireDropped("4 0 0 ignored", DropExpired)
	require.Equal(t, map[DropReason]uint64{DropNonceUsed: 1, DropNonceGap: 1, DropExpired: 1}, node.CountDrops())

	node.submitAll("4 0 0 ignored")
	require.Equal(t, Status{Transaction: []byte("4 0 0 ignored")}, node.GetStatus(hashText("4 0 0 ignored")))
}

func TestOriginResendsWhatBlocksPassOver(t *testing.T) {
	origin, _ := openNonceNode(t)
	origin.acceptAll("1 0 0", "2 1 0")
	var resendHeights []int
	for height := 1; height <= 30; height++ {
		origin.commitBlock()
		if entries := origin.echoEntries(); len(entries) > 0 {
			require.Equal(t, []string{"1 0 0"}, listEntryTexts(entries))
			resendHeights = append(resendHeights, height)
		}
	}
	require.Equal(t, []int{6, 12, 24}, resendHeights)
}

func TestSecondOriginTakesOverADuplicate(t *testing.T) {
	node, _ := openNonceNode(t)
	node.deliverTexts(1, "1 0 0")
	node.requireReap("1 0 0")
	require.ErrorIs(t, node.submitText("1 0 0").Err, ErrDuplicate)
	node.acceptAll()
	node.requireReap("1 0 0")
	restarted := node.restartAfterPowerLoss()
	restarted.runWork()
	require.Equal(t, []string{"1 0 0"}, listEntryTexts(restarted.takeEntries()))
}

func TestReplicatedDuplicateCrossesNoLaneUntilOverdue(t *testing.T) {
	node, _ := openNonceNode(t)
	entries := toLaneEntries(stream.Entry{Incarnation: 1, Transactions: toBytes("1 0 0", "2 0 0", "3 0 0")})
	node.deliverEntries(entries...)
	node.runWork()
	require.ErrorIs(t, node.submitText("1 0 0").Err, ErrDuplicate)
	require.ErrorIs(t, node.submitText("2 0 0").Err, ErrDuplicate)
	require.ErrorIs(t, node.Replicate(newCanceledContext(), nil), ErrNoBackup, "a batch is on no disk")
	require.Empty(t, node.echoEntries())
	require.NoError(t, node.Replicate(t.Context(), nil))
	restarted := node.restartAfterPowerLoss()
	restarted.runWork()
	require.Equal(t, []string{"1 0 0", "2 0 0"}, listEntryTexts(restarted.takeEntries()))

	node.commitBlock("2 0 0")
	for range sharedBlocks {
		node.commitBlock()
	}
	require.Equal(t, []string{"1 0 0"}, listEntryTexts(node.takeEntries()))
	require.ErrorIs(t, node.submitText("3 0 0").Err, ErrDuplicate)
	require.Equal(t, []string{"3 0 0"}, listEntryTexts(node.takeEntries()), "an old copy proves nothing")
}

func TestRepeatedTransactionIsVerifiedOnce(t *testing.T) {
	node, application := openNonceNode(t)
	node.deliverTexts(1, "1 0 0")
	node.requireReap("1 0 0")
	require.ErrorIs(t, node.submitText("1 0 0").Err, ErrDuplicate)
	require.EqualValues(t, 1, application.verifiedCount.Load())
}

func TestHalfFullPoolEvictsGapsAndLowFeesOfOtherOrigins(t *testing.T) {
	const size, maxBlockBytes = 5000, 16_000
	node, _ := openNonceNode(t, func(options *Options) { options.MaxBytes = maxBlockBytes })
	node.acceptAll("250 0 0")
	gap, expensive := padText(size, 251, 1, 900), padText(size, 252, 0, 2)
	for sender := range 60 {
		node.deliverTexts(1, padText(size, sender, 0, 1))
	}
	node.deliverTexts(1, gap, expensive)
	node.policy.(*noncePool).indexAllItems()
	state := newState(1)
	state.Params.MaxBlockBytes = maxBlockBytes
	node.Update(state, Block{})
	require.False(t, node.ledger.isHalfFull())
	require.Equal(t, []bool{true, false, true},
		node.FindVerified([]chain.Hash{hashText("250 0 0"), hashText(gap), hashText(expensive)}))
}

// requireConsistentAccounts compares what the pool maintains incrementally with a computation from its items.
func requireConsistentAccounts(t *testing.T, pool *noncePool) {
	var localUsage, gapUsage usage
	for _, owner := range pool.accounts {
		gapNonce := owner.nextNonce
		for _, pending := range owner.items {
			if pending.nonce == gapNonce {
				gapNonce++
			}
			require.False(t, pending.isRemoved)
			require.Equal(t, pending.nonce > gapNonce, pending.rank == gapRank)
			if pending.local != nil {
				if localUsage.addItem(pending, 1); pending.nonce > gapNonce {
					gapUsage.addItem(pending, 1)
				}
			}
		}
		require.Equal(t, gapNonce, owner.gapNonce)
	}
	require.Equal(t, [2]usage{localUsage, gapUsage}, [2]usage{pool.localUsage, pool.gapUsage})
}

func TestRandomSchedulesProposeOnlyWhatExecutes(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		node, application := openNonceNode(t, func(options *Options) { options.MaxBytes = 1000 })
		for range 200 {
			sender := byte(random.IntN(3 + 20*random.IntN(2)))
			nonce := application.GetNextNonces([][20]byte{{sender}})[0] + uint64(random.IntN(1+4*random.IntN(2)))
			text := padText(20+random.IntN(2)*random.IntN(90), sender, nonce, 20*random.IntN(4))
			switch random.IntN(12) {
			case 0:
				node.echoEntries()
				block := node.reapTexts(int64(random.IntN(300)))
				node.commitBlock(block...)
				for _, committed := range block {
					require.Nil(t, node.ledger.byHash.findItem(hashText(committed)), "seed=%d", seed)
					require.Nil(t, node.GetStatus(hashText(committed)).Drop, "seed=%d", seed)
				}
			case 1, 2, 3:
				node.deliverTexts(1, text)
				node.reapTexts(1)
			default:
				node.submitAny(text)
			}
			requireConsistentAccounts(t, node.policy.(*noncePool))
		}
	}
}

func TestBlockTakesOnlyBatchesThatHaveSpread(t *testing.T) {
	withNonces, _ := openNonceNode(t)
	plain, _ := openPlainNode(t)
	for node, expected := range map[*testNode][]string{withNonces: {"1 0 0", "2 0 0"}, plain: {"1 0 0"}} {
		node.deliverTexts(1, "1 0 0")
		node.deliverTexts(2, "1 1 0")
		node.deliverTexts(1, "1 2 0", "2 0 0")
		node.useLanes(func(lanes *testLanes) { lanes.tips = lane.SpreadTips{{Epoch: 1}: 1, {Epoch: 2}: 0} })
		node.requireReap(expected...)
		node.useLanes(func(lanes *testLanes) { lanes.tips[batch.LaneID{Epoch: 2}] = 1 })
		node.requireReap("1 0 0", "1 1 0", "1 2 0", "2 0 0")
	}
}
