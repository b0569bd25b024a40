// Package control defines the JSON requests that an administrator sends to a replica.
package control

import (
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/privval"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// StalledWriteThreshold is the age at which a log write counts as a disk fault.
const StalledWriteThreshold = time.Second

// Version counts the releases that have added an operation which an earlier one would silently ignore. Release 0.4.0
// has version 1, and 0.5.0 has version 2.
const Version = 2

// Request holds any number of operations. The replica performs them in the order of the fields.
type Request struct {
	Invocation Invocation `json:"invocation,omitzero"`
	// Outcome is set in the last request of Invocation.
	Outcome *Outcome `json:"outcome,omitempty"`
	// Lock asks for the replica's lock, which lasts as long as the connection. It excludes only other holders.
	Lock bool `json:"lock,omitempty"`
	// Update is merged into the replica's home. The response has the replica's own.
	Update *home.Update `json:"update,omitempty"`
	// Credential is a new TLS credential for the replica, in PEM.
	Credential string `json:"credential,omitempty"`
	// InspectChain is the ID of a stock chain whose RPCs the replica asks for ChainReports.
	InspectChain string `json:"inspect_chain,omitempty"`
	// InspectRoot makes those reports say only whether each RPC has this block. Release 0.4.0 ignores it.
	InspectRoot *chainwatch.TrustRoot `json:"inspect_root,omitempty"`
	// Commands are answered once they are durable.
	Commands []protocol.Command `json:"commands,omitempty"`
	Status   bool               `json:"status,omitempty"`
	// StatusKeys, unless it is nil, limits the status to these keys, and leaves out the connections.
	StatusKeys []protocol.KeyID `json:"status_keys,omitzero"`
	Journal    *journal.Query   `json:"journal,omitempty"`
	Audit      *journal.Read    `json:"audit,omitempty"`
	// JournalExchange is sent only between replicas.
	JournalExchange *journal.Exchange `json:"journal_exchange,omitempty"`
}

// Invocation is one run of a command that may change something. All of its requests carry the same value.
type Invocation struct {
	ID          string `json:"id"`
	CommandLine string `json:"command_line"`
}

// Outcome is the result of an Invocation. Error is empty if it has succeeded.
type Outcome struct {
	Error string `json:"error,omitempty"`
}

// Response answers a Request. Error is set if any operation failed.
type Response struct {
	Error   string          `json:"error,omitempty"`
	Update  *home.Update    `json:"update,omitempty"`
	Status  *ReplicaStatus  `json:"status,omitempty"`
	Journal []journal.Entry `json:"journal,omitempty"`
	// KeyStatuses replaces Status.Keys on the wire.
	KeyStatuses *protocol.StatusList `json:"key_statuses,omitempty"`
	// JournalCoverage accompanies Journal.
	JournalCoverage *journal.Coverage   `json:"journal_coverage,omitempty"`
	JournalExchange *journal.Exchange   `json:"journal_exchange,omitempty"`
	Audit           *journal.ReadResult `json:"audit,omitempty"`

	ChainReports []chainwatch.Report `json:"chain_reports,omitempty"`
	// LockHolder describes the other command that has the lock which the request asked for.
	LockHolder string `json:"lock_holder,omitempty"`
}

// ReplicaStatus is what one replica knows about itself.
type ReplicaStatus struct {
	protocol.Status
	Version string        `json:"version"`
	Uptime  time.Duration `json:"uptime_ns"`
	// ControlVersion is the replica's Version constant.
	ControlVersion int `json:"control_version,omitempty"`
	// Location is the host name and the path of the replica's home.
	Location string `json:"location,omitempty"`
	// MetricsListen is the address of the replica's HTTP server, or empty.
	MetricsListen string `json:"metrics_listen,omitempty"`
	// Serial and TLSKey are those of the replica's certificate.
	Serial string          `json:"serial"`
	TLSKey chain.PublicKey `json:"tls_key"`
	// RestoreEvidence says why the log did not look intact when the process started.
	RestoreEvidence string `json:"restore_sign,omitempty"`
	// SyncLatency and SignLatency describe recent log writes, and recent requests from arrival to signature.
	SyncLatency Latency `json:"sync_latency"`
	SignLatency Latency `json:"sign_latency"`
	// WriteError is that of the last write to the registry or the journal, if it has failed. A failed write to the log
	// ends the process.
	WriteError string `json:"write_error,omitempty"`
	// PendingWrite is the age of the log write in progress.
	PendingWrite time.Duration                  `json:"pending_write_ns,omitempty"`
	Peers        []Link                         `json:"peers,omitempty"`
	Nodes        []Link                         `json:"nodes,omitempty"`
	Attachments  []privval.AttachmentStatus     `json:"attachments,omitempty"`
	Activity     map[protocol.KeyID]KeyActivity `json:"activity,omitempty"`
	// PeerStates are indexed by replica.
	PeerStates [protocol.MaxReplicas]PeerState `json:"peer_states,omitzero"`
}

// CheckDisk fails while the replica's writes stall or fail. The error's subject is the replica.
func (s *ReplicaStatus) CheckDisk() error {
	switch {
	case s.PendingWrite > StalledWriteThreshold:
		return fmt.Errorf("has been waiting %v for its disk", s.PendingWrite.Round(time.Millisecond))
	case s.WriteError != "":
		return fmt.Errorf("cannot write to its disk: %s", s.WriteError)
	}
	return nil
}

// PeerState is what one replica knows about another.
type PeerState int

// The states of a peer, worst first.
const (
	PeerAbsent PeerState = iota
	PeerRunning
	// PeerUpdated adds that the peer has stored every entry of the request's Update.
	PeerUpdated
)

// Latency summarizes recent durations. It is zero if there are none.
type Latency struct {
	// Count includes the durations that are no longer recent.
	Count  int           `json:"count"`
	Median time.Duration `json:"p50_ns"`
	P99    time.Duration `json:"p99_ns"`
	// Recent is the upper quartile of the last few durations, which follows a change within seconds. Release 0.4.0
	// reports none.
	Recent time.Duration `json:"recent_ns,omitempty"`
}

// Link is an open connection to a replica or from a node.
type Link struct {
	pki.Subject
	Address   string        `json:"address"`
	RoundTrip time.Duration `json:"round_trip_ns"`
}

// KeyActivity describes a replica's latest replies for one key. The age of what never happened is the maximum.
type KeyActivity struct {
	SignatureAge time.Duration `json:"signature_age_ns"`
	RefusalAge   time.Duration `json:"refusal_age_ns"`
	Refusal      string        `json:"refusal,omitempty"`
}
