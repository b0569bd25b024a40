package simulator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// MaxReportedFailures bounds Report.Failures. The lowest seeds are kept.
const MaxReportedFailures = 100

// Report sums up a range of seeds.
type Report struct {
	FirstSeed uint64 `json:"first_seed"`
	// SeedCount is the number of seeds that ran, which is lower than requested after a cancellation.
	SeedCount      uint64              `json:"seed_count"`
	FailureCount   uint64              `json:"failure_count"`
	FailuresByKind map[FailureKind]int `json:"failures_by_kind"`
	Failures       []Result            `json:"failures"`
	SimulatedHours float64             `json:"simulated_hours"`
	// MaxResumeS is the longest time from the end of the faults to the next commit.
	MaxResumeS float64 `json:"max_resume_s"`
	// Coverage counts how often each fault and each protocol path occurred.
	Coverage map[string]int64 `json:"coverage"`
}

// Sweep runs seedCount seeds from firstSeed on workerCount goroutines, until ctx ends. It calls
// observe, which may be nil, after each seed and never concurrently.
func Sweep(
	ctx context.Context, firstSeed, seedCount uint64, workerCount int, options Options, observe func(Result, *Report),
) *Report {
	report := &Report{
		FirstSeed: firstSeed, FailuresByKind: map[FailureKind]int{}, Failures: []Result{}, Coverage: map[string]int64{},
	}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				offset := startedCount.Add(1) - 1
				if offset >= seedCount {
					return
				}
				result := Run(firstSeed+offset, options)
				mutex.Lock()
				report.add(result)
				if observe != nil {
					observe(result, report)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return report
}

func (r *Report) add(result Result) {
	r.SeedCount++
	r.SimulatedHours += result.simulatedTime.Hours()
	r.MaxResumeS = max(r.MaxResumeS, result.resumeTime.Seconds())
	for counter, value := range result.counters {
		r.Coverage[counterNames[counter]] += value
	}
	if result.Failure != nil {
		r.FailureCount++
		r.FailuresByKind[result.Failure.Kind]++
		r.Failures = append(r.Failures, result)
		slices.SortFunc(r.Failures, func(first, second Result) int { return cmp.Compare(first.Seed, second.Seed) })
		r.Failures = r.Failures[:min(len(r.Failures), MaxReportedFailures)]
	}
}

// ListUncovered returns the names of the counters that stayed at zero.
func (r *Report) ListUncovered() []string {
	return slices.DeleteFunc(slices.Clone(counterNames[:]), func(name string) bool {
		return r.Coverage[name] > 0
	})
}
