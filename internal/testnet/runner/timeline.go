package runner

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// triggerPollInterval bounds the time from a trigger's moment to its event.
const triggerPollInterval = time.Millisecond

// nonHaltingActions stop no vote. A restore or a wipe affects only processes that have stopped already.
var nonHaltingActions = []scenario.Action{
	scenario.Snapshot, scenario.Restore, scenario.Wipe, scenario.Clone, scenario.Probe,
}

// occurrence is one repetition of an event.
type occurrence struct {
	event scenario.Event
	// While the event waits for its trigger: whether the moment has come, and when to stop waiting.
	hasFired func() bool
	deadline time.Time
	// isOverdue is set if the event's end came while it still waited.
	isOverdue bool
	// isRepeated is set if the event had started before this host restarted.
	isRepeated bool
	end        func() error
}

// getSchedule describes the start or the end of the occurrence, if that is applied at elapsed.
func (o *occurrence) getSchedule(isEnd bool, elapsed time.Duration) *history.Schedule {
	at, deadline := o.event.At, o.event.At.Duration()
	if o.event.On != "" {
		deadline += scenario.TriggerTimeout
	}
	if isEnd {
		at += *o.event.For
		deadline = max(deadline, at.Duration())
	} else if o.isRepeated {
		return nil
	}
	cannotHalt := isEnd || slices.Contains(nonHaltingActions, o.event.Do)
	return &history.Schedule{At: at, Delay: max(elapsed-deadline, 0), CannotHalt: cannotHalt}
}

// step is the start or the end of an occurrence.
type step struct {
	at         scenario.Seconds
	isEnd      bool
	occurrence *occurrence
}

// planSteps orders the steps by time. At equal times, earlier events end before others start in file order.
// It leaves out the events that were over at elapsed, for a host that starts again in the middle of a run.
func planSteps(events []scenario.Event, elapsed time.Duration) []step {
	var steps []step
	for _, event := range events {
		occurrence := &occurrence{event: event, isRepeated: event.At.Duration()+scenario.TriggerTimeout < elapsed}
		planned := []step{{event.At, false, occurrence}}
		if event.For != nil {
			planned = append(planned, step{event.At + *event.For, true, occurrence})
		}
		if planned[len(planned)-1].at.Duration()+scenario.TriggerTimeout >= elapsed {
			steps = append(steps, planned...)
		}
	}
	// The events are ordered by their starts, so a stable sort keeps each end ahead of the starts at its time.
	slices.SortStableFunc(steps, func(first, second step) int { return cmp.Compare(first.at, second.at) })
	return steps
}

// executeTimeline applies the steps one at a time, until ctx ends.
func (r *run) executeTimeline(ctx context.Context) {
	steps := planSteps(r.network.Manifest.Scenario.ExpandTimeline(), time.Since(r.start))
	var armed []*occurrence
	for {
		armed = r.startTriggered(ctx, armed)
		wakeTime := time.Now().Add(time.Hour)
		if len(steps) > 0 && !isBlocked(steps[0], armed) {
			if wakeTime = r.start.Add(steps[0].at.Duration()); time.Until(wakeTime) <= 0 && ctx.Err() == nil {
				armed, steps = r.executeStep(ctx, steps[0], armed), steps[1:]
				continue
			}
		}
		if len(armed) > 0 {
			wakeTime = time.Now().Add(triggerPollInterval)
		}
		if sleepUntil(ctx, wakeTime) != nil {
			r.recordMissedSteps(steps)
			return
		}
	}
}

// recordMissedSteps fails the run if it has ended long after the time of a step that was never applied.
func (r *run) recordMissedSteps(steps []step) {
	elapsed := min(time.Since(r.start), r.network.Manifest.Scenario.Duration.Duration())
	for _, missed := range steps {
		if elapsed-missed.at.Duration() > history.MaxEventDelay {
			r.network.RecordEvent(history.Event{
				Description: missed.occurrence.event.String(), Error: "an earlier step lasted until the end of the run",
			})
		}
	}
}

// isBlocked holds back a restore or a wipe while the event that stops its processes may still wait for its trigger.
func isBlocked(next step, armed []*occurrence) bool {
	action := next.occurrence.event.Do
	return (action == scenario.Restore || action == scenario.Wipe) &&
		slices.ContainsFunc(armed, func(waiting *occurrence) bool {
			return waiting.event.Do == scenario.Kill || waiting.event.Do == scenario.PowerLoss
		})
}

// executeStep returns the occurrences that wait for a trigger afterwards.
func (r *run) executeStep(ctx context.Context, next step, armed []*occurrence) []*occurrence {
	occurrence := next.occurrence
	switch {
	case next.isEnd && slices.Contains(armed, occurrence):
		occurrence.isOverdue = true
	case next.isEnd:
		r.endOccurrence(occurrence)
	case occurrence.event.On != "":
		occurrence.hasFired, occurrence.deadline = r.armTrigger(occurrence.event.On), time.Now().Add(scenario.TriggerTimeout)
		return append(armed, occurrence)
	default:
		r.startOccurrence(ctx, occurrence, false)
	}
	return armed
}

// startTriggered starts the occurrences whose moment or timeout has come, and returns the others.
func (r *run) startTriggered(ctx context.Context, armed []*occurrence) (waiting []*occurrence) {
	for _, occurrence := range armed {
		hasFired := occurrence.hasFired()
		if !hasFired && time.Now().Before(occurrence.deadline) {
			waiting = append(waiting, occurrence)
			continue
		}
		if r.startOccurrence(ctx, occurrence, !hasFired); occurrence.isOverdue {
			r.endOccurrence(occurrence)
		}
	}
	return waiting
}

func (r *run) startOccurrence(ctx context.Context, occurrence *occurrence, triggerTimedOut bool) {
	record := history.Event{
		Time: history.GetCurrentTime(), Description: occurrence.event.String(), TriggerTimedOut: triggerTimedOut,
		Schedule: occurrence.getSchedule(false, time.Since(r.start)),
	}
	if occurrence.event.On != "" {
		record.Description += " on=" + string(occurrence.event.On)
	}
	var err error
	occurrence.end, err = r.network.ApplyEvent(ctx, occurrence.event)
	r.recordOutcome(record, err)
}

func (r *run) endOccurrence(occurrence *occurrence) {
	if occurrence.end != nil {
		record := history.Event{
			Time: history.GetCurrentTime(), Description: "end of " + occurrence.event.String(),
			Schedule: occurrence.getSchedule(true, time.Since(r.start)),
		}
		r.recordOutcome(record, occurrence.end())
	}
}

func (r *run) recordOutcome(record history.Event, err error) {
	record.Duration = history.GetCurrentTime().Sub(record.Time)
	if err != nil {
		record.Error = err.Error()
	}
	r.network.RecordEvent(record)
}
