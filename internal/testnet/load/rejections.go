package load

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

// One accepted transfer in each watchInterval is followed to its result, for watchTimeout at most.
const (
	watchInterval = 100 * time.Millisecond
	watchTimeout  = 5 * time.Second
)

// recordRejection notes that a node has reported a transaction as failed for good. height is zero outside a block.
func (r *runner) recordRejection(endpoint int, method string, id TransactionID, height int64, code uint32) {
	r.emitRecord(Record{
		Type: RecordRejection, Endpoint: r.config.Endpoints[endpoint], Method: method,
		Failed: []TransactionID{id}, Height: height, Code: code,
	})
}

// inspectResponse records the final refusals of valid transfers, and watches some of the accepted ones.
func (r *runner) inspectResponse(ctx context.Context, finished *request) {
	for index, code := range finished.codes {
		switch answered := finished.submissions[index]; {
		case answered.sender == nil:
		case code == transaction.CodeOK:
			r.watches.Do(func() { r.tasks.Go(func() { r.watchTransfer(ctx, finished.endpoint, answered.encoded) }) })
		case transaction.ClassifyCode(code) == fastpath.ClassInvalid:
			r.recordRejection(finished.endpoint, "broadcast_tx_batch", computeTransactionID(answered.encoded), 0, code)
		}
	}
}

// watchTransfer asks as a wallet does. It takes any failure in a block for final, whatever its code.
func (r *runner) watchTransfer(ctx context.Context, endpoint int, encoded []byte) {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	id := computeTransactionID(encoded)
	result, err := r.clients[endpoint].BroadcastAndWait(ctx, encoded)
	if err == nil && result.TxResult.IsErr() {
		r.recordRejection(endpoint, "broadcast_tx_commit", id, result.Height, result.TxResult.Code)
	}
	endpoint = rand.IntN(len(r.clients))
	outcome, err := r.clients[endpoint].GetOutcome(ctx, encoded, 0)
	if err == nil && outcome.Status == rpcclient.StatusFailed {
		r.recordRejection(endpoint, "tx_status", id, outcome.Height, outcome.Code)
	}
}
