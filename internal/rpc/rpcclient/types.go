// Package rpcclient defines Haltsafe's additions to CometBFT's RPC, and a client for them. For
// the standard methods, use CometBFT's own client.
package rpcclient

import (
	"time"

	"github.com/cometbft/cometbft/p2p"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
)

const (
	// MaxBatchTransactions bounds one broadcast_tx_batch request.
	MaxBatchTransactions = 4096
	// CodeRetry is the broadcast_tx_batch code of a transaction that the mempool cannot take now.
	CodeRetry = 100
	// CodeTooLarge is the broadcast_tx_batch code of a transaction above the mempool's size limit.
	CodeTooLarge = 99
	// CodeUnavailable is the broadcast_tx_batch code of a node that is cut off or overloaded: try another node.
	CodeUnavailable = 101
	// DuplicateText is CometBFT's error for a repeated broadcast, which wallets match.
	DuplicateText = "tx already exists in cache"
	// AlreadyCommittedText precedes the height in the answer to a repeated broadcast.
	AlreadyCommittedText = "already committed at height"
)

// Status is the result of status: CometBFT's members, then Haltsafe's.
type Status struct {
	NodeInfo      p2p.DefaultNodeInfo     `json:"node_info"`
	SyncInfo      coretypes.SyncInfo      `json:"sync_info"`
	ValidatorInfo coretypes.ValidatorInfo `json:"validator_info"`
	// HaltsafeVersion is the node's release. NodeInfo.Version names the CometBFT API that it implements.
	HaltsafeVersion string   `json:"haltsafe_version"`
	Liveness        Liveness `json:"liveness"`
	// PeerID is the ID in the node's peer address. NodeInfo has only its first 20 bytes.
	PeerID string `json:"peer_id"`
	// RulesVersion is that of the next block. It is in force from RulesHeight on, or from genesis if that is 0.
	RulesVersion int32 `json:"rules_version"`
	RulesHeight  int64 `json:"rules_height"`
	// Problems are conditions that need the operator, each with its remedy.
	Problems []string `json:"problems,omitempty"`
	// Signer is nil on a node without a validator key.
	Signer *Signer `json:"signer,omitempty"`
}

// Liveness is one node's view of whether the chain can commit.
type Liveness struct {
	Halted bool `json:"halted"`
	// Slow replaces Halted for some seconds, while a quorum works on an overdue block.
	Slow bool `json:"slow"`
	// MayBeIsolated qualifies Halted: the validators that this node cannot reach could be committing.
	MayBeIsolated bool `json:"may_be_isolated"`
	// MayLackBlock qualifies Halted: other nodes could have committed the block after Height, but no later one.
	MayLackBlock bool `json:"may_lack_block"`
	// AtHaltHeight qualifies Halted: the node has stopped at its configured halt_height.
	AtHaltHeight bool `json:"at_halt_height"`
	// Height is that of the last committed block; Round belongs to the next height.
	Height             int64   `json:"height"`
	Round              int32   `json:"round"`
	SecondsSinceCommit float64 `json:"seconds_since_commit"`
	ReachablePower     int64   `json:"reachable_power"`
	TotalPower         int64   `json:"total_power"`
	// QuorumPower is the least power that commits a block.
	QuorumPower    int64 `json:"quorum_power"`
	ValidatorCount int32 `json:"validator_count"`
	// Missing lists the unreachable validators by descending power.
	Missing []Validator `json:"missing"`
	// NotVoting lists, during a halt, the reachable validators whose signer is not ready.
	NotVoting []Validator `json:"not_voting,omitempty"`
}

// Validator identifies a validator. Name comes from the genesis file and may be empty.
type Validator struct {
	Address     string `json:"address"`
	Name        string `json:"name"`
	VotingPower int64  `json:"voting_power"`
}

// SignerKey is one key of a node.
type SignerKey struct {
	Validator Validator `json:"validator"`
	// Problem is empty while the key's signer is ready.
	Problem string `json:"problem,omitempty"`
}

// Signer is a node's view of its signer clusters.
type Signer struct {
	Keys     []SignerKey `json:"keys"`
	Replicas []Replica   `json:"replicas"`
	// LatencyMs is nil before the first signature.
	LatencyMs  *Latency `json:"latency_ms"`
	Refused    uint64   `json:"refused"`
	Unanswered uint64   `json:"unanswered"`
}

// Latency summarizes recent times from request to signature.
type Latency struct {
	P50         float64 `json:"p50"`
	P99         float64 `json:"p99"`
	Max         float64 `json:"max"`
	SampleCount int32   `json:"sample_count"`
}

// Replica is the state of one signer replica. Status is public, so it has no address.
type Replica struct {
	Cluster   string `json:"cluster"`
	Name      string `json:"name"`
	Connected bool   `json:"connected"`
	State     string `json:"state"`
}

// BatchResult is the result of broadcast_tx_batch.
type BatchResult struct {
	// Codes has one entry per transaction: 0 if it is in the mempool, CodeRetry, CodeUnavailable,
	// CodeTooLarge, or the application's CheckTx code.
	Codes  []uint32 `json:"codes"`
	Height int64    `json:"height,string"`
}

// CompactBlock is the result of compact_block: which transactions a block holds and which failed.
type CompactBlock struct {
	Height int64  `json:"height"`
	Hash   []byte `json:"hash"`
	// AppHash is the application's hash after this block.
	AppHash []byte    `json:"app_hash"`
	Time    time.Time `json:"time"`
	// TransactionHashes concatenates the 32-byte SHA-256 hashes in block order.
	TransactionHashes []byte    `json:"tx_hashes"`
	Failures          []Failure `json:"failures"`
}

// Failure is a committed transaction whose result code is not 0.
type Failure struct {
	Index int    `json:"index"`
	Code  uint32 `json:"code"`
}
