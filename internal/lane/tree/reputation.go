package tree

import (
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// A peer's penalty falls by a second each second, and the peer is suspect while it exceeds toleratedPenalty. A
	// timeout adds timeoutPenalty. A lost trial, or another end of a repair without a batch, adds failurePenalty.
	failurePenalty   = 10 * time.Second
	timeoutPenalty   = 30 * time.Second
	toleratedPenalty = 20 * time.Second
	maxPenalty       = time.Minute
	// provenPeriod is how long a new batch from a peer makes its leads credible in a repair.
	provenPeriod = 2500 * time.Millisecond
	// withholdingTimeout is the time after which a peer with an open claim is disconnected.
	withholdingTimeout = 8 * time.Second
)

// reputation is what a peer's deliveries have shown, in all lanes.
type reputation struct {
	// deliveredAt is the time of the last new batch, or zero.
	deliveredAt, penaltyEndsAt time.Duration
}

func (r *reputation) addPenalty(penalty, now time.Duration) {
	r.penaltyEndsAt = min(max(r.penaltyEndsAt, now)+penalty, now+maxPenalty)
}

func (r *reputation) isSuspect(now time.Duration) bool { return r.penaltyEndsAt-now > toleratedPenalty }

func (r *reputation) hasDeliveredWithin(period, now time.Duration) bool {
	return r.deliveredAt != 0 && now < r.deliveredAt+period
}

// claim opens when a peer that is ahead has a subscription, and lasts until its next batch, even if that ends earlier.
type claim struct {
	isClaimOpen bool
	// isExcused is set unless the peer owes the answer to a repair.
	isExcused  bool
	claimedAt  time.Duration
	claimedTip uint64
}

func (e *edge) openClaim(now time.Duration) {
	if !e.isClaimOpen {
		e.claim = claim{isClaimOpen: true, claimedAt: now, claimedTip: e.tip}
		e.receivedTip = e.lane.getTip()
	}
}

// disconnectWithholders frees the connections of peers that announce batches and deliver none, in any lane. It
// takes one per withholdingTimeout, and only while no lane advances: a slow peer looks the same, the chain may need a
// withholder's votes, and a known withholder costs less than the unknown peer that replaces it.
func (t *Trees) disconnectWithholders() {
	now := t.mesh.Now()
	for _, followed := range t.lanes {
		for _, other := range followed.edges {
			// A status follows the batches that it reports, unless the window is full.
			if other.isSource() && other.isAhead() && !other.isClaimOpen {
				other.openClaim(now)
				other.isExcused = true
			}
			// An excused claim closes once its batch has arrived from another peer, or has expired. Silence closes every
			// claim, because a peer that is cut off must not be refused when it returns.
			if other.isExcused && (other.claimedTip <= followed.getTip() || !other.isAhead()) || !other.peer.IsUsable() {
				other.claim = claim{}
			}
			if other.isClaimOpen &&
				now-max(other.claimedAt, other.peer.deliveredAt, t.progressedAt) > withholdingTimeout {
				t.progressedAt = now
				t.mesh.Disconnect(other.peer.Peer, fmt.Errorf("%w: lane %v: no batch after %d within %v, although announced",
					mesh.ErrUnresponsive, followed.Lane, other.receivedTip, withholdingTimeout))
			}
		}
	}
}
