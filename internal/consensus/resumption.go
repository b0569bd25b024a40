package consensus

import "time"

const (
	// A quorum that is unreachable for less than minOutageDuration may only have sent its statements late.
	minOutageDuration = 2 * time.Second
	// resumptionHeightCount blocks after an outage are smaller, the first by that many halvings.
	resumptionHeightCount = 4
)

// resumption limits the first blocks after an outage. The validators that return lack the transactions of the backlog,
// and must fetch each of those blocks before a quorum can vote for it, also in rounds that their keys have to skip.
type resumption struct {
	// outageStart is set while no quorum is reachable.
	outageStart instant
	// endHeight is the first height whose block may have the full size.
	endHeight int64
}

// observeQuorum takes whether a quorum is reachable at height.
func (r *resumption) observeQuorum(now time.Duration, height int64, isReachable bool) {
	if !isReachable {
		r.outageStart.setOnce(now)
		return
	}
	if r.outageStart.isSet && now-r.outageStart.at >= minOutageDuration {
		r.endHeight = height + resumptionHeightCount
	}
	r.outageStart = instant{}
}

// countHalvings returns how many times the block of height is halved.
func (r *resumption) countHalvings(height int64) int { return int(max(0, r.endHeight-height)) }
