package replication

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// The next repetition follows an answered one after joinPauseFactor times its latency, and at most maxJoinPause.
	joinPauseFactor = 5
	maxJoinPause    = 4 * time.Second
	// minJoinTimeout follows a repetition that has no reply, and doubles with each further one.
	minJoinTimeout = time.Second
)

// joinPacer spaces the repetitions of many keys' Joins by the time that a reply takes. A fenced cluster repeats them
// until it has a proof, and at every heartbeat they alone would fill a thin link. The zero value is due.
type joinPacer struct {
	start, next time.Duration
	// timeout is zero once a peer has replied for key, which is one of the last repetition.
	timeout time.Duration
	key     protocol.KeyID
}

func (p *joinPacer) tryRepeat(now time.Duration, key protocol.KeyID) bool {
	if now < p.next {
		return false
	}
	timeout := min(max(2*p.timeout, minJoinTimeout), maxJoinPause)
	*p = joinPacer{start: now, next: now + timeout, timeout: timeout, key: key}
	return true
}

func (p *joinPacer) noteReply(now time.Duration, key protocol.KeyID) {
	if p.timeout != 0 && key == p.key {
		p.next, p.timeout = p.start+min(joinPauseFactor*(now-p.start), maxJoinPause), 0
	}
}
