// Package signerbench measures the signer, and other remote signers, on the same votes. Every signer
// runs in its own processes over real sockets and files, and every signature is verified.
package signerbench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// driverGCPercent makes garbage collections rare in the measuring process.
	driverGCPercent = 800
	// burstThreadCount limits the measuring process during bursts, for every signer. More threads wake each
	// other one after the other, which nodes on their own machines would not wait for.
	burstThreadCount = 8
)

// Signer names what is measured.
type Signer string

// The signers. The first two are a Haltsafe cluster, reached by its own protocol or by CometBFT's.
const (
	SignerNative  Signer = "haltsafe"
	SignerPrivval Signer = "haltsafe-privval"
	SignerMockPV  Signer = "mockpv"
	SignerFilePV  Signer = "filepv"
	SignerHorcrux Signer = "horcrux"
)

// Fault is what happens to one replica during a measurement.
type Fault string

// The faults.
const (
	FaultKill      Fault = "kill"
	FaultFreeze    Fault = "freeze"
	FaultStallDisk Fault = "stall-disk"
)

// Options apply to every measurement.
type Options struct {
	// Directory is on the disk to measure. Empty means the system's temporary directory.
	Directory string
	Duration  time.Duration
	// SignerCoreCount, if set, confines the signer's processes to that many cores, and this process to the others.
	SignerCoreCount int
	// ChildArguments make this executable call RunChild with one further argument.
	ChildArguments []string
	// HorcruxPath may be set only inside a private network namespace, because Horcrux listens on all interfaces.
	HorcruxPath string
	// IsExperiment says that the replicas answer no administrator, so keys are written to their homes
	// beforehand, and that nodes must ask both key holders.
	IsExperiment bool
}

// Setup describes one measurement.
type Setup struct {
	Name   string `json:"name"`
	Signer Signer `json:"signer"`
	// NodeCount is 1, or 2 for a primary and a standby.
	KeyCount  int           `json:"key_count"`
	NodeCount int           `json:"node_count"`
	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`
	// SyncTime replaces the real disk's flush, if it is set.
	SyncTime   time.Duration `json:"sync_time_ns,omitempty"`
	Fault      Fault         `json:"fault,omitempty"`
	FaultIndex int           `json:"fault_index,omitempty"`
	// SharesNodes puts all keys on each node. Otherwise each key has nodes of its own.
	SharesNodes bool `json:"shares_nodes,omitempty"`
	// Saturates lets each key ask as fast as it is answered, instead of all at the same instant.
	Saturates bool `json:"saturates,omitempty"`
}

// Result is one run of a Setup. Latencies are in milliseconds, over the signed requests.
type Result struct {
	Setup
	SignedCount         int     `json:"signed"`
	RefusedCount        int     `json:"refused"`
	UnansweredCount     int     `json:"unanswered"`
	Median              float64 `json:"p50_ms"`
	P99                 float64 `json:"p99_ms"`
	Maximum             float64 `json:"max_ms"`
	SignaturesPerSecond float64 `json:"signatures_per_s"`
	// PrevoteP99 and PrecommitP99 differ because only a precommit waits for the verification of its polka.
	PrevoteP99   float64 `json:"prevote_p99_ms"`
	PrecommitP99 float64 `json:"precommit_p99_ms"`
	// SyncsPerBurst and SyncP99 are those of the busiest replica, and zero where they are unknown.
	SyncsPerBurst float64 `json:"syncs_per_burst,omitempty"`
	SyncP99       float64 `json:"sync_p99_ms,omitempty"`
	// CPUPerSignature adds up the signer's processes. PeakMiB is the largest of them.
	CPUPerSignature float64 `json:"cpu_us_per_signature"`
	PeakMiB         float64 `json:"peak_rss_mib"`
}

// Measure starts the signer of setup, measures it, and removes it.
func Measure(ctx context.Context, options Options, setup Setup) (Result, error) {
	deployment, err := newDeployment(options)
	if err != nil {
		return Result{}, err
	}
	defer deployment.stop()
	result, err := deployment.measure(ctx, setup)
	if reason := deployment.exitReason.Load(); reason != nil {
		err = fmt.Errorf("a signer process exited: %w", *reason)
	}
	if err != nil {
		log, _ := os.ReadFile(deployment.getLogPath())
		return result, fmt.Errorf("%s with %s: %w\n%s", setup.Name, setup.Signer, err, log[max(0, len(log)-2000):])
	}
	return result, ctx.Err()
}

func (d *deployment) start(ctx context.Context, setup Setup) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	switch setup.Signer {
	case SignerMockPV, SignerFilePV:
		return d.startCometSigner(ctx, setup)
	case SignerHorcrux:
		return d.startHorcrux(ctx, setup)
	default:
		return d.startCluster(ctx, setup)
	}
}

func (d *deployment) measure(ctx context.Context, setup Setup) (Result, error) {
	if err := d.start(ctx, setup); err != nil {
		return Result{}, err
	}
	if err := d.divideCores(); err != nil {
		return Result{}, err
	}
	queues := d.startNodes()
	number, err := d.warmUp(ctx, queues)
	if err != nil {
		return Result{}, err
	}
	countsSyncs := d.readSyncLatency != nil && setup.Fault == "" && !setup.Saturates
	var answers []answer
	var burstCount, earlierSyncCount int
	if countsSyncs {
		earlierSyncCount = d.readSyncLatency(ctx).Count
	}
	// This process stands for many nodes on their own machines, whose collectors would not pause together.
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(driverGCPercent))
	if !setup.Saturates {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(burstThreadCount, runtime.GOMAXPROCS(0))))
	}
	earlierCPU, _ := d.readUsage()
	started := time.Now()
	if setup.Saturates {
		answers = d.measureSaturation(ctx, number)
	} else {
		answers, burstCount = d.measureBursts(ctx, setup, queues, number)
	}
	elapsed := time.Since(started)
	cpu, peakBytes := d.readUsage()
	result := summarizeAnswers(answers)
	result.Setup = setup
	result.SignaturesPerSecond = float64(result.SignedCount) / elapsed.Seconds()
	result.PeakMiB = float64(peakBytes) / (1 << 20)
	result.CPUPerSignature = float64((cpu - earlierCPU).Microseconds()) / float64(max(1, result.SignedCount))
	if countsSyncs {
		syncs := d.readSyncLatency(ctx)
		result.SyncsPerBurst = float64(syncs.Count-earlierSyncCount) / float64(max(1, burstCount))
		result.SyncP99 = syncs.P99.Seconds() * 1000
	}
	return result, verifyAnswers(answers)
}

func (d *deployment) readUsage() (cpu time.Duration, peakBytes int64) {
	for _, process := range d.processes {
		usage := process.GetUsage()
		cpu, peakBytes = cpu+usage.CPU, max(peakBytes, usage.PeakBytes)
	}
	return cpu, peakBytes
}

func summarizeAnswers(answers []answer) (result Result) {
	latencies := map[chain.Step][]float64{}
	for _, answer := range answers {
		switch {
		case answer.err == nil:
			latencies[answer.requested.Step] = append(latencies[answer.requested.Step], answer.latency.Seconds()*1000)
		case errors.Is(answer.err, errUnanswered):
			result.UnansweredCount++
		default:
			result.RefusedCount++
		}
	}
	all := slices.Concat(latencies[chain.StepPrevote], latencies[chain.StepPrecommit])
	result.SignedCount = len(all)
	result.Median = computePercentile(all, 50)
	result.P99 = computePercentile(all, 99)
	result.Maximum = computePercentile(all, 100)
	result.PrevoteP99 = computePercentile(latencies[chain.StepPrevote], 99)
	result.PrecommitP99 = computePercentile(latencies[chain.StepPrecommit], 99)
	return result
}

// computePercentile sorts values, and returns zero if there are none.
func computePercentile(values []float64, percent int) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[min(len(values)*percent/100, len(values)-1)]
}
