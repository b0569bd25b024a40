package pool

import (
	"context"
	"fmt"
	"slices"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const (
	// maxWaitingTransactions bounds the submissions that wait for their check.
	maxWaitingTransactions = 20_000
	// writeTimeout bounds the wait for a disk that hangs.
	writeTimeout = 10 * time.Second
)

func repeatError(err error, count int) []Result { return slices.Repeat([]Result{{Err: err}}, count) }

// SubmitBatch checks a client's transactions in order, and hands each admitted one to the lanes. Call Replicate before
// telling the client that they are accepted.
func (p *Pool) SubmitBatch(ctx context.Context, transactions [][]byte) []Result {
	count := int64(len(transactions))
	defer p.waitingCount.Add(-count)
	if p.waitingCount.Add(count) > max(count, maxWaitingTransactions) || p.state.Load() == nil {
		return repeatError(ErrBusy, len(transactions))
	}
	minPrice, err := p.ledger.link.getMinPrice(ctx)
	if err == nil {
		err = p.ledger.checkLog()
	}
	if err == nil {
		err = p.resumeSuspended()
	}
	if err != nil {
		return repeatError(err, len(transactions))
	}
	return p.policy.admitTransactions(ctx, transactions, minPrice)
}

// Replicate returns once all transactions that were admitted so far are on this node's disk, and at a node in another
// site. A validator that commits without any peer needs only its disk.
func (p *Pool) Replicate(ctx context.Context, _ [][]byte) error {
	p.ledger.mutex.Lock()
	commit, sequence := p.ledger.log.StartCommit(), p.ledger.link.getLastSequence()
	isSuspended := p.ledger.suspendedCount > p.ledger.refusedCount
	p.ledger.mutex.Unlock()
	if isSuspended {
		return errSuspended
	}
	if err := p.ledger.link.waitForAcceptance(ctx, sequence); err != nil {
		return err
	}
	return waitForCommit(ctx, commit)
}

func waitForCommit(ctx context.Context, commit *streamlog.Commit) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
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
