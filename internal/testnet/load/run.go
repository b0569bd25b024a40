// Package load generates a scenario's transaction traffic, records what was
// sent and what nodes reported, and checks that record: no invalid transfer
// moved funds, none applied twice, and none reported as committed was lost.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

const (
	requestTimeout   = 3 * time.Second
	probeInterval    = time.Second
	preparedDuration = 10 * time.Second
	// overdueScanInterval spaces the scans of all senders for overdue transfers.
	overdueScanInterval = 100 * time.Millisecond
)

// Traffic is the "tx" object of a scenario file.
type Traffic = scenario.Transactions

// Config describes one load generator.
type Config struct {
	ChainID string
	Seed    int64
	Traffic Traffic
	// Accounts must be funded by the genesis file, and not have sent anything.
	Accounts *Accounts
	// Endpoints are the RPC addresses of the nodes.
	Endpoints []string
	// Record receives the history, one call at a time. It may be nil.
	Record func(Record)
	// Logger may be nil.
	Logger *slog.Logger
}

// runner connects the generator and the dispatcher to the clock and the nodes.
type runner struct {
	config      Config
	clients     []*rpcclient.Client
	recordMutex sync.Mutex
	tasks       sync.WaitGroup
	watches     rate.Sometimes

	responses chan *request
	recovered chan int
	committed chan []TransactionID
}

// Run sends the traffic, with time 0 at the call, until ctx ends. It then
// records the final balances, for which the nodes must still be running.
func Run(ctx context.Context, config Config) error {
	start := time.Now()
	if len(config.Endpoints) == 0 {
		return errors.New("load has no RPC endpoints")
	}
	if count := len(config.Accounts.addresses); count < config.Traffic.Accounts {
		return fmt.Errorf("load has %d accounts, expected tx.accounts = %d", count, config.Traffic.Accounts)
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	runner := &runner{
		config:    config,
		watches:   rate.Sometimes{Interval: watchInterval},
		responses: make(chan *request, maxRequestsPerNode*len(config.Endpoints)),
		recovered: make(chan int, len(config.Endpoints)),
		committed: make(chan []TransactionID),
	}
	for _, endpoint := range config.Endpoints {
		client := rpcclient.New(endpoint)
		defer client.Close()
		runner.clients = append(runner.clients, client)
	}
	runner.emitRecord(Record{Type: RecordStart, AccountCount: config.Traffic.Accounts, InitialBalance: initialBalance})

	follower := &follower{runner: runner}
	if !follower.findStartHeight(ctx) {
		return nil
	}
	runner.tasks.Go(func() { follower.followBlocks(ctx) })
	runner.sendTraffic(ctx, start)
	runner.emitRecord(Record{Type: RecordSummary, ObservedNs: time.Now().UnixNano()})
	runner.tasks.Wait()
	if config.Record != nil {
		follower.auditBalances(context.WithoutCancel(ctx))
	}
	return nil
}

func (r *runner) emitRecord(record Record) {
	if r.config.Record != nil {
		r.recordMutex.Lock()
		defer r.recordMutex.Unlock()
		r.config.Record(record)
	}
}

func (r *runner) sendTraffic(ctx context.Context, start time.Time) {
	ticks := make(chan tick, preparedDuration/tickInterval)
	r.tasks.Go(func() { r.prepareTicks(ctx, start, ticks) })
	var offset time.Duration
	dispatcher := newDispatcher(r.config.Seed, r.config.Traffic.Accounts, len(r.clients))
	timer := time.NewTimer(0)
	defer timer.Stop()
	lastScanAt := start
	for {
		select {
		case <-ctx.Done():
			return
		case ids := <-r.committed:
			for _, id := range ids {
				dispatcher.markCommitted(id)
			}
		case endpoint := <-r.recovered:
			dispatcher.markUp(endpoint)
		case finished := <-r.responses:
			if ctx.Err() == nil {
				r.handleResponse(ctx, dispatcher, finished)
			}
		case <-timer.C:
			now := time.Now()
			offset += r.takeArrivals(ticks, dispatcher, now, now.Sub(start)-offset)
			if now.Sub(lastScanAt) >= overdueScanInterval {
				dispatcher.resubmitOverdue(now)
				if dispatcher.counts != (Counts{}) || len(dispatcher.acceptances) > 0 {
					r.emitRecord(Record{
						Type: RecordCounts, Counts: dispatcher.counts, Acceptances: dispatcher.acceptances,
						ObservedNs: lastScanAt.UnixNano(),
					})
				}
				dispatcher.counts, dispatcher.acceptances = Counts{}, nil
				lastScanAt = now
			}
			for endpoint := range r.clients {
				r.startRequest(ctx, dispatcher, endpoint)
			}
			timer.Reset(max(offset-time.Since(start), time.Millisecond))
		}
	}
}

func (r *runner) handleResponse(ctx context.Context, dispatcher *dispatcher, finished *request) {
	if finished.err != nil && !dispatcher.queues[finished.endpoint].isDown {
		r.config.Logger.Debug("load request failed", "endpoint", r.config.Endpoints[finished.endpoint], "error", finished.err)
		r.tasks.Go(func() { r.waitForRecovery(ctx, finished.endpoint) })
	}
	dispatcher.handleResponse(time.Now(), finished)
	r.startRequest(ctx, dispatcher, finished.endpoint)
	if r.config.Record != nil {
		r.inspectResponse(ctx, finished)
	}
}

func (r *runner) startRequest(ctx context.Context, dispatcher *dispatcher, endpoint int) {
	if due := dispatcher.takeRequest(endpoint); due != nil {
		r.tasks.Go(func() { r.sendRequest(ctx, due) })
	}
}

type tick struct{ arrivals, duplicates []arrival }

// prepareTicks signs ahead of the schedule. On a busy machine, signing would otherwise delay the submissions.
func (r *runner) prepareTicks(ctx context.Context, start time.Time, ticks chan<- tick) {
	generator := newGenerator(&r.config)
	for {
		arrivals, duplicates := generator.generateTick(start)
		select {
		case ticks <- tick{arrivals, duplicates}:
		case <-ctx.Done():
			return
		}
	}
}

// takeArrivals catches up with the schedule, by at most a second so that sending continues, and returns by how much.
func (r *runner) takeArrivals(
	ticks <-chan tick, dispatcher *dispatcher, now time.Time, lag time.Duration,
) (taken time.Duration) {
	var transfers []Transfer
	for ; taken <= min(lag, time.Second) && len(ticks) > 0; taken += tickInterval {
		due := <-ticks
		for _, added := range due.arrivals {
			transfers = append(transfers, added.Transfer)
			dispatcher.addArrival(now, added)
		}
		for _, original := range due.duplicates {
			dispatcher.addDuplicate(original)
		}
	}
	if len(transfers) > 0 {
		r.emitRecord(Record{Type: RecordTransfers, Transfers: transfers})
	}
	return taken
}

func (r *runner) sendRequest(ctx context.Context, due *request) {
	transactions := make([][]byte, len(due.submissions))
	for index, queued := range due.submissions {
		transactions[index] = queued.encoded
	}
	requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	due.sendTime = time.Now()
	due.codes, due.err = r.clients[due.endpoint].BroadcastBatch(requestCtx, transactions)
	due.latency = time.Since(due.sendTime)
	cancel()
	r.responses <- due
}

func (r *runner) waitForRecovery(ctx context.Context, endpoint int) {
	for platform.Sleep(ctx, probeInterval) {
		if _, isRunning := r.probeEndpoint(ctx, endpoint); isRunning {
			r.recovered <- endpoint
			return
		}
	}
}

// probeEndpoint returns a node's height, and whether it answers and has caught up.
func (r *runner) probeEndpoint(ctx context.Context, endpoint int) (height int64, isRunning bool) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := r.clients[endpoint].GetStatus(ctx)
	if err != nil {
		return 0, false
	}
	return status.SyncInfo.LatestBlockHeight, !status.SyncInfo.CatchingUp
}
