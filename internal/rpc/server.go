// Package rpc serves CometBFT's v0.38 RPC, the health endpoints, metrics and the dashboard.
//
// The server only reads what the node has already stored. A commit costs the node one channel
// close, and subscribers and waiting clients then load the block themselves, so no client can
// delay consensus. docs/rpc.md is the reference.
package rpc

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus/promhttp"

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
	history        signingHistoryCache
	// nextCommit is closed and replaced at each commit.
	nextCommit atomic.Pointer[chan struct{}]
}

// NewServer returns a server for a validated config.
func NewServer(config Config, backend Backend) *Server {
	server := &Server{
		config: config, backend: backend, validatorNames: map[chain.Address]string{},
		blocks: newBlockCache(backend.Store), genesis: &genesisDocuments{read: backend.ReadGenesis},
	}
	for _, validator := range backend.Genesis.Validators {
		server.validatorNames[validator.PublicKey.Address()] = validator.Name
	}
	server.nextCommit.Store(new(make(chan struct{})))
	server.transport = jsonrpc.NewServer(server.listMethods(), config.getTransportLimits(), config.AllowedOrigins, backend.Logger)
	return server
}

func (server *Server) listMethods() map[string]jsonrpc.Method {
	markCheap := func(method jsonrpc.Method) jsonrpc.Method {
		method.IsCheap = true
		return method
	}
	requireWebSocket := func(method jsonrpc.Method) jsonrpc.Method {
		method.NeedsWebSocket = true
		return method
	}
	return map[string]jsonrpc.Method{
		"health":              markCheap(jsonrpc.NewMethod(server.getHealth)),
		"status":              markCheap(jsonrpc.NewMethod(server.getStatus)),
		"net_info":            jsonrpc.NewMethod(server.getNetworkInfo),
		"genesis":             jsonrpc.NewMethod(server.genesis.getDocument),
		"genesis_chunked":     jsonrpc.NewMethod(server.genesis.getChunk),
		"block":               jsonrpc.NewMethod(server.getBlock),
		"block_by_hash":       jsonrpc.NewMethod(server.getBlockByHash),
		"block_results":       jsonrpc.NewMethod(server.getBlockResults),
		"blockchain":          jsonrpc.NewMethod(server.listBlockMetas),
		"header":              jsonrpc.NewMethod(server.getHeader),
		"header_by_hash":      jsonrpc.NewMethod(server.getHeaderByHash),
		"commit":              jsonrpc.NewMethod(server.getCommit),
		"validators":          jsonrpc.NewMethod(server.listValidators),
		"consensus_params":    jsonrpc.NewMethod(server.getConsensusParams),
		"consensus_state":     jsonrpc.NewMethod(server.getConsensusState),
		"tx":                  jsonrpc.NewMethod(server.getTransaction),
		"tx_search":           jsonrpc.NewMethod(server.searchTransactions),
		"check_tx":            requireCaughtUp(server, server.checkTransaction),
		"unconfirmed_txs":     jsonrpc.NewMethod(server.listUnconfirmed),
		"num_unconfirmed_txs": jsonrpc.NewMethod(server.countUnconfirmed),
		"broadcast_tx_async":  requireCaughtUp(server, server.broadcastTransaction),
		"broadcast_tx_sync":   requireCaughtUp(server, server.broadcastTransaction),
		"broadcast_tx_commit": requireCaughtUp(server, server.broadcastAndWait),
		"broadcast_evidence":  jsonrpc.NewMethod(server.broadcastEvidence),
		"abci_info":           jsonrpc.NewMethod(server.getApplicationInfo),
		"abci_query":          requireCaughtUp(server, server.queryApplication),
		"subscribe":           requireWebSocket(jsonrpc.NewMethod(server.addSubscription)),
		"unsubscribe":         requireWebSocket(jsonrpc.NewMethod(server.removeSubscription)),
		"unsubscribe_all":     requireWebSocket(jsonrpc.NewMethod(server.removeAllSubscriptions)),

		"broadcast_tx_batch": requireCaughtUp(server, server.broadcastBatch),
		"compact_block":      jsonrpc.NewMethod(server.getCompactBlock),
		"signing_history":    jsonrpc.NewMethod(server.getSigningHistory),
	}
}

// Serve answers on listener until ctx ends. When it returns, no request uses the Backend any more.
func (server *Server) Serve(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", server.handleReadiness)
	mux.HandleFunc("GET /genesis.json", server.genesis.handleDownload)
	mux.Handle("GET /metrics", promhttp.HandlerFor(server.backend.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	mux.Handle("GET "+dashboard.Path, dashboard.NewHandler())
	return server.transport.Serve(ctx, listener, mux)
}

// NotifyCommit wakes subscribers and waiting clients. Call it once GetState reports the new
// height. It never blocks.
func (server *Server) NotifyCommit() {
	close(*server.nextCommit.Swap(new(make(chan struct{}))))
}

func (server *Server) getLatestHeight() int64 {
	return server.backend.GetState().Height
}

// checkCaughtUp refuses an answer that depends on the latest state while the node is, or may be, behind.
func (server *Server) checkCaughtUp() error {
	switch status := server.backend.GetStatus(); {
	case status.CatchingUp:
		return jsonrpc.NewServerError("node is catching up at height %d; retry later or ask another node", status.State.Height)
	case status.MayBeStale:
		return jsonrpc.NewServerError("since its start, too few validators have confirmed to this node that height %d is the latest; retry later or ask another node", status.State.Height)
	}
	return nil
}

// requireCaughtUp applies checkCaughtUp before handle.
func requireCaughtUp[Params, Result any](server *Server, handle func(*jsonrpc.Call, Params) (Result, error)) jsonrpc.Method {
	return jsonrpc.NewMethod(func(call *jsonrpc.Call, params Params) (result Result, err error) {
		if err := server.checkCaughtUp(); err != nil {
			return result, err
		}
		return handle(call, params)
	})
}

// waitForHeight returns once height is committed, or with the error of ctx.
func (server *Server) waitForHeight(ctx context.Context, height int64) error {
	for {
		nextCommit := *server.nextCommit.Load()
		if server.getLatestHeight() >= height {
			return nil
		}
		select {
		case <-nextCommit:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
