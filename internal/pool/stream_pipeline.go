package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// A block's Commit waits for one window of checks. A window has as many as have lately fit in targetWindowDuration,
	// and at most maxWindowCount.
	targetWindowDuration = 20 * time.Millisecond
	maxWindowCount       = 32
	// The first check of a transaction may be slow, so it counts as unknownCheckDuration.
	unknownCheckDuration = targetWindowDuration / 16
)

// PipelinedApplication is an Application in another process. On a busy host, a round trip to it takes far longer than a
// check, so that one for each transaction would not recheck the pool between two blocks.
type PipelinedApplication interface {
	// CheckTxBatch executes requests in order, within one round trip. It returns a response for each, or an error.
	CheckTxBatch(ctx context.Context, requests []*abcitypes.RequestCheckTx) ([]*abcitypes.ResponseCheckTx, error)
}

// checkWindow is the consecutive checks of one round trip. It copies the fields that are needed outside the mutex.
type checkWindow struct {
	items    []*item
	requests []*abcitypes.RequestCheckTx
	// unsearchedHashes has the hash of each item that a block may hold, and otherwise nil.
	unsearchedHashes []*chain.Hash
	expectedDuration time.Duration
}

func (i *item) estimateCheckDuration() time.Duration {
	return cmp.Or(i.checkDuration, unknownCheckDuration)
}

func (w *checkWindow) addItem(added *item) {
	request := &abcitypes.RequestCheckTx{Tx: added.transaction, Type: abcitypes.CheckTxType_New}
	if added.checkedFor != 0 && added.refusalCount == 0 {
		request.Type = abcitypes.CheckTxType_Recheck
	}
	var unsearchedHash *chain.Hash
	if added.checkedFor == 0 && added.local == nil { // A faulty origin can state a height above that of its block.
		unsearchedHash = &added.hash
	}
	w.items, w.requests = append(w.items, added), append(w.requests, request)
	w.unsearchedHashes = append(w.unsearchedHashes, unsearchedHash)
	w.expectedDuration += added.estimateCheckDuration()
}

// extendWindow adds the items after the result of findUncheckedItem that it would return next, whatever the responses.
func (s *streamPool) extendWindow(window *checkWindow) {
	if _, isPipelined := s.options.Application.(PipelinedApplication); !isPipelined || window.items[0].refusalCount > 0 {
		return
	}
	for _, next := range s.items[s.checkedCount+1:] {
		if s.needsNoCheck(next) {
			continue
		}
		if len(window.items) >= s.windowLimit || next.refusalCount > 0 || s.isExcluded(next) ||
			window.expectedDuration+next.estimateCheckDuration() > targetWindowDuration {
			return
		}
		window.addItem(next)
	}
}

// sendWindow must be called without the mutex. It ends before the first item that a block up to height holds.
func (s *streamPool) sendWindow(
	ctx context.Context, window *checkWindow, height int64,
) (responses []*abcitypes.ResponseCheckTx, duration time.Duration, err error) {
	requests := window.requests
	for index, hash := range window.unsearchedHashes {
		if hash != nil && errors.Is(s.history.SearchBlocks(*hash, height+1), ErrCommitted) {
			requests = requests[:index]
			break
		}
	}
	startTime := time.Now()
	if len(requests) == 1 {
		result := callCheckTx(ctx, s.options.Application, requests[0].Tx, requests[0].Type)
		responses, err = append(responses, result.Response), result.Err
	} else if len(requests) > 1 {
		responses, err = s.options.Application.(PipelinedApplication).CheckTxBatch(context.WithoutCancel(ctx), requests)
		if err != nil {
			err = fmt.Errorf("check %d transactions: %w", len(requests), err)
		}
	}
	return responses, time.Since(startTime), err
}

// recordWindow takes the duration of a round trip with checkCount checks, which is at least 1.
func (s *checkState) recordWindow(checkCount int, duration time.Duration) {
	checkDuration := min(duration/time.Duration(checkCount), minCheckTimeout)
	for range checkCount {
		s.meanCheckDuration += (checkDuration - s.meanCheckDuration) / durationSmoothingCount
	}
	if checkCount == 1 {
		s.meanRoundTrip += (checkDuration - s.meanRoundTrip) / durationSmoothingCount
	}
	fittingCount := int(targetWindowDuration / max(checkDuration, time.Microsecond))
	s.windowLimit = max(1, min(fittingCount, 2*s.windowLimit, maxWindowCount))
}
