package lane

import (
	"slices"
	"time"
)

const (
	// A quota lasts for quotaLifetime after the lanes were full. Refused clients accumulate transactions, and would
	// otherwise submit many seconds of the capacity as soon as the lanes have room.
	quotaLifetime = 5 * time.Second
	// minEqualShare of the rate limit is divided equally, so that the shares of the origins that want more converge.
	// It doubles in each tick in which the lanes have room, since few origins then use their parts.
	minEqualShare = 0.25
	// These parts of the averages remain after a tickInterval.
	byteDecay, originDecay = 0.7, 0.9
	// maxOriginCount bounds the origins that a node counts in one tickInterval.
	maxOriginCount = 1024
)

// quota is an origin's part of the rate limit: its recent share of the traffic, plus its part of equalShare.
type quota struct {
	expiresAt  time.Duration
	equalShare float64
	// admitted holds the node's transactions of the last tickInterval, while the quota applies.
	admitted []timedBid
	// ownBytes of totalBytes are the node's own, and come from originCount streams. All three are moving averages.
	ownBytes, totalBytes, originCount float64
	incarnations                      map[uint64]bool
}

type timedBid struct {
	bid
	admittedAt time.Duration
}

func (q *quota) recordAdmission(added bid, now time.Duration) {
	if now < q.expiresAt {
		q.admitted = append(q.admitted, timedBid{added, now})
	}
}

func (q *quota) recordDelivery(entry Entry, isOwn bool) {
	if q.totalBytes += float64(len(entry.Encoded)); isOwn {
		q.ownBytes += float64(len(entry.Encoded))
	}
	if len(q.incarnations) < maxOriginCount {
		q.incarnations[entry.Incarnation] = true
	}
}

func (q *quota) applyUntil(deadline time.Duration) {
	q.expiresAt, q.equalShare = max(q.expiresAt, deadline), minEqualShare
}

// handleTick runs once per tickInterval.
func (q *quota) handleTick(hasRoom bool) {
	if hasRoom {
		q.equalShare = min(2*q.equalShare, maxOriginCount)
	}
	q.ownBytes, q.totalBytes = q.ownBytes*byteDecay, q.totalBytes*byteDecay
	q.originCount = max(q.originCount*originDecay, float64(len(q.incarnations)))
	clear(q.incarnations)
}

// computeMinPrice returns zero unless the quota applies and is used up.
func (q *quota) computeMinPrice(rateLimit float64, now time.Duration) Price {
	q.admitted = slices.DeleteFunc(q.admitted, func(old timedBid) bool { return now-old.admittedAt > tickInterval })
	bids := make([]bid, len(q.admitted))
	for index, recent := range q.admitted {
		bids[index] = recent.bid
	}
	share := min(q.ownBytes/max(q.totalBytes, 1)+q.equalShare/max(q.originCount, 1), 1)
	// Behind lossy links, this node's rateLimit can be far below what the other owners seal.
	return computeMinPrice(bids, int(share*max(rateLimit*tickInterval.Seconds(), q.totalBytes*(1-byteDecay))))
}
