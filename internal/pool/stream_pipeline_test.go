package pool

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
)

func checkEach(
	ctx context.Context, application Application, requests []*abcitypes.RequestCheckTx,
) (responses []*abcitypes.ResponseCheckTx, err error) {
	responses = make([]*abcitypes.ResponseCheckTx, len(requests))
	for index := 0; index < len(requests) && err == nil; index++ {
		responses[index], err = application.CheckTx(ctx, requests[index])
	}
	return responses, err
}

func (a *accountApplication) CheckTxBatch(
	ctx context.Context, requests []*abcitypes.RequestCheckTx,
) ([]*abcitypes.ResponseCheckTx, error) {
	return checkEach(ctx, a, requests)
}

func (a *plainApplication) CheckTxBatch(
	ctx context.Context, requests []*abcitypes.RequestCheckTx,
) ([]*abcitypes.ResponseCheckTx, error) {
	return checkEach(ctx, a, requests)
}

// remoteApplication adds roundTrip to each call, and records the longest one.
type remoteApplication struct {
	Application
	roundTrip, maxCallDuration time.Duration
}

func (a *remoteApplication) CheckTx(
	ctx context.Context, request *abcitypes.RequestCheckTx,
) (*abcitypes.ResponseCheckTx, error) {
	responses, err := a.CheckTxBatch(ctx, []*abcitypes.RequestCheckTx{request})
	return responses[0], err
}

func (a *remoteApplication) CheckTxBatch(
	ctx context.Context, requests []*abcitypes.RequestCheckTx,
) ([]*abcitypes.ResponseCheckTx, error) {
	startTime := time.Now()
	defer func() { a.maxCallDuration = max(a.maxCallDuration, time.Since(startTime)) }()
	time.Sleep(a.roundTrip)
	return checkEach(ctx, a.Application, requests)
}

// listRefusedHeights submits a transaction before each of blockCount blocks, which take only that.
func (n *testNode) listRefusedHeights(blockCount int, interval time.Duration) (heights []int) {
	for height := 1; height <= blockCount; height++ {
		ctx, cancel := context.WithTimeout(n.t.Context(), interval)
		if payment := fmt.Sprint("payment", height); n.SubmitBatch(ctx, toBytes(payment))[0].IsPending() {
			n.commitBlock(payment)
		} else {
			n.commitBlock()
			heights = append(heights, height)
		}
		cancel()
	}
	return heights
}

// A round trip takes 1 ms, as on saturated cores.
func TestBacklogAtARemoteApplicationRefusesNoSubmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := openNode(t, newOptions(&remoteApplication{Application: new(plainApplication), roundTrip: time.Millisecond}))
		node.deliverStream(listOmitted(5000, 0)...)
		require.Empty(t, node.listRefusedHeights(omittedPassCount, 400*time.Millisecond))
	})
}

func TestSlowChecksShortenTheWindowForWhichACommitWaits(t *testing.T) {
	for _, checkDuration := range []time.Duration{3 * time.Millisecond, 50 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			application := &remoteApplication{Application: slowApplication{new(plainApplication), checkDuration}}
			node := openNode(t, newOptions(application))
			node.deliverStream(listOmitted(200, 0)...)
			node.submitAll("payment")
			require.LessOrEqual(t, application.maxCallDuration, max(targetWindowDuration, checkDuration))
		})
	}
}

// Each repeated refusal takes a whole round trip, however cheap the valid transactions of a window are.
func TestRepeatedRefusalsAreChargedTheirRoundTrips(t *testing.T) {
	const roundTrip = 3 * time.Millisecond
	streams := new(streamPool)
	streams.resetChecks(time.Second)
	for _, checkCount := range []int{1, maxWindowCount} {
		for range 8 * durationSmoothingCount {
			streams.recordWindow(checkCount, roundTrip)
		}
	}
	maxCount := int(streams.checkBudget / refusalBudgetDivisor / roundTrip)
	require.True(t, streams.hasRefusalBudget(maxCount-1))
	require.False(t, streams.hasRefusalBudget(maxCount+1))
}

func TestWindowOmitsACommittedTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, application := openPlainNode(t)
		node.commitBlock("committed")
		texts := listOmitted(2*maxWindowCount, 0)
		node.deliverStream(append(texts[:len(texts):len(texts)], "committed", "last")...)
		node.requireReap(append(texts, "last")...)
		require.EqualValues(t, len(texts)+1, application.checkCount.Load())
	})
}

// mixedApplication takes slowCheckDuration for each transaction that starts with "slow", and no time for the others.
type mixedApplication struct{ slowCheckDuration time.Duration }

func (a mixedApplication) CheckTx(
	_ context.Context, request *abcitypes.RequestCheckTx,
) (*abcitypes.ResponseCheckTx, error) {
	if bytes.HasPrefix(request.Tx, []byte("slow")) {
		time.Sleep(a.slowCheckDuration)
	}
	return &abcitypes.ResponseCheckTx{}, nil
}

func TestSlowChecksBehindFastOnesGetTheirOwnWindows(t *testing.T) {
	const slowCheckDuration = 100 * time.Millisecond
	for fastCount := 150; fastCount < 150+maxWindowCount; fastCount++ {
		synctest.Test(t, func(t *testing.T) {
			application := &remoteApplication{Application: mixedApplication{slowCheckDuration}}
			node := openNode(t, newOptions(application))
			texts := listOmitted(fastCount, 0)
			for index := range maxWindowCount {
				texts = append(texts, fmt.Sprint("slow", index))
			}
			node.deliverStream(texts...)
			for _, maxDuration := range []time.Duration{16 * slowCheckDuration, slowCheckDuration, slowCheckDuration} {
				application.maxCallDuration = 0
				node.policy.processItems(t.Context(), true)
				require.LessOrEqual(t, application.maxCallDuration, maxDuration, "fastCount=%d", fastCount)
				node.commitBlock()
			}
		})
	}
}
