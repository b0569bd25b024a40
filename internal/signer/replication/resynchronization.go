package replication

import "slices"

// maxResynchronizedKeyCount bounds the keys whose Joins a resynchronization sends at its start, and then per heartbeat.
// Handling the Joins of thousands of keys takes longer than peerTimeout, which would start the next resynchronization.
const maxResynchronizedKeyCount = 256

// resynchronizePeer repeats what peer may have missed: leases and open votes at once, and Joins in batches. Only
// availability depends on it, because any frame may be lost or delayed.
func (r *Replica) resynchronizePeer(peer *peer) {
	peer.resynchronizationCount++
	clear(peer.known)
	r.sendHeartbeat(peer)
	r.sendPendingClaims(peer)
	for _, key := range r.activeKeys {
		r.repeatLease(peer, key)
		r.forwardOpenVotes(peer, key)
	}
	r.enqueueJoins(peer)
	r.sendQueuedJoins(peer)
}

// enqueueJoins appends the active keys that peer.joinQueue lacks, stock keys first, because their leases need members.
// Queued keys keep their order, so repeated resynchronizations starve none.
func (r *Replica) enqueueJoins(peer *peer) {
	isQueued := make(map[*keyState]bool, len(peer.joinQueue))
	for _, key := range peer.joinQueue {
		isQueued[key] = true
	}
	var stockKeys, nativeKeys []*keyState
	for _, key := range r.activeKeys {
		switch {
		case isQueued[key]:
		case key.Stock:
			stockKeys = append(stockKeys, key)
		default:
			nativeKeys = append(nativeKeys, key)
		}
	}
	peer.joinQueue = slices.Concat(peer.joinQueue, stockKeys, nativeKeys)
}

// sendQueuedJoins sends the next batch of peer.joinQueue to a live peer. Keys without a Join do not count toward it.
func (r *Replica) sendQueuedJoins(peer *peer) {
	if !peer.isAlive(peer.process, r.now) {
		return
	}
	for keyCount := 0; keyCount < maxResynchronizedKeyCount && len(peer.joinQueue) > 0; {
		key := peer.joinQueue[0]
		peer.joinQueue = peer.joinQueue[1:]
		if key.isActive() && r.sendJoinsTo(peer, key) {
			keyCount++
		}
	}
}
