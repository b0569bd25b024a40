package load

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"
)

// The values of Record.Type.
const (
	recordPrefix    = "load_"
	RecordStart     = recordPrefix + "start"
	RecordTransfers = recordPrefix + "transfers"
	RecordBlock     = recordPrefix + "block"
	RecordBalances  = recordPrefix + "balances"
	RecordRejection = recordPrefix + "rejection"
	RecordCounts    = recordPrefix + "counts"
	RecordSummary   = recordPrefix + "summary"
)

// IsRecordType reports whether a history line of this type is a Record.
func IsRecordType(recordType string) bool { return strings.HasPrefix(recordType, recordPrefix) }

// Record is one line of the history: what clients sent, or what a node told them.
type Record struct {
	Type string `json:"type"`

	// RecordStart.
	AccountCount   int    `json:"account_count,omitempty"`
	InitialBalance uint64 `json:"initial_balance,omitempty"`

	// RecordTransfers: every distinct transaction, before its first submission.
	Transfers []Transfer `json:"transfers,omitempty"`

	// RecordBlock, RecordBalances and RecordRejection: the node that answered, and the height of its answer.
	Endpoint string `json:"endpoint,omitempty"`
	Height   int64  `json:"height,omitempty"`

	// RecordBlock: when it was read. RecordCounts: when counting began. RecordSummary: when the load ended.
	ObservedNs int64 `json:"observed_ns,omitempty"`

	// RecordBlock. Failed leaves out the valid transfers that came too early or twice.
	BlockHash string          `json:"block_hash,omitempty"`
	Succeeded []TransactionID `json:"succeeded,omitempty"`
	Failed    []TransactionID `json:"failed,omitempty"`

	// RecordBalances: the value of app.QueryAccounts for the accounts from FirstAccount on.
	FirstAccount int    `json:"first_account,omitempty"`
	Values       []byte `json:"values,omitempty"`

	// RecordRejection: the RPC method that reported the transfers in Failed as failed for good, and its code.
	Method string `json:"method,omitempty"`
	Code   uint32 `json:"code,omitempty"`

	// RecordCounts.
	Counts      Counts       `json:"counts,omitzero"`
	Acceptances []Acceptance `json:"acceptances,omitempty"`
}

// Acceptance describes a request in which a node accepted TransferCount valid transfers.
type Acceptance struct {
	SentNs        int64         `json:"sent_ns"`
	Latency       time.Duration `json:"latency_ns"`
	TransferCount int           `json:"count"`
}

// Counts are the submissions that did not simply succeed.
type Counts struct {
	// Refused counts refusals of valid transfers, by a code or an RPC error. Unanswered counts those in a request
	// that failed otherwise.
	Refused     int `json:"refused"`
	Unanswered  int `json:"unanswered"`
	Resubmitted int `json:"resubmitted"`
	Duplicates  int `json:"duplicates"`
}

// Defect is what makes a transfer invalid. It is empty for a valid one.
type Defect string

// The defects, which occur in equal parts.
const (
	DefectBadSignature Defect = "bad_signature"
	DefectOverdraft    Defect = "overdraft"
	DefectTruncated    Defect = "truncated"
	DefectWrongChain   Defect = "wrong_chain"
)

// Transfer describes one generated transaction. Sender and Recipient are account indexes.
type Transfer struct {
	ID        TransactionID `json:"id"`
	ArrivalNs int64         `json:"arrival_ns"`
	Sender    int           `json:"sender"`
	Recipient int           `json:"recipient"`
	Nonce     uint64        `json:"nonce"`
	Amount    uint64        `json:"amount"`
	Fee       uint64        `json:"fee"`
	Defect    Defect        `json:"defect,omitempty"`
}

// TransactionID is the start of a transaction's SHA-256 hash.
type TransactionID [8]byte

func computeTransactionID(encoded []byte) TransactionID {
	hash := sha256.Sum256(encoded)
	return TransactionID(hash[:])
}

// MarshalText implements encoding.TextMarshaler.
func (id TransactionID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TransactionID) UnmarshalText(text []byte) error {
	if len(text) != 2*len(id) {
		return fmt.Errorf("transaction ID has %d digits, expected %d", len(text), 2*len(id))
	}
	_, err := hex.Decode(id[:], text)
	return err
}
