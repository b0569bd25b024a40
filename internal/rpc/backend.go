package rpc

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/monitor"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/store"
)

// Backend is what the server reads from the node. Every member must be safe for concurrent use.
type Backend struct {
	Node NodeInfo
	// Genesis supplies validator names; its AppState may be dropped. ReadGenesis returns all of it.
	Genesis     *chain.Genesis
	ReadGenesis func() (*chain.Genesis, error)
	// GetState and GetProgress return parts of Status at a fraction of its cost.
	GetState    func() *chain.State
	GetProgress func() core.Status
	GetStatus   func() Status
	// ListKeys returns the node's validator keys. Without any, GetSignerStatus returns nil.
	ListKeys        func() []chain.PublicKey
	GetSignerStatus func() *SignerStatus
	GetPeers        func() []p2p.Peer
	AddEvidence     func(*chain.Evidence) error
	Store           *store.Store
	Mempool         Mempool
	Application     Application
	Monitor         *monitor.Collector
	Metrics         prometheus.Gatherer
	Logger          *slog.Logger
	// GetLockedBlock returns the block on which key is locked at height, or nil.
	GetLockedBlock func(key chain.PublicKey, height int64) chain.BlockID
	// IndexFS and IndexDirectory locate the event index. See Config.IndexEvents.
	IndexFS        vfs.FS
	IndexDirectory string
	// EarlierHeadersDirectory may hold headers of the genesis file's predecessor.
	EarlierHeadersDirectory string
	// GetTrustProblem, if set, returns why the stored blocks may be false, or an empty string.
	GetTrustProblem func() string
}

// Mempool is the part of the pool that clients reach.
type Mempool interface {
	SubmitBatch(ctx context.Context, transactions [][]byte) []pool.Result
	CheckTransaction(ctx context.Context, transaction []byte) pool.Result
	Replicate(ctx context.Context, transactions [][]byte) error
	GetStatus(hash chain.Hash) pool.Status
	Size() (count int, bytes int64)
	List(limit int) [][]byte
}

// Application is the part of the ABCI application that clients reach.
type Application interface {
	Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error)
	Query(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error)
	CheckTx(context.Context, *abci.RequestCheckTx) (*abci.ResponseCheckTx, error)
}

// NodeInfo describes the node.
type NodeInfo struct {
	ID, Moniker, Version, PeerAddress string
}

// Status is an immutable snapshot of the node's progress.
type Status struct {
	// State is the state after the last commit.
	State *chain.State
	Round int32
	// Step is that of consensus in Round, and StepNone until the next height has started.
	Step    chain.Step
	Decided bool
	core.Status
	// Problems are conditions that need the operator, each with its remedy.
	Problems []string
	// The bitmaps index State.Validators. Prevotes and Precommits belong to Round. Reachable is nil while unknown.
	Reachable, Prevotes, Precommits chain.Bitmap
	// Proposal is that of Round. Like ValidBlock, it is nil if there is none.
	Proposal, ValidBlock chain.BlockID
	// ReadySigners have lately stated that their signer is ready. It is current only during a halt.
	ReadySigners chain.Bitmap
}

// KeyStatus describes one key of the node. Problem is empty while its signer is ready.
type KeyStatus struct {
	PublicKey chain.PublicKey
	Problem   string
}

// SignerStatus is the node's view of its signer clusters.
type SignerStatus struct {
	Keys     []KeyStatus
	Replicas []ReplicaStatus
	// Latencies holds recent times from request to signature, oldest first.
	Latencies           []time.Duration
	Refused, Unanswered uint64
}

// ReplicaStatus is the state of one signer replica.
type ReplicaStatus = rpcclient.Replica
