// Package history defines the record of a run, which is the checker's only input.
// A history is JSON Lines; each line is an object whose "type" names one of the records here, or one of the load's.
package history

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// Version is the format version in the Run record.
const Version = 1

// Time is the machine's real wall clock in Unix nanoseconds. Clock events do not affect it.
type Time int64

// GetCurrentTime reads the clock.
func GetCurrentTime() Time { return Time(time.Now().UnixNano()) }

// Add returns the time that is offset later.
func (t Time) Add(offset time.Duration) Time { return t + Time(offset) }

// Sub returns the duration since earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Record is one line of a history.
type Record interface {
	// GetType returns the value of the line's "type" field.
	GetType() string
}

// Run is written at time 0.
type Run struct {
	Version  int                `json:"version"`
	Start    Time               `json:"start"`
	Scenario *scenario.Scenario `json:"scenario"`
	// Keys has validator n's key at index n-1.
	Keys []chain.PublicKey `json:"keys"`
	// MultiHost is set if the run spans machines.
	MultiHost bool `json:"multi_host,omitempty"`
	// Hosts names the machines whose histories belong to the run. That of a localnet has an empty name.
	Hosts []string `json:"hosts,omitempty"`
}

// Launch is written each time that a host starts its processes.
type Launch struct {
	Host string `json:"host"`
	Time Time   `json:"time"`
}

// Inventory ends a host's history. RecordCounts has the number of Signature and Commit records of each process.
type Inventory struct {
	Host         string         `json:"host"`
	RecordCounts map[string]int `json:"record_counts"`
}

// Signature is a vote or proposal signature, written before the signer hands it out.
type Signature struct {
	PublicKey chain.PublicKey `json:"pub_key"`
	SignBytes []byte          `json:"sign_bytes"`
	Signature chain.Signature `json:"signature,omitzero"`
	Signer    string          `json:"signer"`
	Time      Time            `json:"time"`
}

// Skip is a skip signature. Its sign bytes are not CometBFT's, and two of them cannot conflict.
type Skip struct {
	PublicKey chain.PublicKey `json:"pub_key"`
	Height    int64           `json:"height"`
	Round     int32           `json:"round"`
	Signer    string          `json:"signer"`
	Time      Time            `json:"time"`
}

// Commit is a node's decision, written before it executes the block.
type Commit struct {
	Node      string     `json:"node"`
	Height    int64      `json:"height"`
	BlockHash chain.Hash `json:"block_hash"`
	Round     int32      `json:"round"`
	// Signers indexes the Validators record with ValidatorsHash.
	Signers        chain.Bitmap `json:"signers,omitempty"`
	ValidatorsHash chain.Hash   `json:"validators_hash"`
	Time           Time         `json:"time"`
	// Power is that of the signers. The checker uses it only where a compact history has left Signers out.
	Power int64 `json:"power"`
	// CaughtUp is set if the node fetched the block after the fact, and recorded it after execution.
	CaughtUp bool `json:"caught_up,omitempty"`
}

// State is a node's application state after a block.
type State struct {
	Node    string `json:"node"`
	Height  int64  `json:"height"`
	AppHash string `json:"app_hash"`
}

// Block holds the details of a block, written by the first nodes that execute it.
type Block struct {
	Height         int64         `json:"height"`
	BlockHash      chain.Hash    `json:"block_hash"`
	ValidatorsHash chain.Hash    `json:"validators_hash"`
	Proposer       chain.Address `json:"proposer"`
	// LastCommit holds the signers of the previous block, as this block records them.
	LastCommit       chain.Bitmap `json:"last_commit"`
	TransactionCount int          `json:"tx_count"`
	SuccessCount     int          `json:"success_count"`
}

// Validators is a validator set, in bitmap order.
type Validators struct {
	Hash   chain.Hash        `json:"hash"`
	Keys   []chain.PublicKey `json:"keys"`
	Powers []int64           `json:"powers"`
}

// The values of SignRequest.Outcome.
const (
	OutcomeSigned     = "signed"
	OutcomeRefused    = "refused"
	OutcomeUnanswered = "unanswered"
)

// SignRequest is the end of a signing request of one of the operator's nodes.
type SignRequest struct {
	Node     string         `json:"node"`
	Position chain.Position `json:"position"`
	Outcome  string         `json:"outcome"`
	Latency  time.Duration  `json:"latency_ns"`
	Time     Time           `json:"time"`
}

// Event is the start or the end of a timeline event, or the result of one that runs in the background.
type Event struct {
	Time            Time   `json:"time"`
	Description     string `json:"description"`
	TriggerTimedOut bool   `json:"trigger_timed_out,omitempty"`
	// Duration is the time that it took to apply the event.
	Duration time.Duration `json:"duration_ns,omitempty"`
	// Error is set if the event could not be applied, which fails the run.
	Error string `json:"error,omitempty"`
	// Schedule is set for a step of the timeline, unless a restarted host repeats it.
	Schedule *Schedule `json:"schedule,omitempty"`
}

// MaxEventDelay is the largest Schedule.Delay of a valid run.
const MaxEventDelay = 10 * time.Second

// Schedule relates an Event to the scenario's timeline.
type Schedule struct {
	At scenario.Seconds `json:"at_s"`
	// Delay is the time from At to the step's start, less the time for which a trigger may hold it.
	Delay time.Duration `json:"delay_ns"`
	// CannotHalt is set if the step removes no voting power, so that its delay excuses no commit in a halt.
	CannotHalt bool `json:"cannot_halt,omitempty"`
}

// Migration is one run of the migration command.
type Migration struct {
	Target string `json:"target"`
	From   Time   `json:"from"`
	To     Time   `json:"to"`
	// Finished means that the target signs for every key. Otherwise the command failed or was interrupted.
	Finished bool `json:"finished"`
}

// Exit is the end of a process that no event explains.
type Exit struct {
	Process string `json:"process"`
	Time    Time   `json:"time"`
	Reason  string `json:"reason"`
}

// Status is a node's answer to a status request during a halted window.
type Status struct {
	Node string `json:"node"`
	Time Time   `json:"time"`
	// Uptime is the time since the node last started or woke.
	Uptime time.Duration `json:"uptime_ns"`
	Height int64         `json:"height"`
	// AppliedHeight is the last height that the node had executed in this run of its process, if any.
	AppliedHeight int64  `json:"applied_height"`
	Halted        bool   `json:"halted"`
	CatchingUp    bool   `json:"catching_up,omitempty"`
	Error         string `json:"error,omitempty"`
}

// Answer is a node's answer to a state query, if its height differs from that of the answer before.
type Answer struct {
	Node   string `json:"node"`
	Height int64  `json:"height"`
	Time   Time   `json:"time"`
}

// Misbehavior counts the messages and blocks that a node has falsified, added or dropped since the last such record.
type Misbehavior struct {
	Node     string            `json:"node"`
	Behavior scenario.Behavior `json:"behavior"`
	Count    int64             `json:"count"`
}

// Stake is a validator's standing at the end of the run.
type Stake struct {
	PublicKey  chain.PublicKey `json:"pub_key"`
	Slashed    bool            `json:"slashed"`
	Tombstoned bool            `json:"tombstoned"`
}

// Usage is what one host's nodes and signers consumed between From and To.
type Usage struct {
	Host             string  `json:"host,omitempty"`
	From             Time    `json:"from"`
	To               Time    `json:"to"`
	NodeCount        int     `json:"node_count"`
	NodeCPUSeconds   float64 `json:"node_cpu_s"`
	SignerCPUSeconds float64 `json:"signer_cpu_s"`
	PeakNodeBytes    int64   `json:"peak_node_rss_bytes"`
	PeakSignerBytes  int64   `json:"peak_signer_rss_bytes"`
	HostCPUShare     float64 `json:"host_cpu_share"`
}

// GetMidpoint returns the time that decides to which windows the usage belongs.
func (u Usage) GetMidpoint() Time { return u.From + (u.To-u.From)/2 }

// Traffic is what one node consumed, and wrote to its peers, in the interval of the Usage whose midpoint is Time.
type Traffic struct {
	Time         Time    `json:"time"`
	Node         string  `json:"node"`
	MessageCount float64 `json:"message_count"`
	ByteCount    float64 `json:"byte_count"`
	// Seconds is the length of the interval, and PeerCount the number of open peer connections at its end.
	Seconds    float64 `json:"duration_s"`
	CPUSeconds float64 `json:"cpu_s"`
	PeerCount  int64   `json:"peer_count"`
	// PacketCount and ReceivedBytes are those of supervisor.Usage.
	PacketCount   float64 `json:"packet_count,omitempty"`
	ReceivedBytes float64 `json:"received_bytes,omitempty"`
}

func (Run) GetType() string         { return "run" }
func (Signature) GetType() string   { return "signature" }
func (Skip) GetType() string        { return "skip" }
func (Commit) GetType() string      { return "commit" }
func (State) GetType() string       { return "state" }
func (Block) GetType() string       { return "block" }
func (Validators) GetType() string  { return "validators" }
func (SignRequest) GetType() string { return "sign_request" }
func (Event) GetType() string       { return "event" }
func (Migration) GetType() string   { return "migration" }
func (Exit) GetType() string        { return "exit" }
func (Status) GetType() string      { return "status" }
func (Stake) GetType() string       { return "stake" }
func (Usage) GetType() string       { return "usage" }
func (Traffic) GetType() string     { return "traffic" }
func (Launch) GetType() string      { return "launch" }
func (Inventory) GetType() string   { return "inventory" }
func (Answer) GetType() string      { return "answer" }
func (Misbehavior) GetType() string { return "misbehavior" }
