package p2p

import (
	"context"
	"time"

	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

// topology decides whom a Host dials, accepts and evicts.
type topology interface {
	// addConfigured, loadAddresses and initialize are called by New, in this order.
	addConfigured(id ID, hostPort string, isPersistent bool)
	loadAddresses(stored *p2ppb.AddressBookFile) error
	initialize()
	// takeUnsavedAddresses returns nil if the stored addresses are recent enough.
	takeUnsavedAddresses() *p2ppb.AddressBookFile
	// maintain dials peers and checks their liveness until ctx ends.
	maintain(ctx context.Context)
	extendHello(hello *p2ppb.Hello)
	// handleControl gets the messages that the transport does not handle itself.
	handleControl(conn *connection, control *p2ppb.Control) error

	// admit returns why conn is refused, or else a connection that must make room for it, if any. It is called with
	// the host's mutex. It and the remaining methods are called with the admissionMutex.
	admit(conn *connection, isReplacement bool) (evicted *connection, refusal error)
	// decline closes a connection for which there is no room.
	decline(conn *connection)
	addPeer(conn *connection)
	// removePeer is not called for a connection that another has replaced.
	removePeer(conn *connection)
	// handlePeerChange precedes each notification of the observers.
	handlePeerChange(conn *connection)
}

// topologyLimits are the transport's parameters that depend on the topology.
type topologyLimits struct {
	// banDuration is how long a peer that sent invalid data is refused.
	banDuration time.Duration
	// quietTicks is the silence after which a dialer pings its peer.
	quietTicks    int32
	maxHelloBytes int
}

func (h *Host) wakeMaintenance() {
	select {
	case h.changed <- struct{}{}:
	default:
	}
}
