package p2p

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/overlay"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
	"github.com/haltsafe/haltsafe/internal/platform/dial"
)

var (
	errDeclined = errors.New("no slot for the peer")
	errDistant  = errors.New("peer is too distant for its slot")
)

// meshTopology performs the I/O of an overlay.Selector.
type meshTopology struct {
	host *Host
	// sources and rankedBy are the inputs of the host's credential. They belong to the maintenance goroutine.
	sources  []*credential
	rankedBy *chain.ValidatorSet

	// mutex is acquired after those of the host.
	mutex             sync.Mutex
	selector          *overlay.Selector
	hasUnsavedRecords bool
}

func newMeshTopology(host *Host) *meshTopology {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	return &meshTopology{host: host, selector: overlay.NewSelector(host.id, random)}
}

// withSelector calls use with exclusive access to m.selector.
func (m *meshTopology) withSelector(use func(now time.Duration)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.selector.SetValidators(m.host.validators.Load())
	m.selector.SetHasKeys(len(m.host.ownKeys.Load().proofs) > 0)
	use(m.host.getUptime())
}

// IsPublic reports whether this node advertises an address.
func (h *Host) IsPublic() bool { return h.record != nil }

// GetPeerPower returns the power by which a peer ranks: the sum over its keys and, for a sentry, those behind it.
// Peers that prove the same key divide its power.
func (h *Host) GetPeerPower(id ID) (power int64) {
	h.topology.withSelector(func(time.Duration) { power = h.topology.selector.GetPeerPower(id) })
	return power
}

// GetSentryService returns what this node owes a peer that has appointed it as its sentry.
func (h *Host) GetSentryService(id ID) (service overlay.SentryService) {
	h.topology.withSelector(func(time.Duration) { service = h.topology.selector.GetSentryService(id) })
	return service
}

func (h *Host) wakeMaintenance() {
	select {
	case h.changed <- struct{}{}:
	default:
	}
}

// maintain dials peers and checks their liveness until ctx ends.
func (m *meshTopology) maintain(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		m.executePlan(ctx)
		select {
		case <-ctx.Done():
		case <-m.host.changed:
		case <-ticker.C:
			m.host.overload.RecordQueueDelay(m.host.queueDelays.measureDelay())
			for _, conn := range m.host.listConnections() {
				conn.checkLiveness()
			}
			m.host.updateNearestPeers()
			m.host.updateUplinkRate()
			m.updateCredential()
		}
	}
}

func (m *meshTopology) executePlan(ctx context.Context) {
	m.host.admissionMutex.Lock() // So each peer of the selector has a connection.
	defer m.host.admissionMutex.Unlock()
	var actions overlay.Actions
	m.withSelector(func(now time.Duration) { actions = m.selector.Plan(now) })
	for _, id := range actions.Closures {
		m.host.getConnection(id).closeAfter(&p2ppb.Control{IsDeclined: true}, errDeclined)
	}
	for _, id := range actions.Requests {
		conn := m.host.getConnection(id)
		conn.exchangeRequested.Store(true)
		conn.sendControl(&p2ppb.Control{RequestsReferrals: true})
	}
	for _, planned := range actions.Dials {
		m.host.goroutines.Go(func() { m.dial(ctx, planned) })
	}
}

// updateCredential adds the keys of the nodes behind this sentry to its own, and tells the peers of a change.
func (m *meshTopology) updateCredential() {
	m.host.admissionMutex.Lock()
	defer m.host.admissionMutex.Unlock()
	connections, validators := m.host.listConnections(), m.host.validators.Load()
	sources := []*credential{m.host.ownKeys.Load()}
	for _, conn := range connections {
		if conn.IsGuarded {
			sources = append(sources, conn.credential)
		}
	}
	if validators != m.rankedBy || !slices.Equal(sources, m.sources) {
		m.sources, m.rankedBy = sources, validators
		built := buildCredential(slices.Concat(sources[0].proofs, listInheritedProofs(connections, validators)), validators)
		m.host.ownCredential.Store(built)
		m.withSelector(func(time.Duration) { m.selector.SetOwnValidators(built.validators) })
	}
	for _, conn := range connections {
		if encoded := m.host.GetCredential(); !bytes.Equal(conn.sentCredential, encoded) {
			conn.sentCredential = encoded
			conn.sendControl(&p2ppb.Control{Credential: append([]byte{}, encoded...)}) // A nil field would be absent.
		}
	}
}

// listInheritedProofs returns the keys with power whose own nodes have appointed this node as their sentry.
func listInheritedProofs(connections []*connection, validators *chain.ValidatorSet) (proofs []keyProof) {
	for _, conn := range connections {
		for _, proof := range conn.credential.proofs {
			if conn.IsGuarded && len(proof.appointment) == 0 && overlay.SumPower(validators, proof.Validator.Address()) > 0 {
				proofs = append(proofs, keyProof{proof.Endorsement, conn.appointment})
			}
		}
	}
	return proofs
}

func (m *meshTopology) connect(ctx context.Context, planned overlay.Dial) (*connection, error) {
	startedAt, connectContext := time.Now(), ctx
	if planned.MaxRoundTrip != 0 {
		var cancel context.CancelFunc
		connectContext, cancel = context.WithTimeout(ctx, overlay.ProbeTimeout)
		defer cancel()
	}
	socket, err := dial.Connect(connectContext, m.host.network, planned.HostPort)
	if err != nil {
		return nil, err
	}
	roundTrip := time.Since(startedAt)
	m.withSelector(func(time.Duration) { m.selector.RecordRoundTrip(planned.ID, roundTrip) })
	if planned.MaxRoundTrip != 0 && roundTrip > planned.MaxRoundTrip {
		return nil, errors.Join(errDistant, socket.Close())
	}
	timeout := handshakeTimeout << min(planned.TimeoutCount, maxTimeoutDoublings)
	conn, err := m.host.performHandshake(ctx, socket, (*ID)(&planned.ID), timeout)
	if err == nil {
		conn.connectDuration = roundTrip
	}
	return conn, err
}

func (m *meshTopology) dial(ctx context.Context, planned overlay.Dial) {
	conn, err := m.connect(ctx, planned)
	if err == nil {
		isAdmitted := m.host.admit(conn)
		if m.host.serve(ctx, conn, isAdmitted); isAdmitted {
			return
		}
		err = errDeclined
	}
	m.host.logHandshakeFailure(err)
	m.withSelector(func(now time.Duration) { m.selector.FailDial(now, planned.ID, classifyOutcome(err)) })
	if !planned.IsRetry {
		m.host.wakeMaintenance()
	}
}

func classifyOutcome(err error) overlay.Outcome {
	switch {
	case errors.Is(err, errDistant):
		return overlay.OutcomeDistant
	case errors.Is(err, errHandshakeTimeout):
		return overlay.OutcomeTimedOut
	case errors.Is(err, errDeclined), errors.Is(err, errRefused):
		return overlay.OutcomeDeclined
	default:
		return overlay.OutcomeFailed
	}
}

// formatSubnet returns the /24 of an IPv4 address or the /48 of an IPv6 address.
func formatSubnet(hostPort string) string {
	parsed, _ := netip.ParseAddrPort(hostPort) // All other addresses share the invalid prefix.
	address, bitCount := parsed.Addr().Unmap(), 48
	if address.Is4() {
		bitCount = 24
	}
	return netip.PrefixFrom(address, bitCount).Masked().String()
}

// admit returns why conn is refused, or else a connection that must make room for it, if any. It requires the host's
// mutex and admissionMutex.
func (m *meshTopology) admit(conn *connection) (evicted *connection, refusal error) {
	m.withSelector(func(now time.Duration) {
		m.addPeerAddress(conn)
		evictedIDs, isAdmitted := m.selector.AddPeer(now, overlay.Peer{
			ID: conn.ID, Validators: conn.credential.validators, Subnet: formatSubnet(conn.socket.RemoteAddr().String()),
			IsGuarded: conn.IsGuarded, IsOutbound: conn.Outbound,
		})
		if !isAdmitted {
			refusal = errDeclined
		} else if len(evictedIDs) > 0 {
			evicted = m.host.connections[evictedIDs[0]]
		}
	})
	return evicted, refusal
}

// decline refers the peer to other nodes, so that one handshake with a full seed is enough to join.
func (m *meshTopology) decline(conn *connection) {
	conn.closeAfter(&p2ppb.Control{IsDeclined: true, Referrals: m.sampleReferrals()}, errDeclined)
}

func (m *meshTopology) removePeer(conn *connection) {
	m.withSelector(func(now time.Duration) { m.selector.RemovePeer(now, conn.ID, classifyOutcome(conn.reason)) })
}

// handleControl gets the messages that the transport does not handle itself.
func (m *meshTopology) handleControl(conn *connection, control *p2ppb.Control) error {
	switch {
	case control.LinkReport != nil:
		conn.recordRoundTrip(conn.meter.recordReport(m.host.getUptime(), control.LinkReport))
	case control.IsDeclined:
		defer conn.close(errDeclined)
		if conn.Outbound {
			return m.acceptReferrals(control.Referrals.GetReferrals())
		}
	case control.Referrals != nil && conn.exchangeRequested.Swap(false):
		return m.acceptReferrals(control.Referrals.Referrals)
	case control.RequestsReferrals && conn.listLimiter.Allow():
		conn.sendControl(&p2ppb.Control{Referrals: m.sampleReferrals()})
	case control.Credential != nil:
		return m.acceptCredential(conn, control.Credential)
	}
	return nil
}

// acceptCredential delays the read goroutine of a peer that exceeds its rate, since the last update must not be lost.
func (m *meshTopology) acceptCredential(conn *connection, encoded []byte) error {
	time.Sleep(conn.listLimiter.Reserve().Delay())
	verified, err := m.host.verifyCredential(conn.ID, encoded)
	if err != nil {
		return err
	}
	m.host.admissionMutex.Lock()
	defer m.host.admissionMutex.Unlock()
	if m.host.getConnection(conn.ID) == conn {
		conn.credential = verified
		m.withSelector(func(time.Duration) {
			m.addPeerAddress(conn)
			m.selector.SetPeerValidators(conn.ID, verified.validators)
		})
	}
	return nil
}
