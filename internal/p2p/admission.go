package p2p

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// simultaneousDialWindow is how far apart two connections to one peer may be established and still
// count as dialed at once.
const simultaneousDialWindow = 3 * time.Second

// admit makes conn the connection to its peer, or closes it and returns false.
func (h *Host) admit(conn *connection) bool {
	h.admissionMutex.Lock()
	defer h.admissionMutex.Unlock()
	h.mutex.Lock()
	existing := h.connections[conn.ID]
	refusal := h.checkAdmission(conn, existing)
	if refusal == nil {
		if existing != nil {
			h.removeConnection(existing)
		}
		h.insertConnection(conn)
		h.cachedPeers.Store(nil)
	}
	h.mutex.Unlock()
	switch {
	case errors.Is(refusal, errDuplicate):
		conn.close(refusal)
		return false
	case refusal != nil:
		conn.refuse(refusal)
		return false
	case existing != nil:
		existing.close(errReplaced)
		h.notifyObservers(existing, false)
	}
	if conn.record != nil {
		h.book.addRecord(conn.record)
	}
	h.book.recordResult(conn.ID, true)
	h.notifyObservers(conn, true)
	return true
}

func (h *Host) checkAdmission(conn, existing *connection) error {
	if bannedAt, isBanned := h.bans.Peek(conn.ID); isBanned && time.Since(bannedAt) < banDuration {
		return fmt.Errorf("node sent invalid data less than %v ago", banDuration)
	}
	if existing == nil {
		if !conn.Outbound && !h.persistentPeers[conn.ID] && len(h.connections) >= h.maxPeers {
			return fmt.Errorf("node has reached its limit of %d peers", h.maxPeers)
		}
		return nil
	}
	// When two nodes dial each other at once, both keep the connection that the higher ID dialed.
	// In every other case the peer has lost the existing connection, or it would not have dialed.
	isSimultaneous := existing.Outbound != conn.Outbound && existing.incarnation == conn.incarnation &&
		conn.ConnectedAt.Sub(existing.ConnectedAt).Abs() < simultaneousDialWindow && !existing.isClosed()
	if isSimultaneous && existing.Outbound == (h.id.Compare(conn.ID) > 0) {
		return errDuplicate
	}
	return nil
}

// serve runs conn until it ends. A connection that was not admitted only sends its refusal.
func (h *Host) serve(ctx context.Context, conn *connection, isAdmitted bool) {
	defer context.AfterFunc(ctx, func() { conn.close(ctx.Err()) })()
	h.goroutines.Go(conn.writeMessages)
	if !isAdmitted {
		return
	}
	conn.readMessages()
	h.admissionMutex.Lock()
	defer h.admissionMutex.Unlock()
	if h.getConnection(conn.ID) != conn {
		return
	}
	h.mutex.Lock()
	h.removeConnection(conn)
	h.cachedPeers.Store(nil)
	h.mutex.Unlock()
	h.logger.Debug("peer disconnected", "peer", conn.ID, "reason", conn.reason)
	if errors.Is(conn.reason, errSilent) || errors.Is(conn.reason, errRefused) {
		h.book.recordResult(conn.ID, false)
	}
	h.notifyObservers(conn, false)
}

func (h *Host) notifyObservers(conn *connection, connected bool) {
	// A relay sees every node come and go, and few of them change its relay set.
	if h.mayChangeRelays(conn) && h.updateRelays() || len(h.Relays()) < int(h.relayCount.Load()) {
		h.wakeMaintenance()
	}
	for _, observer := range h.peerObservers {
		observer(conn.Peer, connected)
	}
}
