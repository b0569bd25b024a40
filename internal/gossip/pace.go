package gossip

import "time"

const (
	minRepairDelay = 300 * time.Millisecond
	// maxStepSample keeps a halt from counting as a slow step.
	maxStepSample = 1200 * time.Millisecond
)

// pace estimates how long this network takes to gather a quorum. Repair that starts before then
// finds nothing lost, and only adds to the load that made the step slow.
type pace struct {
	// stepTime is a moving average of the time from this node's vote to its step's quorum. It leans to the long
	// samples, because a node is sometimes among the first to vote.
	stepTime time.Duration
}

func (p *pace) recordStep(elapsed time.Duration) {
	if excess := min(elapsed, maxStepSample) - p.stepTime; excess > 0 {
		p.stepTime += excess / 2
	} else {
		p.stepTime += excess / 12
	}
}

// getRepairDelay returns how long a quorum, a decision or the next shard may be overdue.
func (p *pace) getRepairDelay() time.Duration { return max(minRepairDelay, 2*p.stepTime) }
