package lane

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
)

// unprovenBatch is one whose copy in another site a later tip may prove, as for any lane whose owner is in this site.
type unprovenBatch struct {
	batch.Reference
	deliveredAt  time.Duration
	isReplicated *atomic.Bool
}

// watchReplication returns the Entry.IsReplicated of a batch that is being delivered.
func (t *laneTable) watchReplication(source batch.Reference) *atomic.Bool {
	view, isReplicated := t.findView(source.Lane), new(atomic.Bool)
	view.unproven = append(view.unproven, unprovenBatch{source, t.mesh.Now(), isReplicated})
	t.proveReplication(source.Lane)
	return isReplicated
}

func (t *laneTable) proveReplication(lane batch.LaneID) {
	if view := t.findView(lane); view != nil {
		view.unproven = slices.DeleteFunc(view.unproven, func(next unprovenBatch) bool {
			isExpired := t.mesh.Now() >= next.deliveredAt+echoLifetime
			next.isReplicated.Store(!isExpired && t.isReplicated(next.Reference))
			return isExpired || next.isReplicated.Load()
		})
	}
}
