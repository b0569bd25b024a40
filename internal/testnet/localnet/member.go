package localnet

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

// Member is a process that this machine supervises.
type Member struct {
	*layout.Process
	Home       string
	Supervised *supervisor.Process
	Conditions *conditions.Process

	// mayExit is set once a flush of the current run may have failed, which is fatal by design.
	mayExit atomic.Bool

	// Faults can overlap, so each is counted. Network.eventMutex guards the counts.
	powerLossCount, diskErrorCount, cloneUseCount int
	flushTimes                                    []time.Duration
	throttles                                     []scenario.MegabitsPerSecond
	// defaultRate is the scenario's node_mbit_s, or zero.
	defaultRate scenario.MegabitsPerSecond
}

// stop kills the process, until a matching start.
func (member *Member) stop() error {
	member.Supervised.Stop()
	member.Conditions.Height.Store(0)
	return nil
}

func (member *Member) start() error {
	member.mayExit.Store(member.Conditions.FlushFails.Load())
	return member.Supervised.Start()
}

func (member *Member) countPowerLoss(change int) {
	member.powerLossCount += change
	member.Conditions.PoweredOff.Store(member.powerLossCount > 0)
}

func (member *Member) countCloneUse(change int) {
	member.cloneUseCount += change
	member.Conditions.DialsClones.Store(member.cloneUseCount > 0)
}

func (member *Member) startDiskError() error {
	member.diskErrorCount++
	member.Supervised.SuspendRestarts()
	member.mayExit.Store(true)
	member.Conditions.FlushFails.Store(true)
	return nil
}

func (member *Member) endDiskError() error {
	member.diskErrorCount--
	member.Conditions.FlushFails.Store(member.diskErrorCount > 0)
	if member.diskErrorCount == 0 && member.Supervised.GetStatus().State == supervisor.StateStopped {
		member.mayExit.Store(false)
	}
	return member.Supervised.ResumeRestarts()
}

// setFlushTimes applies the slowest of the slow_disk events in force.
func (member *Member) setFlushTimes(flushTimes []time.Duration) {
	member.flushTimes = flushTimes
	member.Conditions.FlushTime.Store(int64(slices.Max(append([]time.Duration{0}, flushTimes...))))
}

// setThrottles applies the lowest of the throttle events in force, or else the default rate.
func (member *Member) setThrottles(throttles []scenario.MegabitsPerSecond) {
	member.throttles = throttles
	rate := member.defaultRate
	if len(throttles) > 0 {
		rate = slices.Min(throttles)
	}
	member.Conditions.BitsPerSecond.Store(int64(rate * 1e6))
}

// forEachMember calls apply for all members, at most limit at a time if limit is positive, and joins the errors.
func forEachMember(members []*Member, limit int, apply func(*Member) error) error {
	var group errgroup.Group
	if limit > 0 {
		group.SetLimit(limit)
	}
	var mutex sync.Mutex
	var errs []error
	for _, member := range members {
		group.Go(func() error {
			err := apply(member)
			mutex.Lock()
			defer mutex.Unlock()
			errs = append(errs, err)
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(errs...))
}
