package cometbench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// outage is a kill of validators, which restart on their own disks at end unless the run is over by then.
type outage struct {
	start, end time.Duration
	validators scenario.List
}

// timeline is the part of a scenario that CometBFT can run.
type timeline struct {
	duration time.Duration
	outages  []outage
	// haltEnds are the times from which the resumption of commits is measured.
	haltEnds []time.Duration
}

// newTimeline ends the scenario at its first event that is not an outage of whole validators. A power loss
// becomes a kill, which keeps unsynced writes. It fails if that leaves none of the scenario's expectations.
func newTimeline(workload *scenario.Scenario) (timeline, error) {
	plan := timeline{duration: workload.Duration.Duration()}
	for _, event := range workload.ExpandTimeline() {
		if event.Do == scenario.Snapshot {
			continue
		}
		validators, isOutage := listKilledValidators(workload, event)
		if !isOutage {
			plan.duration = event.At.Duration()
			if !slices.ContainsFunc(workload.Expect, func(expectation scenario.Expectation) bool {
				return expectation.To <= event.At
			}) {
				return plan, fmt.Errorf("event %q at %v s of scenario %q cannot be applied to CometBFT", event, event.At,
					workload.Name)
			}
			break
		}
		end := plan.duration
		if event.For != nil {
			end = (event.At + *event.For).Duration()
		}
		plan.outages = append(plan.outages, outage{event.At.Duration(), end, validators})
	}
	for _, expectation := range workload.Expect {
		if end := expectation.To.Duration(); expectation.Check == scenario.CheckHalted && end < plan.duration {
			plan.haltEnds = append(plan.haltEnds, end)
		}
	}
	return plan, nil
}

func listKilledValidators(workload *scenario.Scenario, event scenario.Event) (validators scenario.List, isOutage bool) {
	for _, text := range event.Who {
		selector, err := workload.ParseSelector(text)
		if err != nil || selector.Kind != scenario.SelectValidator || selector.Validators == nil {
			return nil, false
		}
		validators = append(validators, selector.Validators...)
	}
	return validators, event.Do == scenario.Kill || event.Do == scenario.PowerLoss
}

// listUnaffectedNodes returns the nodes that run throughout.
func (t timeline) listUnaffectedNodes(nodes []node) (unaffected []node) {
	for index, node := range nodes {
		if !slices.ContainsFunc(t.outages, func(outage outage) bool { return slices.Contains(outage.validators, index+1) }) {
			unaffected = append(unaffected, node)
		}
	}
	return unaffected
}

// applyOutages returns when the last outage or ctx has ended.
func (t timeline) applyOutages(ctx context.Context, nodes []node, reportError func(error)) {
	var outages sync.WaitGroup
	for _, outage := range t.outages {
		for _, number := range outage.validators {
			start, end := time.After(outage.start), time.After(outage.end)
			outages.Go(func() {
				if !waitForTimer(ctx, start) {
					return
				}
				nodes[number-1].process.Stop()
				if outage.end < t.duration && waitForTimer(ctx, end) {
					if err := nodes[number-1].process.Start(); err != nil {
						reportError(err)
					}
				}
			})
		}
	}
	outages.Wait()
}

// waitForTimer returns false if ctx ends first.
func waitForTimer(ctx context.Context, timer <-chan time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-timer:
		return true
	}
}
