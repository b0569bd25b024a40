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
	// defaultRate is the result of Layout.GetLinkRate.
	defaultRate scenario.MegabitsPerSecond
}

// stop kills the process, until a matching start.
func (m *Member) stop() error {
	m.Supervised.Stop()
	m.Conditions.Height.Store(0)
	return nil
}

func (m *Member) start() error {
	m.mayExit.Store(m.Conditions.FlushFails.Load())
	return m.Supervised.Start()
}

func (m *Member) countPowerLoss(change int) {
	m.powerLossCount += change
	m.Conditions.PoweredOff.Store(m.powerLossCount > 0)
}

func (m *Member) countCloneUse(change int) {
	m.cloneUseCount += change
	m.Conditions.DialsClones.Store(m.cloneUseCount > 0)
}

func (m *Member) startDiskError() error {
	m.diskErrorCount++
	m.Supervised.SuspendRestarts()
	m.mayExit.Store(true)
	m.Conditions.FlushFails.Store(true)
	return nil
}

func (m *Member) endDiskError() error {
	m.diskErrorCount--
	m.Conditions.FlushFails.Store(m.diskErrorCount > 0)
	if m.diskErrorCount == 0 && m.Supervised.GetStatus().State == supervisor.StateStopped {
		m.mayExit.Store(false)
	}
	return m.Supervised.ResumeRestarts()
}

// setFlushTimes applies the slowest of the slow_disk events in force.
func (m *Member) setFlushTimes(flushTimes []time.Duration) {
	m.flushTimes = flushTimes
	m.Conditions.FlushTime.Store(int64(slices.Max(append([]time.Duration{0}, flushTimes...))))
}

// setThrottles applies the lowest of the throttle events in force, or else the default rate.
func (m *Member) setThrottles(throttles []scenario.MegabitsPerSecond) {
	m.throttles = throttles
	rate := m.defaultRate
	if len(throttles) > 0 {
		rate = slices.Min(throttles)
	}
	m.Conditions.BitsPerSecond.Store(rate.ToBitsPerSecond())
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
