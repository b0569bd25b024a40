package pool

import (
	"context"
	"fmt"
	"slices"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/lane"
)

const (
	// maxWaitingTransactions bounds the submissions that wait for their check.
	maxWaitingTransactions = 20_000
	// A request is admitted in parts that double from firstPartBytes, each at the current price. It therefore overfills
	// the lanes by no more than they had room for.
	firstPartBytes = 4 << 10
	// replicationTimeout bounds the wait for a disk or a holder that hangs.
	replicationTimeout = 10 * time.Second
)

func repeatError(err error, count int) []Result { return slices.Repeat([]Result{{Err: err}}, count) }

type arrivalTimeKey struct{}

// WithArrivalTime makes SubmitBatch count its wait for another origin's predecessor from arrivalTime, so that the calls
// for one request share that wait.
func WithArrivalTime(ctx context.Context, arrivalTime time.Time) context.Context {
	return context.WithValue(ctx, arrivalTimeKey{}, arrivalTime)
}

// SubmitBatch checks a client's transactions in order, and hands each admitted one to the lanes. Call Replicate before
// telling the client that they are accepted.
func (p *Pool) SubmitBatch(ctx context.Context, transactions [][]byte) []Result {
	count := int64(len(transactions))
	defer p.waitingCount.Add(-count)
	if p.waitingCount.Add(count) > max(count, maxWaitingTransactions) || p.state.Load() == nil {
		return repeatError(ErrBusy, len(transactions))
	}
	results := make([]Result, 0, len(transactions))
	startTime, hasArrivalTime := ctx.Value(arrivalTimeKey{}).(time.Time)
	if !hasArrivalTime {
		startTime = time.Now()
	}
	for maxBytes := firstPartBytes; len(results) < len(transactions); maxBytes *= 2 {
		remaining := transactions[len(results):]
		minPrice, err := p.prepareAdmission(ctx)
		if err != nil {
			return append(results, repeatError(err, len(remaining))...)
		}
		results = append(results, p.policy.admitTransactions(ctx, takePrefix(remaining, maxBytes), minPrice, startTime)...)
	}
	return results
}

func (p *Pool) prepareAdmission(ctx context.Context) (minPrice lane.Price, err error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	if minPrice, err = p.ledger.link.getMinPrice(ctx); err != nil {
		return 0, err
	}
	if err := p.ledger.checkLog(); err != nil {
		return 0, err
	}
	return minPrice, p.resumeSuspended()
}

// takePrefix returns transactions up to the one that reaches maxBytes.
func takePrefix(transactions [][]byte, maxBytes int) [][]byte {
	for index, transaction := range transactions {
		if maxBytes -= len(transaction); maxBytes <= 0 {
			return transactions[:index+1]
		}
	}
	return transactions
}

// Replicate returns once all transactions that were admitted so far are on this node's disk, and on that of a node in
// another site, where there is one. A validator that commits without any peer needs only its disk.
func (p *Pool) Replicate(ctx context.Context, _ [][]byte) error {
	p.ledger.mutex.Lock()
	commit, position := p.ledger.log.StartCommit(), p.ledger.link.getLastPosition()
	isSuspended := p.ledger.suspendedCount > p.ledger.refusedCount
	p.ledger.mutex.Unlock()
	if isSuspended {
		return errSuspended
	}
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	if err := p.ledger.link.waitForAcceptance(ctx, position); err != nil {
		return err
	}
	if err := commit.Wait(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	return nil
}

// CheckTransaction is the application's CheckTx, without admission.
func (p *Pool) CheckTransaction(ctx context.Context, transaction []byte) Result {
	return p.policy.checkTransaction(ctx, transaction)
}

// callCheckTx ignores cancellation, after which it would be unknown whether the check state has advanced.
func callCheckTx(ctx context.Context, application Application, transaction []byte, kind abcitypes.CheckTxType) Result {
	request := &abcitypes.RequestCheckTx{Tx: transaction, Type: kind}
	response, err := application.CheckTx(context.WithoutCancel(ctx), request)
	if err != nil {
		return Result{Err: fmt.Errorf("check transaction: %w", err)}
	}
	return Result{Response: response}
}
