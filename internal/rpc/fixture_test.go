package rpc

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	cmthttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/monitor"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/store"
)

var senderPublicKey, senderPrivateKey = chaintest.NewKey("sender")

// testNode runs the server on the production store, executor, application and mempool. The test
// takes the place of consensus. Validators 1 and 2 share a signer cluster; the node has key 1.
type testNode struct {
	*chaintest.Chain
	t          testing.TB
	server     *Server
	store      *store.Store
	mempool    *pool.Pool
	lanes      *loopbackLanes
	executor   *execution.Executor
	url        string
	comet      *cmthttp.HTTP
	client     *rpcclient.Client
	nonce      uint64
	stopServer func()
	// beforeCommit, if set, runs when the store and the application show a block that is not committed yet.
	beforeCommit func()
	// isCatchingUp leaves the next blocks volatile.
	isCatchingUp bool
	fileSystem   *vfs.MemFS

	signerStatus atomic.Pointer[SignerStatus]
	statusMutex  sync.Mutex
	status       Status
}

func newTestChain(t testing.TB, validatorCount int) *chaintest.Chain {
	powers := make([]int64, validatorCount)
	for index := range powers {
		powers[index] = int64(1000 - index)
	}
	testChain := chaintest.NewChain(powers...)
	for index := range testChain.Genesis.Validators {
		validator := &testChain.Genesis.Validators[index]
		replicaKey, _ := chaintest.NewKey("replica")
		validator.Claim = &chain.Claim{
			Validator: validator.PublicKey, Sequence: 1, ClusterID: sha256.Sum256(fmt.Append(nil, index/2)),
			Members: []chain.ClaimMember{{ReplicaKey: replicaKey}},
		}
	}
	appState := app.NewGenesisState()
	appState.Accounts = []app.GenesisAccount{{Address: transaction.DeriveAddress(senderPublicKey), Balance: 1e15}}
	var err error
	testChain.Genesis.AppState, err = json.Marshal(appState)
	require.NoError(t, err)
	return testChain
}

func startTestNode(t testing.TB, validatorCount int, edits ...func(*Config)) *testNode {
	return startNodeOfChain(t, newTestChain(t, validatorCount), vfs.NewMem(), edits...)
}

func startNodeOfChain(
	t testing.TB, testChain *chaintest.Chain, fileSystem *vfs.MemFS, edits ...func(*Config),
) *testNode {
	t.Helper()
	logger := slog.New(slog.DiscardHandler)
	node := &testNode{t: t, Chain: testChain, fileSystem: fileSystem}
	application, err := app.Open(app.Options{FS: fileSystem, Directory: "app", Logger: logger})
	require.NoError(t, err)
	node.store, err = store.Open(fileSystem, "blocks")
	require.NoError(t, err)
	hosts := p2ptest.NewHosts(t, 2, new(p2ptest.MemoryNetwork).Install)
	host := hosts[0]
	node.lanes = newLoopbackLanes()
	node.mempool, err = pool.Open(pool.Options{
		Config: pool.DefaultConfig(), Application: application, Blocks: node.store, FS: vfs.NewMem(), Logger: logger,
		IsCurrent: func() bool { return true }, HasKey: func(chain.Address) bool { return true },
	}, node.lanes.newNetwork(host))
	require.NoError(t, err)
	p2ptest.Start(t, hosts...)
	genesisHash, err := node.Genesis.Hash()
	require.NoError(t, err)
	readGenesis := func() (*chain.Genesis, error) { return node.Genesis, nil }
	node.executor, err = execution.Open(t.Context(), execution.Config{
		GenesisHash: genesisHash, ReadGenesis: readGenesis, Store: node.store, Application: application, Logger: logger,
		LockMempool: func() func() {
			if node.beforeCommit != nil {
				node.beforeCommit()
			}
			return func() {}
		},
		OnCommit: func(committed *execution.Committed) {
			node.mempool.Update(committed.State, pool.Block{
				Transactions: committed.Block.Transactions, Hashes: committed.TransactionHashes,
				Results: committed.Results.TxResults,
			})
			node.editStatus(func(status *Status) { status.State = committed.State })
			node.server.NotifyCommit(committed.State, committed.CatchingUp)
		},
	})
	require.NoError(t, err)
	node.status.State = node.executor.State()
	node.mempool.SkipTo(node.status.State)
	p2ptest.RunInBackground(t, node.lanes.run)
	p2ptest.RunInBackground(t, node.mempool.Run)
	for index := range node.Genesis.Validators {
		node.status.Reachable.Set(index)
	}

	config, registry := DefaultConfig(), prometheus.NewRegistry()
	config.submitTimeout = time.Hour
	for _, edit := range edits {
		edit(&config)
	}
	require.NoError(t, config.Validate())
	registry.MustRegister(collectors.NewGoCollector())
	node.server = NewServer(config, Backend{
		Node: NodeInfo{
			ID: host.ID().String(), Moniker: "test", Version: "v1",
		},
		Genesis: node.Genesis, ReadGenesis: readGenesis,
		GetStatus: node.getStatus, GetState: node.executor.State,
		GetProgress:     func() core.Status { return node.getStatus().Status },
		ListKeys:        func() []chain.PublicKey { return []chain.PublicKey{node.Genesis.Validators[0].PublicKey} },
		GetSignerStatus: node.signerStatus.Load,
		GetLockedBlock:  func(chain.PublicKey, int64) chain.BlockID { return node.getStatus().ValidBlock },
		Monitor: monitor.NewCollector(monitor.Config{
			Send: func(chain.Address, []byte) {}, ListKeys: func() []chain.Address { return nil },
		}),
		GetPeers: host.Peers, AddEvidence: node.executor.SubmitEvidence,
		Store: node.store, Mempool: node.mempool, Application: application, Metrics: registry, Logger: logger,
		IndexFS: fileSystem, IndexDirectory: "event-index",
	})
	node.startServer()
	return node
}

func (n *testNode) startServer() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	n.stopServer = p2ptest.RunInBackground(n.t, func(ctx context.Context) error { return n.server.Serve(ctx, listener) })
	n.url = "http://" + listener.Addr().String()
	n.comet, err = cmthttp.New(n.url, "/websocket")
	require.NoError(n.t, err)
	n.client = rpcclient.New(n.url)
}

func (n *testNode) reapTransactions(maxBytes int64) (transactions [][]byte) {
	// The pool lists a transaction before the lanes have delivered it.
	require.Eventually(n.t, func() bool {
		transactions, _ = n.mempool.Reap(maxBytes)
		return len(transactions) > 0
	}, p2ptest.Timeout, time.Millisecond)
	return transactions
}

func (n *testNode) getStatus() Status {
	n.statusMutex.Lock()
	defer n.statusMutex.Unlock()
	return n.status
}

func (n *testNode) editStatus(edit func(*Status)) {
	n.statusMutex.Lock()
	defer n.statusMutex.Unlock()
	edit(&n.status)
}

// signTransfers returns count valid 200-byte transfers with the next nonces.
func (n *testNode) signTransfers(count int) [][]byte {
	transfers := make([][]byte, count)
	for index := range transfers {
		transfer := transaction.Transaction{
			Kind: transaction.KindTransfer, Nonce: n.nonce, Fee: 1000, Target: transaction.Address{1}, Amount: 5,
			Memo: make([]byte, 200-transaction.TransferSize),
		}
		transfers[index] = transfer.Sign(transaction.NewDomain(chaintest.ChainID), senderPrivateKey)
		n.nonce++
	}
	return transfers
}

// signOverdraft returns a transfer that uses the next nonce, and fails.
func (n *testNode) signOverdraft() []byte {
	n.nonce++
	return signForChain(chaintest.ChainID,
		transaction.Transaction{Kind: transaction.KindTransfer, Nonce: n.nonce - 1, Amount: 1e18})
}

// commitBlock commits transactions with the precommits of signerIndexes, or of all validators.
func (n *testNode) commitBlock(transactions [][]byte, signerIndexes ...int) *chain.Block {
	n.t.Helper()
	state := n.executor.State()
	block, err := n.executor.BuildBlock(n.t.Context(), execution.BuildRequest{
		Height: state.Height + 1, Now: time.Now(), Proposer: state.Validators.At(state.Validators.ProposerAt(0)).Address,
		LastCommit: n.executor.LastCommit(), Transactions: transactions,
	})
	require.NoError(n.t, err)
	encoded, err := block.Encode()
	require.NoError(n.t, err)
	id := chain.BlockID{
		Hash: block.Hash(), PartsHash: sha256.Sum256(encoded), PartCount: 1, Time: block.Header.Time.UnixNano(),
	}
	precommit := chain.Message{Position: chain.Position{Height: state.Height + 1, Step: chain.StepPrecommit}, Block: id}
	require.NoError(n.t, n.executor.ApplyBlock(n.t.Context(), execution.Decision{
		Block: block, ID: id, Encoded: encoded, Commit: n.SignGroup(state.Validators, precommit, signerIndexes...),
		CatchingUp: n.isCatchingUp,
	}))
	return block
}

func (n *testNode) commitEmptyBlocks(count int) {
	for range count {
		n.commitBlock(nil)
	}
}

// sendRequest posts body to path, or gets path if body is empty.
func (n *testNode) sendRequest(path, body string) (httpStatus int, responseBody string) {
	n.t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(n.t.Context(), method, n.url+path, strings.NewReader(body))
	require.NoError(n.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	defer response.Body.Close()
	var content strings.Builder
	_, err = io.Copy(&content, response.Body)
	require.NoError(n.t, err)
	return response.StatusCode, content.String()
}

// loadResultsWithEvents returns the stored results of block, with the events that the application derives.
func (n *testNode) loadResultsWithEvents(block *chain.Block) *abci.ResponseFinalizeBlock {
	response, err := n.store.LoadResults(block.Header.Height)
	require.NoError(n.t, err)
	for index, result := range response.TxResults {
		response.TxResults[index] = new(*result)
		response.TxResults[index].Events = new(app.Application).DeriveEvents(block.Transactions[index], result.Code)
	}
	return response
}
