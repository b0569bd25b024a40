package catchup

import (
	"maps"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// A lease lasts offerLeaseDuration after a snapshot was offered, and transferLeaseDuration after a chunk or block.
	offerLeaseDuration    = 30 * time.Second
	transferLeaseDuration = 5 * time.Minute
	maxLeases             = 1024
	maxPinnedSnapshots    = 4
)

// lease keeps a snapshot, and then the blocks after it, for a peer that is slower than pruning.
type lease struct {
	// height is the lowest block that the peer needs.
	height       int64
	pinsSnapshot bool
	expiry       time.Time
}

type leaseTable map[p2p.ID]lease

// recordExchange starts, renews or advances the lease of peer.
func (t leaseTable) recordExchange(
	now time.Time, peer p2p.ID, request *catchuppb.Request, response *catchuppb.Response,
) {
	var newest abci.Snapshot
	switch held, isHeld := t[peer]; {
	case len(response.Snapshots) > 0 && newest.Unmarshal(response.Snapshots[0]) == nil:
		t.pinSnapshot(peer, int64(newest.Height), now.Add(offerLeaseDuration))
	case len(response.Chunk) > 0:
		t.pinSnapshot(peer, request.Height, now.Add(transferLeaseDuration))
	case request.Kind == catchuppb.Request_BLOCK && isHeld && request.Height > held.height:
		// Lower blocks of the peer's pipeline may have to be sent again.
		height := max(held.height, request.Height-maxPipelineDepth)
		t[peer] = lease{height: height, expiry: now.Add(transferLeaseDuration)}
	}
}

func (t leaseTable) pinSnapshot(peer p2p.ID, height int64, expiry time.Time) {
	delete(t, peer)
	pinned := t.listSnapshotHeights()
	if len(t) < maxLeases && (len(pinned) < maxPinnedSnapshots || slices.Contains(pinned, height)) {
		t[peer] = lease{height: height, pinsSnapshot: true, expiry: expiry}
	}
}

func (t leaseTable) listSnapshotHeights() (heights []int64) {
	for _, held := range t {
		if held.pinsSnapshot && !slices.Contains(heights, held.height) {
			heights = append(heights, held.height)
		}
	}
	return heights
}

// getLowestHeight returns zero if there is no lease.
func (t leaseTable) getLowestHeight() (height int64) {
	for _, held := range t {
		if height == 0 || held.height < height {
			height = held.height
		}
	}
	return height
}

// removeEnded also removes the leases whose blocks exceeded the executor's limit and were pruned.
func (t leaseTable) removeEnded(now time.Time, base int64) {
	maps.DeleteFunc(t, func(_ p2p.ID, held lease) bool { return now.After(held.expiry) || held.height+1 < base })
}

func (s *server) applyLeases() {
	s.leases.removeEnded(time.Now(), s.config.Store.Base())
	s.config.Executor.PinBlocks(s.leases.getLowestHeight())
	if pinner, supported := s.config.Application.(fastpath.SnapshotPinner); supported {
		pinner.PinSnapshots(s.leases.listSnapshotHeights())
	}
}
