package checker

import "github.com/haltsafe/haltsafe/internal/testnet/scenario"

// Report is the verdict and the figures of a run. Its JSON form is the output of `scenario run --json`.
type Report struct {
	Scenario string   `json:"scenario"`
	Seed     int64    `json:"seed"`
	Duration float64  `json:"duration_s"`
	Passed   bool     `json:"passed"`
	Failures []string `json:"failures"`

	ConflictingSignatures int           `json:"conflicting_signatures"`
	Forks                 int           `json:"forks"`
	SignatureCount        int           `json:"signatures"`
	SkipCount             int           `json:"skips"`
	UnrecordedPrecommits  int           `json:"unrecorded_precommits"`
	EquivocationCount     int           `json:"equivocations"`
	Tombstoned            scenario.List `json:"tombstoned"`

	// Misbehavior counts the misbehaving actions of each kind.
	Misbehavior map[scenario.Behavior]int64 `json:"misbehavior"`

	Figures
	Resume []Resume `json:"resume_s"`

	Windows          []Window      `json:"windows,omitempty"`
	Migrations       []Migration   `json:"migrations,omitempty"`
	TimedOutTriggers []Event       `json:"timed_out_triggers,omitempty"`
	MissedBlocks     []MissedBlock `json:"missed_blocks,omitempty"`
	SlowestHeights   []Height      `json:"slowest_heights,omitempty"`
	Events           []Event       `json:"events,omitempty"`
}

// Figures are the measurements of a run, or of one window.
type Figures struct {
	// WorstKeySignedShare is, over the operator's keys, the least share of blocks whose successor records the key's
	// precommit. LongestMissedRun counts consecutive blocks without it.
	WorstKeySignedShare float64 `json:"worst_key_signed_share"`
	LongestMissedRun    int     `json:"longest_missed_run"`

	// OfferedPerSecond counts arrivals, and TransfersPerSecond successful transfers.
	BlockCount         int               `json:"blocks"`
	BlocksPerSecond    float64           `json:"blocks_per_s"`
	OfferedPerSecond   float64           `json:"offered_tx_per_s"`
	TransfersPerSecond float64           `json:"tx_per_s"`
	Transactions       TransactionCounts `json:"tx"`

	// SignLatency covers the operator's requests. CommitLatency runs from a proposal's signature to each node's
	// decision, and TransactionLatency from a transfer's arrival to its commit, or else to the end of the run.
	// AcceptanceLatency is, for each accepted transfer, the duration of its request.
	SignLatency        Latency `json:"sign_latency_ms"`
	CommitLatency      Latency `json:"commit_latency_ms"`
	TransactionLatency Latency `json:"tx_latency_ms"`
	AcceptanceLatency  Latency `json:"acceptance_latency_ms"`
	BlockInterval      Latency `json:"block_interval_ms"`
	SignRefused        int     `json:"sign_refused"`
	SignUnanswered     int     `json:"sign_unanswered"`

	// CPU time covers nodes and signers, emulation included. The peaks are those of the largest process so far.
	// Messages are a node's socket writes to peers.
	CPUPerNodeBlock       float64      `json:"cpu_s_per_node_block"`
	SignerCPUPerNodeBlock float64      `json:"signer_cpu_s_per_node_block"`
	PeakNodeMiB           float64      `json:"peak_rss_mib"`
	PeakSignerMiB         float64      `json:"peak_signer_rss_mib"`
	HostCPUShare          float64      `json:"host_cpu_share"`
	BusiestHostCPUShare   float64      `json:"busiest_host_cpu_share"`
	MessagesPerNodeBlock  Distribution `json:"messages_per_node_block"`
	BytesPerNodeBlock     Distribution `json:"bytes_per_node_block"`
	BusiestNode           string       `json:"busiest_node"`
	NodeLoad              NodeLoad     `json:"node_load"`
}

// Latency summarizes Count durations, in milliseconds.
type Latency struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int     `json:"count"`
}

// Distribution summarizes one value per node.
type Distribution struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

func (d *Distribution) add(value float64, sampleCount int) {
	d.Mean += value / float64(sampleCount)
	d.Max = max(d.Max, value)
}

// TransactionCounts is the fate of the load's transactions.
type TransactionCounts struct {
	Submitted   int `json:"submitted"`
	Committed   int `json:"committed"`
	Refused     int `json:"refused"`
	Unanswered  int `json:"unanswered"`
	Resubmitted int `json:"resubmitted"`
	Uncommitted int `json:"uncommitted"`
}

// Resume gives the seconds from the end of a halted window to the first and fourth commit, or nil if there was none.
type Resume struct {
	First  *float64 `json:"first"`
	Fourth *float64 `json:"fourth"`
}

// Window is the result of one expectation.
type Window struct {
	scenario.Expectation
	Passed  bool   `json:"passed"`
	Summary string `json:"summary"`
	Figures
}

// Migration is one run of the migration command, which lasted for Duration seconds.
type Migration struct {
	Target   string  `json:"target"`
	At       float64 `json:"at_s"`
	Duration float64 `json:"duration_s"`
	Finished bool    `json:"finished"`
}

// Event is something that the timeline did.
type Event struct {
	At          float64 `json:"at_s"`
	Description string  `json:"description"`
}

// MissedBlock lists the operator's validators that are absent from a block's recorded commit, by cause.
type MissedBlock struct {
	Height    int64         `json:"height"`
	At        float64       `json:"at_s"`
	Unsigned  scenario.List `json:"unsigned,omitempty"`
	SignedNil scenario.List `json:"signed_nil,omitempty"`
	// Omitted signed the block, at most OmittedDelay seconds after its first commit, but NextProposer left them out.
	Omitted      scenario.List `json:"omitted,omitempty"`
	OmittedDelay float64       `json:"omitted_delay_s,omitempty"`
	NextProposer int           `json:"next_proposer,omitempty"`
}

// Height describes one committed height.
type Height struct {
	Height           int64   `json:"height"`
	At               float64 `json:"at_s"`
	Interval         float64 `json:"interval_s"`
	Round            int32   `json:"round"`
	Proposer         int     `json:"proposer"`
	TransactionCount int     `json:"tx_count"`
	CommitLatency    Latency `json:"commit_latency_ms"`
	Rounds           []Round `json:"rounds"`
}
