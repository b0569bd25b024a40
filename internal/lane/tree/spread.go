package tree

import (
	"slices"
	"sort"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// A peer is late in a lane if its last status lacked a batch that this node had held for toleratedLag, besides
	// their round trip. A round has time for a shorter wait.
	toleratedLag = 150 * time.Millisecond
	// A batch waits for the late peers among a quorum for up to maxQuorumDelay. It waits for those among signerShare of
	// the power for up to maxSignerDelay, since the next proposer would wait for their precommits. Peers can lie, so both
	// are bounded.
	maxQuorumDelay = 4 * time.Second
	signerShare    = 0.9
	maxSignerDelay = 3 * time.Second
)

// measureMissingAge returns for how long this node has held a batch that the peer's last status lacked, or zero.
func (e *edge) measureMissingAge(now time.Duration) time.Duration {
	if missing := e.lane.findRecord(max(e.tip, e.lane.getExpiredTip()) + 1); missing != nil {
		return now - missing.storedAt
	}
	return 0
}

// GetSpreadTip expects a late peer to hold only what it has reported, and any other peer to hold every batch.
func (t *Trees) GetSpreadTip(id batch.LaneID, isSigner func(*mesh.Peer) bool) (tip uint64, delay time.Duration) {
	followed, now := t.lanesByID[id], t.mesh.Now()
	voters := []mesh.Sample[time.Duration]{{Power: t.mesh.Self.Power}}
	signers := slices.Clone(voters)
	for _, other := range followed.edges {
		if !other.peer.IsUsable() {
			continue
		}
		sample := mesh.Sample[time.Duration]{Power: other.peer.Power}
		if other.isLate {
			sample.Value = other.measureMissingAge(now) + 1
		}
		// A peer that has just joined the lane is still receiving its backlog.
		if voters = append(voters, sample); isSigner(other.peer.Peer) && now-other.announcedAt > 2*JoinPeriod {
			signers = append(signers, sample)
		}
	}
	delay = max(min(mesh.FindQuantile(voters, mesh.QuorumShare), maxQuorumDelay),
		min(mesh.FindQuantile(signers, signerShare), maxSignerDelay))
	return followed.getExpiredTip() + uint64(sort.Search(len(followed.records), func(index int) bool {
		return now-followed.records[index].storedAt < delay
	})), delay
}
