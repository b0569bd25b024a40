package mesh

import (
	"cmp"
	"slices"
)

// QuorumShare is the part of the power that a quorum exceeds.
const QuorumShare = 2.0 / 3

// Sample is a node's value, weighted by its power.
type Sample[Value cmp.Ordered] struct {
	Value Value
	Power int64
}

// FindQuantile returns the lowest value that more than share of the power does not exceed, or zero without any power.
// It reorders samples.
func FindQuantile[Value cmp.Ordered](samples []Sample[Value], share float64) (quantile Value) {
	var power, totalPower float64
	for _, next := range samples {
		totalPower += float64(next.Power)
	}
	slices.SortFunc(samples, func(a, b Sample[Value]) int { return cmp.Compare(a.Value, b.Value) })
	for _, next := range samples {
		if power += float64(next.Power); power > share*totalPower {
			return next.Value
		}
	}
	return quantile
}
