package recovery

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// Budgets of challenges and bundles per collection period. A challenge costs every signer a majority read.
const (
	// maxBroadcastsPerOrigin leaves an honest collector two challenges, with two bundles each.
	maxBroadcastsPerOrigin = 6
	// maxSharedBroadcasts is for all origins but the best-ranked one heard, which no other can therefore crowd out.
	maxSharedBroadcasts = 24
	// maxRememberedBroadcasts bounds the digests that suppress copies.
	maxRememberedBroadcasts = 64
)

type admission struct {
	digests      []chain.Hash
	originCounts map[chain.Address]int
	sharedCount  int
	windowEnd    time.Duration
}

// admitBroadcast charges a payload to the budgets of origin, and reports whether it is new and within them.
func (a *admission) admitBroadcast(r *roles, origin chain.Address, encoded []byte) bool {
	if r.Now >= a.windowEnd {
		a.originCounts = map[chain.Address]int{}
		a.sharedCount = 0
		a.windowEnd = r.Now + GetCollectionPeriod(r.View.State)
	}
	if a.originCounts[origin] == maxBroadcastsPerOrigin ||
		a.sharedCount >= maxSharedBroadcasts && origin != r.Address && !r.election.isPreferred(origin) {
		return false
	}
	// The origin is part of the digest, or a faster copy from another validator would suppress the original.
	digest := chain.Hash(sha256.Sum256(append(origin[:], encoded...)))
	if slices.Contains(a.digests, digest) {
		return false
	}
	a.digests = base.AppendBounded(a.digests, digest, maxRememberedBroadcasts)
	a.originCounts[origin]++
	a.sharedCount++
	return true
}
