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
func (host *Host) admit(conn *connection) bool {
	host.admissionMutex.Lock()
	defer host.admissionMutex.Unlock()
	host.mutex.Lock()
	existing := host.connections[conn.ID]
	refusal := host.checkAdmission(conn, existing)
	if refusal == nil {
		if existing != nil {
			host.removeConnection(existing)
		}
		host.insertConnection(conn)
		host.cachedPeers.Store(nil)
	}
	host.mutex.Unlock()
	switch {
	case errors.Is(refusal, errDuplicate):
		conn.close(refusal)
		return false
	case refusal != nil:
		conn.refuse(refusal)
		return false
	case existing != nil:
		existing.close(errReplaced)
		host.notifyObservers(existing, false)
	}
	if conn.record != nil {
		host.book.addRecord(conn.record)
	}
	host.book.recordResult(conn.ID, true)
	host.notifyObservers(conn, true)
	return true
}

func (host *Host) checkAdmission(conn, existing *connection) error {
	if bannedAt, isBanned := host.bans.Peek(conn.ID); isBanned && time.Since(bannedAt) < banDuration {
		return fmt.Errorf("node sent invalid data less than %v ago", banDuration)
	}
	if existing == nil {
		if !conn.Outbound && !host.persistentPeers[conn.ID] && len(host.connections) >= host.maxPeers {
			return fmt.Errorf("node has reached its limit of %d peers", host.maxPeers)
		}
		return nil
	}
	// When two nodes dial each other at once, both keep the connection that the higher ID dialed.
	// In every other case the peer has lost the existing connection, or it would not have dialed.
	isSimultaneous := existing.Outbound != conn.Outbound && existing.incarnation == conn.incarnation &&
		conn.ConnectedAt.Sub(existing.ConnectedAt).Abs() < simultaneousDialWindow && !existing.isClosed()
	if isSimultaneous && existing.Outbound == (host.id.Compare(conn.ID) > 0) {
		return errDuplicate
	}
	return nil
}

// serve runs conn until it ends. A connection that was not admitted only sends its refusal.
func (host *Host) serve(ctx context.Context, conn *connection, isAdmitted bool) {
	defer context.AfterFunc(ctx, func() { conn.close(ctx.Err()) })()
	host.goroutines.Go(conn.writeMessages)
	if !isAdmitted {
		return
	}
	conn.readMessages()
	host.admissionMutex.Lock()
	defer host.admissionMutex.Unlock()
	if host.getConnection(conn.ID) != conn {
		return
	}
	host.mutex.Lock()
	host.removeConnection(conn)
	host.cachedPeers.Store(nil)
	host.mutex.Unlock()
	host.logger.Debug("peer disconnected", "peer", conn.ID, "reason", conn.reason)
	if errors.Is(conn.reason, errSilent) || errors.Is(conn.reason, errRefused) {
		host.book.recordResult(conn.ID, false)
	}
	host.notifyObservers(conn, false)
}

func (host *Host) notifyObservers(conn *connection, connected bool) {
	// A relay sees every node come and go, and few of them change its relay set.
	if host.mayChangeRelays(conn) && host.updateRelays() || len(host.Relays()) < int(host.relayCount.Load()) {
		host.wakeMaintenance()
	}
	for _, observer := range host.peerObservers {
		observer(conn.Peer, connected)
	}
}
