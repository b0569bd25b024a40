// Package rpc serves CometBFT's v0.38 RPC, the health endpoints, metrics and the dashboard.
//
// The server only reads what the node has already stored. A commit costs the node one channel
// close, and subscribers and waiting clients then load the block themselves, so no client can
// delay consensus. docs/reference/rpc.md is the reference.
package rpc

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/dashboard"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

const maxConcurrentScrapes = 2

// Server is a node's RPC server.
type Server struct {
	config         Config
	backend        Backend
	transport      *jsonrpc.Server
	validatorNames map[chain.Address]string
	blocks         *blockCache
	genesis        *genesisDocuments
	subscriptions  subscriptionTable
	eventBuffers   eventBuffers
	history        signingHistoryCache
	consensus      consensusFeed
	// unexecuted is nil until NotifyRefusedBlock.
	unexecuted atomic.Pointer[unexecutedBlock]
	// indexer is nil unless events are indexed.
	indexer *eventIndexer
	// These bound the requests that wait for an external application, so that they leave connections to the others.
	checkSlots, querySlots chan struct{}
	longSearchSlots        chan struct{}
	sentQueries            *semaphore.Weighted
	publication
}

// NewServer returns a server for a validated config.
func NewServer(config Config, backend Backend) *Server {
	server := &Server{
		config:         config,
		backend:        backend,
		validatorNames: map[chain.Address]string{},
		blocks: newBlockCache(
			backend.Store,
			backend.Application,
		),
		genesis: &genesisDocuments{read: backend.ReadGenesis},
	}
	for _, validator := range backend.Genesis.Validators {
		server.validatorNames[validator.PublicKey.Address()] = validator.Name
	}
	server.nextCommit.Store(new(make(chan struct{})))
	server.latestState.Store(backend.GetState())
	server.eventBuffers.byHeight = map[int64]*blockEvents{}
	slotCount := max(1, config.MaxConnections/4)
	server.checkSlots, server.querySlots = make(chan struct{}, slotCount), make(chan struct{}, slotCount)
	server.sentQueries = semaphore.NewWeighted(maxSentQueries)
	server.longSearchSlots = make(chan struct{}, maxLongSearches)
	server.syncSignal = make(chan struct{}, 1)
	server.indexer = newEventIndexer(server)
	server.transport = jsonrpc.NewServer(
		server.requireTrustedChain(server.listMethods()),
		config.getTransportLimits(),
		config.AllowedOrigins,
		backend.Logger,
	)
	return server
}

func (s *Server) listMethods() map[string]jsonrpc.Method {
	markCheap := func(method jsonrpc.Method) jsonrpc.Method {
		method.IsCheap = true
		return method
	}
	requireWebSocket := func(method jsonrpc.Method) jsonrpc.Method {
		method.NeedsWebSocket = true
		return method
	}
	limitDuration := func(method jsonrpc.Method) jsonrpc.Method {
		method.Timeout = s.config.getSubmitTimeout()
		return method
	}
	// status must answer during an overload, but its cost grows with the keys and validators.
	status := jsonrpc.NewMethod(s.getStatus)
	status.HasReservedWorker = true
	return map[string]jsonrpc.Method{
		"health":              markCheap(jsonrpc.NewMethod(s.getHealth)),
		"status":              status,
		"net_info":            jsonrpc.NewMethod(s.getNetworkInfo),
		"genesis":             jsonrpc.NewMethod(s.genesis.getDocument),
		"genesis_chunked":     jsonrpc.NewMethod(s.genesis.getChunk),
		"block":               jsonrpc.NewMethod(s.getBlock),
		"block_by_hash":       jsonrpc.NewMethod(s.getBlockByHash),
		"block_results":       jsonrpc.NewMethod(s.getBlockResults),
		"blockchain":          jsonrpc.NewMethod(s.listBlockMetas),
		"header":              jsonrpc.NewMethod(s.getHeader),
		"header_by_hash":      jsonrpc.NewMethod(s.getHeaderByHash),
		"commit":              jsonrpc.NewMethod(s.getCommit),
		"validators":          jsonrpc.NewMethod(s.listValidators),
		"consensus_params":    jsonrpc.NewMethod(s.getConsensusParams),
		"consensus_state":     jsonrpc.NewMethod(s.getConsensusState),
		"tx":                  jsonrpc.NewMethod(s.getTransaction),
		"tx_search":           jsonrpc.NewMethod(s.searchTransactions),
		"block_search":        jsonrpc.NewMethod(s.searchBlockEvents),
		"check_tx":            requireCaughtUp(s, s.checkTransaction),
		"unconfirmed_txs":     jsonrpc.NewMethod(s.listUnconfirmed),
		"num_unconfirmed_txs": jsonrpc.NewMethod(s.countUnconfirmed),
		"broadcast_tx_async":  limitDuration(jsonrpc.NewMethod(s.broadcastTransaction)),
		"broadcast_tx_sync":   limitDuration(jsonrpc.NewMethod(s.broadcastTransaction)),
		"broadcast_tx_commit": jsonrpc.NewMethod(s.broadcastAndWait),
		"broadcast_evidence":  jsonrpc.NewMethod(s.broadcastEvidence),
		"abci_info":           requireCaughtUp(s, s.getApplicationInfo),
		"abci_query":          jsonrpc.NewMethod(s.queryApplication),
		"subscribe":           requireWebSocket(jsonrpc.NewMethod(s.addSubscription)),
		"unsubscribe":         requireWebSocket(jsonrpc.NewMethod(s.removeSubscription)),
		"unsubscribe_all":     requireWebSocket(jsonrpc.NewMethod(s.removeAllSubscriptions)),

		"dump_consensus_state": jsonrpc.NewMethod(s.dumpConsensusState),

		"broadcast_tx_batch": limitDuration(jsonrpc.NewMethod(s.broadcastBatch)),
		"tx_status":          jsonrpc.NewMethod(s.getOutcome),
		"compact_block":      jsonrpc.NewMethod(s.getCompactBlock),
		"signing_history":    jsonrpc.NewMethod(s.getSigningHistory),
	}
}

// Serve answers on listener until ctx ends. When it returns, no request uses the Backend any more.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", s.handleReadiness)
	mux.HandleFunc("GET /genesis.json", s.genesis.handleDownload)
	mux.Handle(
		"GET /metrics",
		promhttp.HandlerFor(s.backend.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}),
	)
	mux.Handle("GET "+dashboard.Path, dashboard.NewHandler())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	goroutines.Go(func() { s.publishVolatileBlocks(ctx) })
	if s.indexer != nil {
		goroutines.Go(func() { s.indexer.run(ctx) })
	}
	return s.transport.Serve(ctx, listener, mux)
}

// checkCaughtUp refuses an answer that depends on the latest state while the node is, or may be, behind.
func (s *Server) checkCaughtUp() error { return s.checkProgress(true) }

// checkFollowsChain is checkCaughtUp for a request that gives no answer about the latest state.
func (s *Server) checkFollowsChain() error { return s.checkProgress(false) }

func (s *Server) checkProgress(needsLatestBlock bool) error {
	var format string
	switch progress := s.readProgress(); {
	case progress.IsCatchingUp:
		format = "node is catching up at height %d"
	case progress.IsUnconfirmed:
		format = "since its start, too few validators have confirmed to this node that height %d is the latest"
	case progress.MayBeIsolated:
		format = "this node may be isolated: too few validators confirm that height %d is the latest"
	case progress.MayLackBlock && needsLatestBlock:
		format = "chain is halted at height %d, but other nodes may have committed the next block, so a query must " +
			"name its height"
	default:
		return nil
	}
	return jsonrpc.NewServerError(format+"; retry later or ask another node", s.getLatestHeight())
}

// requireCaughtUp applies checkCaughtUp before handle.
func requireCaughtUp[Params, Result any](
	server *Server,
	handle func(*jsonrpc.Call, Params) (Result, error),
) jsonrpc.Method {
	return jsonrpc.NewMethod(func(call *jsonrpc.Call, params Params) (result Result, err error) {
		if err := server.checkCaughtUp(); err != nil {
			return result, err
		}
		return handle(call, params)
	})
}
