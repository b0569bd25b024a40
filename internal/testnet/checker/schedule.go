package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// delayResolution keeps the windows of a punctual run at their scheduled times.
const delayResolution = 100 * time.Millisecond

// delayRange covers the delays of all steps with one scheduled time, on all hosts.
type delayRange struct{ minimum, maximum scenario.Seconds }

// stepDelays maps each scheduled time of the timeline to the recorded delays.
type stepDelays map[scenario.Seconds]delayRange

func collectStepDelays(events []history.Event) stepDelays {
	delays := stepDelays{}
	for _, event := range events {
		if event.Schedule == nil {
			continue
		}
		delay := scenario.Seconds(event.Schedule.Delay.Truncate(delayResolution).Seconds())
		known, found := delays[event.Schedule.At]
		if !found {
			known.minimum = delay
		}
		delays[event.Schedule.At] = delayRange{min(known.minimum, delay), max(known.maximum, delay)}
	}
	return delays
}

// findPrevious returns the delays of the last steps that are scheduled before offset.
func (d stepDelays) findPrevious(offset scenario.Seconds) delayRange {
	latest := scenario.Seconds(-1)
	for at := range d {
		if at < offset {
			latest = max(latest, at)
		}
	}
	return d[latest]
}

// resolveBoundary keeps a boundary at its scheduled distance from the last step at or before it, but never moves it
// past the recorded time of a later step.
func (d stepDelays) resolveBoundary(offset scenario.Seconds) scenario.Seconds {
	delay, found := d[offset]
	if !found {
		delay = d.findPrevious(offset)
	}
	resolved := offset + delay.minimum
	for at, later := range d {
		if at > offset {
			resolved = min(resolved, at+later.minimum)
		}
	}
	return resolved
}

// resolveWindow converts a window from scheduled to recorded times. A halted window follows the latest of the faults
// before it, since the halt may need them all. A migrated window is unchanged, since migrations record their own times.
func resolveWindow(window scenario.Expectation, events []history.Event, end scenario.Seconds) scenario.Expectation {
	delays := collectStepDelays(events)
	switch window.Check {
	case scenario.CheckMigrated:
		return window
	case scenario.CheckHalted:
		faults := collectStepDelays(slices.DeleteFunc(slices.Clone(events), func(event history.Event) bool {
			return event.Schedule != nil && event.Schedule.CannotHalt
		}))
		window.From += max(faults[window.From].maximum, faults.findPrevious(window.From).maximum)
	default:
		window.From = delays.resolveBoundary(window.From)
	}
	window.To = min(delays.resolveBoundary(window.To), end)
	return window
}

// checkSchedule fails a run whose faults were too late to be those of its scenario.
func (c *checker) checkSchedule() (failures []string) {
	for _, event := range c.events {
		if schedule := event.Schedule; schedule != nil && schedule.Delay > history.MaxEventDelay {
			failures = append(failures, fmt.Sprintf("%s, scheduled at %v s, was %.1f s late, expected at most %v",
				event.Description, schedule.At, schedule.Delay.Seconds(), history.MaxEventDelay))
		}
	}
	return failures
}
