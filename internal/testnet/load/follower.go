package load

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// blockTimeout is how long one node may take to report the next block
	// before another is asked. It must stay well below resubmitTimeout.
	blockTimeout       = 1500 * time.Millisecond
	failoverDelay      = 20 * time.Millisecond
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

// switchEndpoint returns false if ctx has ended.
func (follower *follower) switchEndpoint(ctx context.Context) bool {
	follower.endpoint = rand.IntN(len(follower.runner.clients))
	return platform.Sleep(ctx, failoverDelay)
}

func (follower *follower) findStartHeight(ctx context.Context) bool {
	for {
		var isRunning bool
		if follower.height, isRunning = follower.runner.probeEndpoint(ctx, follower.endpoint); isRunning {
			return true
		}
		if !follower.switchEndpoint(ctx) {
			return false
		}
	}
}

func (follower *follower) followBlocks(ctx context.Context) {
	for {
		succeeded, isRead := follower.readNextBlock(ctx)
		if !isRead {
			return
		}
		select {
		case follower.runner.committed <- succeeded:
		case <-ctx.Done():
			return
		}
	}
}

// readNextBlock records the next block. It returns false only if ctx has ended.
func (follower *follower) readNextBlock(ctx context.Context) (succeeded []TransactionID, isRead bool) {
	for {
		requestCtx, cancel := context.WithTimeout(ctx, blockTimeout)
		block, err := follower.runner.clients[follower.endpoint].GetCompactBlock(requestCtx, follower.height+1, true)
		cancel()
		if err != nil {
			if !follower.switchEndpoint(ctx) {
				return nil, false
			}
			continue
		}
		follower.height++
		record := Record{
			Type: RecordBlock, Endpoint: follower.runner.config.Endpoints[follower.endpoint], Height: follower.height,
			BlockHash: fmt.Sprintf("%X", block.Hash), ObservedNs: time.Now().UnixNano(),
		}
		isFailed := make(map[int]bool, len(block.Failures))
		for _, failure := range block.Failures {
			isFailed[failure.Index] = true
		}
		for index, hash := range slices.Collect(slices.Chunk(block.TransactionHashes, sha256.Size)) {
			if isFailed[index] {
				record.Failed = append(record.Failed, TransactionID(hash))
			} else {
				record.Succeeded = append(record.Succeeded, TransactionID(hash))
			}
		}
		follower.runner.emitRecord(record)
		return record.Succeeded, true
	}
}

// auditBalances records all balances from a few nodes that have reached the
// last block read, then the blocks up to the heights of their answers.
func (follower *follower) auditBalances(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	// The node that reported the last block comes first: during a halt it may be the only one that has it.
	endpoints := slices.DeleteFunc(rand.Perm(len(follower.runner.clients)), func(endpoint int) bool { return endpoint == follower.endpoint })
	auditedCount, lastHeight, startedAt := 0, follower.height, time.Now()
	for _, endpoint := range slices.Insert(endpoints, 0, follower.endpoint) {
		if auditedCount == auditedNodeCount || auditedCount > 0 && time.Since(startedAt) > maxAuditQueryDelay {
			break
		}
		records, err := follower.queryBalances(ctx, endpoint)
		if err != nil {
			follower.runner.config.Logger.Debug("skipping node in the balance audit", "endpoint", follower.runner.config.Endpoints[endpoint], "error", err)
			continue
		}
		auditedCount++
		for _, record := range records {
			follower.runner.emitRecord(record)
			if record.Height > lastHeight {
				lastHeight, follower.endpoint = record.Height, endpoint
			}
		}
	}
	for isRead := true; isRead && follower.height < lastHeight; {
		_, isRead = follower.readNextBlock(ctx)
	}
}

func (follower *follower) queryBalances(ctx context.Context, endpoint int) (records []Record, err error) {
	config := &follower.runner.config
	for first := 0; first < config.Traffic.Accounts; first += app.MaxQueriedAccounts {
		addresses := config.Accounts.addresses[first:min(first+app.MaxQueriedAccounts, config.Traffic.Accounts)]
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := follower.runner.clients[endpoint].Query(requestCtx, app.QueryAccounts, concatenateAddresses(addresses))
		cancel()
		switch {
		case err != nil:
			return nil, err
		case response.IsErr():
			return nil, fmt.Errorf("query %s: %s", app.QueryAccounts, response.Log)
		case response.Height < follower.height:
			return nil, fmt.Errorf("node is at height %d, expected at least %d", response.Height, follower.height)
		}
		records = append(records, Record{Type: RecordBalances, Endpoint: config.Endpoints[endpoint], Height: response.Height, FirstAccount: first, Values: response.Value})
	}
	return records, nil
}
