// Package runner executes a scenario's load and timeline on a network, and records what the checker needs.
package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/testnet/checker"
	"github.com/haltsafe/haltsafe/internal/testnet/child"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
)

const (
	// startTimeout bounds the time from the start of the processes to time 0.
	startTimeout = 3 * time.Minute
	// profileWriteTime is how long children get to write their profiles.
	profileWriteTime = time.Second
)

// Options configure a run.
type Options struct {
	// Network is completed by the runner: it sets OnEvent and TimelineOnly.
	Network localnet.Options
	// HistoryPath, if set, receives the history as one file.
	HistoryPath string
	// CompactHistory selects history.MergeCompact for that file.
	CompactHistory bool
	// Profile selects the processes whose CPU is profiled from time 0 to the end.
	Profile []string
	// Progress receives a line for each event and every few seconds. It may be nil.
	Progress io.Writer
}

// run is the execution of a scenario by one machine.
type run struct {
	network  *localnet.Network
	options  Options
	progress *progress
	start    time.Time
}

func newRun(options Options, startNetwork func(localnet.Options) (*localnet.Network, error)) (*run, error) {
	run := &run{options: options, progress: &progress{output: options.Progress}}
	options.Network.OnEvent, options.Network.TimelineOnly = run.progress.printEvent, true
	var err error
	if run.network, err = startNetwork(options.Network); err != nil {
		return nil, err
	}
	// The history is written at the end, when an unusable path would cost the whole run.
	if options.HistoryPath != "" {
		if err := unix.Access(filepath.Dir(options.HistoryPath), unix.W_OK); err != nil {
			return nil, errors.Join(fmt.Errorf("write to the directory of --history %s: %w", options.HistoryPath, err),
				run.network.Stop())
		}
	}
	return run, nil
}

// RunLocal runs a scenario on this machine and judges it. An error means that there is no verdict.
func RunLocal(ctx context.Context, options Options) (report *checker.Report, err error) {
	launchTime := time.Now()
	options.Network.HistoryDirectory = "history"
	run, err := newRun(options, localnet.Start)
	if err != nil {
		return nil, err
	}
	network := run.network
	defer func() { err = errors.Join(err, network.Stop()) }()
	run.progress.printLine("started %d processes in %s after %.1f s", len(network.ListRunningMembers()), network.Directory,
		time.Since(launchTime).Seconds())
	if err = run.waitForTimeZero(ctx); err == nil {
		run.progress.printLine("every process can sign after %.1f s; time 0 is height %d", time.Since(launchTime).Seconds(),
			network.GetHeight())
		err = run.execute(ctx, true)
	}
	if err = errors.Join(err, run.finishHistory()); err != nil {
		return nil, err
	}
	return checker.Check(network.GetHistoryDirectory())
}

// RunHost runs the share of Network.Host in a generated network, with time 0 at start.
// The histories of all hosts together are the input of checker.Check.
func RunHost(ctx context.Context, options Options, start time.Time) (err error) {
	run, err := newRun(options, localnet.Open)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, run.finishHistory(), run.network.Stop()) }()
	host, err := layout.FindHost(run.network.Manifest.Hosts, options.Network.Host)
	if err != nil {
		return err
	}
	run.progress.printLine("started %d processes; time 0 is in %.1f s", len(run.network.ListRunningMembers()),
		time.Until(start).Seconds())
	if host.Accepts(layout.RunsLoad) {
		run.network.PrepareLoad()
	}
	// Deriving the start from the monotonic clock protects the timeline from later steps of the wall clock.
	run.start = time.Now().Add(time.Until(start))
	run.recordRun(history.Time(start.UnixNano()), host.Accepts(layout.RunsLoad))
	if err := sleepUntil(ctx, run.start); err != nil {
		return err
	}
	return run.execute(ctx, host.Accepts(layout.RunsLoad))
}

func (r *run) waitForTimeZero(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := r.network.WaitUntilReady(ctx); err != nil {
		return err
	}
	if err := r.network.WaitForHeight(ctx, r.network.GetHeight()+1); err != nil {
		return err
	}
	r.start = time.Now()
	r.recordRun(history.Time(r.start.UnixNano()), true)
	return nil
}

// recordRun sets time 0. Only the host of the load writes the run record, which lists every key.
func (r *run) recordRun(start history.Time, runsLoad bool) {
	manifest := r.network.Manifest
	r.progress.setStart(r.start)
	if runsLoad {
		hosts := []string{r.options.Network.Host}
		for _, process := range manifest.Processes {
			hosts = append(hosts, process.Host)
		}
		r.network.Record(history.Run{
			Version: history.Version, Start: start, Scenario: manifest.Scenario, Keys: manifest.Keys,
			MultiHost: len(manifest.Hosts) > 0, Hosts: slices.Compact(slices.Sorted(slices.Values(hosts))),
		})
	}
}

// execute runs from time 0 to the end of the scenario.
func (r *run) execute(parent context.Context, runsLoad bool) error {
	profiled, err := r.network.SelectMembers(r.options.Profile)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(parent, r.start.Add(r.network.Manifest.Scenario.Duration.Duration()))
	defer cancel()
	var tasks sync.WaitGroup
	var loadErr, usageErr error
	if runsLoad {
		tasks.Go(func() { loadErr = r.network.RunLoad(ctx) })
	}
	tasks.Go(func() { usageErr = r.measureConsumption(parent) })
	tasks.Go(func() { r.sampleAnswers(ctx) })
	tasks.Go(func() { r.sampleHaltedWindows(ctx) })
	tasks.Go(func() { r.progress.printHeights(ctx, r.network) })
	for _, member := range profiled {
		member.Supervised.Signal(child.StartProfileSignal)
	}
	r.executeTimeline(ctx)
	for _, member := range profiled {
		member.Supervised.Signal(child.StopProfileSignal)
	}
	tasks.Wait()
	if len(profiled) > 0 {
		time.Sleep(profileWriteTime)
	}
	if parent.Err() != nil {
		return fmt.Errorf("interrupted at %.1f s", time.Since(r.start).Seconds())
	}
	if runsLoad {
		r.recordStakes(parent)
	} else {
		// The load's final audit needs this host's nodes.
		usageErr = errors.Join(usageErr, sleepUntil(parent, time.Now().Add(auditTime)))
	}
	return errors.Join(loadErr, usageErr)
}

// finishHistory stops the processes, so that their files are complete, and merges those if asked to.
func (r *run) finishHistory() error {
	stopErr, directory := r.network.StopProcesses(), r.network.GetHistoryDirectory()
	inventory, err := history.TakeInventory(r.options.Network.Host, directory)
	if err == nil && stopErr == nil {
		err = r.network.AppendHistory(inventory)
	}
	switch path := r.options.HistoryPath; {
	case path == "":
	case r.options.CompactHistory:
		keepsSigners := r.network.Manifest.RecordsBlocks(r.options.Network.Host)
		err = errors.Join(err, history.MergeCompact([]string{directory}, path, keepsSigners))
	default:
		err = errors.Join(err, history.Merge([]string{directory}, path))
	}
	return errors.Join(stopErr, err)
}

func sleepUntil(ctx context.Context, instant time.Time) error {
	if !platform.Sleep(ctx, time.Until(instant)) {
		return ctx.Err()
	}
	return nil
}
