package lane

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// ErrCutOff refuses a transaction that the node cannot replicate. Its client should use another node.
var ErrCutOff = errors.New("the node is cut off from the network")

// ErrLanePending is ErrCutOff while the node expects a lane soon. Its client should wait.
var ErrLanePending = fmt.Errorf("%w, but expects a lane soon", ErrCutOff)

// maxLaneWait bounds ErrLanePending. It covers the proof of a new peer's site, and forgetCommitCount commits.
const maxLaneWait = 5 * time.Second

// ErrBacklogFull refuses a transaction at any price.
var ErrBacklogFull = errors.New("too many of the node's transactions wait")

// CongestionError refuses a transaction because those that pay as much or more fill the lanes.
type CongestionError struct{ Price, SufficientPrice Price }

func (e *CongestionError) Error() string {
	return fmt.Sprintf("the lanes are full: price is %d, and %d is sufficient", e.Price, e.SufficientPrice)
}

// bid is a number of waiting bytes with one price.
type bid struct {
	price     Price
	byteCount int
}

// computeMinPrice returns the lowest price for which the bids that pay as much or more have at most limitBytes. It
// reorders bids.
func computeMinPrice(bids []bid, limitBytes int) Price {
	slices.SortFunc(bids, func(a, b bid) int { return cmp.Compare(b.price, a.price) })
	for _, next := range bids {
		if limitBytes -= next.byteCount; limitBytes < 0 {
			return min(next.price, math.MaxUint64-1) + 1
		}
	}
	return 0
}
