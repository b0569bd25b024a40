package p2p

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	evicted, refusal := h.checkAdmission(conn, existing)
	if refusal == nil {
		if existing != nil {
			conn.inheritIncarnations(existing)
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
	case errors.Is(refusal, errSharedKey):
		h.warnings.Do(func() { h.logger.Warn("refused peer", "peer", conn.ID, "reason", refusal) })
		existing.sendIdentityConflict(conn)
		conn.sendIdentityConflict(existing)
		conn.refuse(refusal)
		return false
	case errors.Is(refusal, errDeclined):
		h.topology.decline(conn)
		return false
	case refusal != nil:
		conn.refuse(refusal)
		return false
	case evicted != nil:
		h.topology.decline(evicted)
	}
	if existing != nil {
		existing.close(errReplaced)
		h.notifyObservers(existing, false)
	}
	h.notifyObservers(conn, true)
	return true
}

// checkAdmission returns why conn is refused, or else a connection that must make room for it, if any.
func (h *Host) checkAdmission(conn, existing *connection) (evicted *connection, refusal error) {
	if bannedAt, isBanned := h.bans.Peek(conn.ID); isBanned && time.Since(bannedAt) < banDuration {
		return nil, fmt.Errorf("node sent invalid data less than %v ago", banDuration)
	}
	if existing != nil {
		if refusal = h.checkReplacement(conn, existing); refusal != nil {
			return nil, refusal
		}
	}
	return h.topology.admit(conn)
}

func (h *Host) checkReplacement(conn, existing *connection) error {
	// A process that was replaced by a restart cannot return.
	if slices.Contains(existing.displacedIncarnations, conn.incarnation) && existing.isResponsive() {
		return errSharedKey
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
	h.topology.removePeer(conn)
	h.notifyObservers(conn, false)
}

func (h *Host) notifyObservers(conn *connection, connected bool) {
	h.wakeMaintenance()
	for _, observer := range h.peerObservers {
		observer(conn.Peer, connected)
	}
}
