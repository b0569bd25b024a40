//go:build integration

// Package promises_test checks the documented promises from the outside. It records what clients send and
// receive while real processes fail, and judges that record with CometBFT's types. It shares no code with
// internal/testnet/checker, and uses the localnet only to start processes and apply faults.
package promises_test

import (
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	initialBalance = 1_000_000_000
	transferFee    = 1
)

// record holds every request and answer of one run.
type record struct {
	mutex sync.Mutex

	chainID    string
	signatures []signatureAnswer
	// refusalCounts counts a signer's answers without a signature, by outcome.
	refusalCounts map[string]int
	// marks holds the latest high-water mark by public key and replica name.
	marks    map[string]map[string]chain.Position
	commits  []commitAnswer
	blocks   []blockAnswer
	statuses []statusAnswer
	balances []balanceAnswer
	// transfers is keyed by the signed bytes.
	transfers map[string]transfer
	receipts  []receiptAnswer
	// acceptances are the answers that a transaction is pending, after which its sender never repeats it.
	acceptances []receiptAnswer
	// rejections are the answers that a transaction can never succeed.
	rejections []receiptAnswer
	// halts are the intervals in which no quorum was running. liveWindows are those in which one was connected.
	halts, liveWindows []interval
}

type interval struct{ start, end time.Time }

// signatureAnswer is also a signature record of a --history file.
type signatureAnswer struct {
	Source    string `json:"signer"`
	PublicKey []byte `json:"pub_key"`
	SignBytes []byte `json:"sign_bytes"`
	Signature []byte `json:"signature"`
}

// commitAnswer is also a commit record of a --history file.
type commitAnswer struct {
	Node      string `json:"node"`
	Height    int64  `json:"height"`
	BlockHash string `json:"block_hash"`
}

type blockAnswer struct {
	node       string
	block      *cmttypes.Block
	commit     *cmttypes.Commit
	codes      []uint32
	validators *cmttypes.ValidatorSet
}

type statusAnswer struct {
	interval
	node                   string
	height                 int64
	blockTime              time.Time
	isHalted, isCatchingUp bool
}

type balanceAnswer struct {
	interval
	node    string
	height  int64
	account client.Account
}

type transfer struct {
	sender, recipient client.Address
	amount            uint64
	isInvalid         bool
}

// receiptAnswer is a final result of a transaction.
type receiptAnswer struct {
	node, transaction string
	height            int64
}

func (r *record) update(apply func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	apply()
}
