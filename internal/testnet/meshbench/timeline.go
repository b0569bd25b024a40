//go:build virtualtime

package meshbench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// step is the start or the end of an event, at an offset from time 0.
type step struct {
	offset time.Duration
	apply  func() error
}

// planSteps returns the steps in the order of their times. It ignores triggers, which need consensus.
func (b *bench) planSteps() (steps []step, err error) {
	for _, event := range b.Scenario.ExpandTimeline() {
		setActive, err := b.prepareEvent(event)
		if err != nil {
			return nil, err
		}
		if setActive == nil {
			_, _ = fmt.Fprintf(b.Progress, "omitted, because it needs a signer, a disk or consensus: %v\n", event)
			continue
		}
		steps = append(steps, step{event.At.Duration(), func() error { return setActive(true) }})
		if event.For != nil {
			steps = append(steps, step{(event.At + *event.For).Duration(), func() error { return setActive(false) }})
		}
	}
	slices.SortStableFunc(steps, func(first, second step) int { return cmp.Compare(first.offset, second.offset) })
	return steps, nil
}

// prepareEvent returns the function that starts and ends event, or nil if event does not apply.
func (b *bench) prepareEvent(event scenario.Event) (func(isActive bool) error, error) {
	var apply func(node *member, isActive bool)
	switch {
	case event.Do == scenario.Cut || event.Do == scenario.Delay:
		return b.prepareLinkRule(event)
	case event.Do == scenario.Kill:
		apply = (*member).setStopped
	case event.Do == scenario.PowerLoss:
		apply = func(node *member, isActive bool) {
			b.network.Table.GetProcess(node.Index).PoweredOff.Store(isActive)
			node.setStopped(isActive)
		}
	case event.Do == scenario.Pause:
		apply = func(node *member, isActive bool) { node.getLastRun().SetPaused(isActive) }
	case event.Do == scenario.Throttle:
		apply = func(node *member, isActive bool) {
			rate := b.network.Layout.GetLinkRate(node.Process)
			if isActive {
				rate = *event.Rate
			}
			b.network.Table.GetProcess(node.Index).BitsPerSecond.Store(rate.ToBitsPerSecond())
		}
	case event.Behavior == scenario.Withhold:
		apply = func(node *member, isActive bool) { node.isWithholding.Store(isActive) }
	default:
		return nil, nil
	}
	members, err := b.selectMembers(event.Who)
	return func(isActive bool) error {
		for _, node := range members {
			apply(node, isActive)
		}
		return nil
	}, err
}

func (b *bench) prepareLinkRule(event scenario.Event) (func(isActive bool) error, error) {
	rule, err := b.network.Layout.NewLinkRule(event)
	var remove func()
	return func(isActive bool) (err error) {
		if isActive {
			remove, err = b.network.Table.AddLinkRule(rule)
		} else {
			remove()
		}
		return err
	}, err
}

func (b *bench) selectMembers(selectors []string) ([]*member, error) {
	processes, err := b.network.Layout.Select(selectors)
	return slices.DeleteFunc(slices.Clone(b.members), func(node *member) bool {
		return !slices.Contains(processes, node.Process)
	}), err
}
