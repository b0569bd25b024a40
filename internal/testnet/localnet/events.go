package localnet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/disk"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// endFunc ends an event. It is nil for an event that is over once it has been applied.
type endFunc = func() error

// ApplyEvent starts an event now, whatever its time and trigger. The result ends the event; it is nil
// if there is nothing to end. Probes and migrations go on in the background, until ctx ends at the latest.
func (n *Network) ApplyEvent(ctx context.Context, event scenario.Event) (end func() error, err error) {
	if err := n.Manifest.Scenario.ValidateEvent(event); err != nil {
		return nil, err
	}
	n.eventMutex.Lock()
	defer n.eventMutex.Unlock()
	endEvent, err := n.startEvent(ctx, event)
	if endEvent == nil {
		return nil, err
	}
	return sync.OnceValue(func() error {
		n.eventMutex.Lock()
		defer n.eventMutex.Unlock()
		return endEvent()
	}), err
}

func (n *Network) startEvent(ctx context.Context, event scenario.Event) (endFunc, error) {
	members, err := n.SelectMembers(event.Who)
	if err != nil {
		return nil, err
	}
	switch event.Do {
	case scenario.Kill:
		return applyToMembers(members, (*Member).stop, (*Member).start)
	case scenario.PowerLoss:
		return n.cutPower(members)
	case scenario.Pause:
		return applyToMembers(members,
			ignoreResult(func(member *Member) { member.Supervised.Pause() }),
			ignoreResult(func(member *Member) { member.Supervised.Resume() }))
	case scenario.Cut, scenario.Delay:
		return n.addLinkRule(event)
	case scenario.Throttle:
		return throttleLinks(members, *event.Rate)
	case scenario.Clock:
		offset := int64(event.Offset.Duration())
		return applyToMembers(members,
			ignoreResult(func(member *Member) { member.Conditions.ClockOffset.Add(offset) }),
			ignoreResult(func(member *Member) { member.Conditions.ClockOffset.Add(-offset) }))
	case scenario.SlowDisk:
		return slowDisks(members, event.FlushTime.Duration())
	case scenario.DiskError:
		return applyToMembers(members, (*Member).startDiskError, (*Member).endDiskError)
	case scenario.Snapshot:
		return nil, n.saveSnapshots(members, event.ID)
	case scenario.Restore:
		return nil, n.restoreSnapshots(members, event.ID, event.Silent)
	case scenario.Wipe:
		return nil, n.wipeData(members)
	case scenario.Clone:
		return n.startClones(members, event)
	case scenario.Equivocate:
		return applyToMembers(members,
			ignoreResult(func(member *Member) { member.Conditions.EquivocationCount.Add(1) }),
			ignoreResult(func(member *Member) { member.Conditions.EquivocationCount.Add(-1) }))
	case scenario.Misbehave:
		return applyToMembers(members,
			ignoreResult(func(member *Member) { member.Conditions.GetMisbehavior(event.Behavior).EventCount.Add(1) }),
			ignoreResult(func(member *Member) { member.Conditions.GetMisbehavior(event.Behavior).EventCount.Add(-1) }))
	case scenario.Migrate:
		return n.startMigration(ctx, event)
	case scenario.RepeatImport:
		return nil, n.repeatImport(ctx, event)
	case scenario.Point:
		return nil, n.pointNodes(members, event.Target)
	case scenario.Probe:
		return nil, n.startProbe(ctx)
	default:
		panic(fmt.Sprintf("event %q is valid but has no implementation", event.Do))
	}
}

// applyToMembers applies start to all members at once, and returns the function that applies end.
func applyToMembers(members []*Member, start, end func(*Member) error) (endFunc, error) {
	return func() error { return forEachMember(members, 0, end) }, forEachMember(members, 0, start)
}

func ignoreResult(apply func(*Member)) func(*Member) error {
	return func(member *Member) error {
		apply(member)
		return nil
	}
}

func (n *Network) cutPower(members []*Member) (endFunc, error) {
	// Every link goes silent first, so that no peer sees the kernel close a socket.
	for _, member := range members {
		member.countPowerLoss(1)
	}
	return applyToMembers(members, func(member *Member) error {
		if err := member.stop(); err != nil || (member.IsClone() && !member.hasHome()) {
			return err
		}
		return disk.DropUnflushedWrites(member.Home, n.Directory.GetUndoPath(member.Process))
	}, func(member *Member) error {
		member.countPowerLoss(-1)
		return member.start()
	})
}

func slowDisks(members []*Member, flushTime time.Duration) (endFunc, error) {
	return applyToMembers(members,
		ignoreResult(func(member *Member) { member.setFlushTimes(append(member.flushTimes, flushTime)) }),
		ignoreResult(func(member *Member) { member.setFlushTimes(deleteFirst(member.flushTimes, flushTime)) }))
}

func throttleLinks(members []*Member, rate scenario.MegabitsPerSecond) (endFunc, error) {
	return applyToMembers(members,
		ignoreResult(func(member *Member) { member.setThrottles(append(member.throttles, rate)) }),
		ignoreResult(func(member *Member) { member.setThrottles(deleteFirst(member.throttles, rate)) }))
}

// deleteFirst removes one occurrence of value, which values must contain.
func deleteFirst[Value comparable](values []Value, value Value) []Value {
	index := slices.Index(values, value)
	return slices.Delete(values, index, index+1)
}

func (n *Network) addLinkRule(event scenario.Event) (endFunc, error) {
	rule, err := n.Manifest.NewLinkRule(event)
	if err != nil {
		return nil, err
	}
	remove, err := n.Table.AddLinkRule(rule)
	if err != nil {
		return nil, err
	}
	return func() error {
		remove()
		return nil
	}, nil
}

// RecordEvent adds event to the history and reports it to Options.OnEvent. Its time defaults to now.
func (n *Network) RecordEvent(event history.Event) {
	event.Time = cmp.Or(event.Time, history.GetCurrentTime())
	n.Record(event)
	if n.options.OnEvent != nil {
		n.options.OnEvent(event)
	}
}
