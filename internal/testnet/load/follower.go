package load

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// blockTimeout is how long one node may take to report the next block
	// before another is asked. It must stay well below resubmitTimeout.
	blockTimeout       = 1500 * time.Millisecond
	failoverDelay      = 20 * time.Millisecond
	candidateCount     = 16
	candidateTimeout   = 500 * time.Millisecond
	auditTimeout       = time.Minute
	auditedNodeCount   = 3
	maxAuditQueryDelay = 5 * time.Second
)

// follower reads every block, in order, from one node at a time.
type follower struct {
	runner   *runner
	endpoint int
	// height is that of the last block read.
	height int64
}

// switchEndpoint picks the first of a few random nodes to report a later block, which is a near one, or else any node.
// It returns false if ctx has ended.
func (f *follower) switchEndpoint(ctx context.Context) bool {
	if !platform.Sleep(ctx, failoverDelay) {
		return false
	}
	probeCtx, cancel := context.WithTimeout(ctx, candidateTimeout)
	defer cancel()
	candidates := rand.Perm(len(f.runner.clients))
	f.endpoint = candidates[0]
	var probes sync.WaitGroup
	var first sync.Once
	for _, candidate := range candidates[:min(len(candidates), candidateCount)] {
		probes.Go(func() {
			if height, isRunning := f.runner.probeEndpoint(probeCtx, candidate); isRunning && height > f.height {
				first.Do(func() { f.endpoint = candidate })
				cancel()
			}
		})
	}
	probes.Wait()
	return ctx.Err() == nil
}

func (f *follower) findStartHeight(ctx context.Context) bool {
	for {
		var isRunning bool
		if f.height, isRunning = f.runner.probeEndpoint(ctx, f.endpoint); isRunning {
			return true
		}
		if !f.switchEndpoint(ctx) {
			return false
		}
	}
}

func (f *follower) followBlocks(ctx context.Context) {
	for {
		succeeded, isRead := f.readNextBlock(ctx)
		if !isRead {
			return
		}
		select {
		case f.runner.committed <- succeeded:
		case <-ctx.Done():
			return
		}
	}
}

// readNextBlock records the next block. It returns false only if ctx has ended.
func (f *follower) readNextBlock(ctx context.Context) (succeeded []TransactionID, isRead bool) {
	for {
		requestCtx, cancel := context.WithTimeout(ctx, blockTimeout)
		block, err := f.runner.clients[f.endpoint].GetCompactBlock(requestCtx, f.height+1, true)
		cancel()
		if err != nil {
			if !f.switchEndpoint(ctx) {
				return nil, false
			}
			continue
		}
		f.height++
		record := Record{
			Type: RecordBlock, Endpoint: f.runner.config.Endpoints[f.endpoint], Height: f.height,
			BlockHash: fmt.Sprintf("%X", block.Hash), ObservedNs: time.Now().UnixNano(),
		}
		codes := make(map[int]uint32, len(block.Failures))
		for _, failure := range block.Failures {
			codes[failure.Index] = failure.Code
		}
		for index, hash := range slices.Collect(slices.Chunk(block.TransactionHashes, sha256.Size)) {
			code, isFailed := codes[index]
			if !isFailed {
				record.Succeeded = append(record.Succeeded, TransactionID(hash))
			} else if class := transaction.ClassifyCode(code); class.IsFinal() || class == fastpath.ClassInvalid {
				record.Failed = append(record.Failed, TransactionID(hash))
			}
		}
		f.runner.emitRecord(record)
		return record.Succeeded, true
	}
}

// auditBalances records all balances from a few nodes that have reached the
// last block read, then the blocks up to the heights of their answers.
func (f *follower) auditBalances(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	// The node that reported the last block comes first: during a halt it may be the only one that has it.
	endpoints := slices.DeleteFunc(rand.Perm(len(f.runner.clients)),
		func(endpoint int) bool { return endpoint == f.endpoint })
	auditedCount, lastHeight, startedAt := 0, f.height, time.Now()
	for _, endpoint := range slices.Insert(endpoints, 0, f.endpoint) {
		if auditedCount == auditedNodeCount || auditedCount > 0 && time.Since(startedAt) > maxAuditQueryDelay {
			break
		}
		records, err := f.queryBalances(ctx, endpoint)
		if err != nil {
			f.runner.config.Logger.Debug("skipping node in the balance audit", "endpoint", f.runner.config.Endpoints[endpoint],
				"error", err)
			continue
		}
		auditedCount++
		for _, record := range records {
			f.runner.emitRecord(record)
			if record.Height > lastHeight {
				lastHeight, f.endpoint = record.Height, endpoint
			}
		}
	}
	for isRead := true; isRead && f.height < lastHeight; {
		_, isRead = f.readNextBlock(ctx)
	}
}

func (f *follower) queryBalances(ctx context.Context, endpoint int) (records []Record, err error) {
	config := &f.runner.config
	for first := 0; first < config.Traffic.Accounts; first += app.MaxQueriedAccounts {
		addresses := config.Accounts.addresses[first:min(first+app.MaxQueriedAccounts, config.Traffic.Accounts)]
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := f.runner.clients[endpoint].Query(requestCtx, app.QueryAccounts, concatenateAddresses(addresses))
		cancel()
		switch {
		case err != nil:
			return nil, err
		case response.IsErr():
			return nil, fmt.Errorf("query %s: %s", app.QueryAccounts, response.Log)
		case response.Height < f.height:
			return nil, fmt.Errorf("node is at height %d, expected at least %d", response.Height, f.height)
		}
		records = append(records, Record{
			Type: RecordBalances, Endpoint: config.Endpoints[endpoint], Height: response.Height, FirstAccount: first,
			Values: response.Value,
		})
	}
	return records, nil
}
