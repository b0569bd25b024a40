//go:build virtualtime

package virtualrun

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/testnet/checker"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/runner"
	"github.com/haltsafe/haltsafe/internal/testnet/virtualnet"
)

// Both intervals are in virtual time.
const (
	pollInterval  = 100 * time.Millisecond
	usageInterval = 5 * time.Second
)

// Options configure a run. Progress must be set.
type Options struct {
	runner.Options
	Hardware virtualnet.Hardware
	// ChargesStart is localnet.VirtualBackend.ChargesStart.
	ChargesStart bool
	// Quantum is the resolution of the clock.
	Quantum time.Duration
	// ProfilePrefix, if set, names the files PREFIX.cpu and PREFIX.heap, which receive profiles of the host.
	ProfilePrefix string
}

// Run is runner.RunLocal in virtual time. It configures the heap of the calling program.
func Run(parent context.Context, options Options) (report *checker.Report, err error) {
	if err := configureHeap(options.Network.Scenario); err != nil {
		return nil, err
	}
	profiles, err := startHostProfiles(options.ProfilePrefix)
	if err != nil {
		return nil, err
	}
	// A goroutine outside the bubble must not cancel a context inside it.
	var isInterrupted atomic.Bool
	defer context.AfterFunc(parent, func() { isInterrupted.Store(true) })()
	backend := &localnet.VirtualBackend{Hardware: options.Hardware, ChargesStart: options.ChargesStart}
	options.Network.Backend = backend
	err = virtual.Run(options.Quantum, func() (err error) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		go func() {
			defer cancel()
			for !isInterrupted.Load() && platform.Sleep(ctx, pollInterval) {
				raiseMemoryLimit()
			}
		}()
		go func() {
			var processes usageByProcess
			for host := readHostUsage(); platform.Sleep(ctx, usageInterval); {
				previousHost, previousProcesses := host, processes
				host, processes = readHostUsage(), backend.GetUsage()
				printHostUsage(options.Progress, previousHost, host)
				printProcessUsage(options.Progress, previousProcesses, processes)
				profiles.captureLargestHeap(host.liveBytes)
			}
		}()
		report, err = runner.RunLocal(ctx, options.Options)
		return err
	})
	return report, errors.Join(err, profiles.writeFiles())
}
