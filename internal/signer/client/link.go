package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// link is the node's relation to one replica of one credential file. Multiplexer.mutex guards it.
type link struct {
	endpoint int
	path     string
	name     string
	// current dials with the latest credential. previous keeps its connection until current has
	// one, so that a rotation never leaves the node disconnected.
	current, previous *dialer
	connection        *transport.Connection
	lastError         error
	// trustRoot is the last one that the replica has sent on connection.
	trustRoot *proof.TrustRoot
	// announced and revokedSerials are from the replica's last registry.NodeHello.
	announced      registry.Cluster
	revokedSerials []string
}

// dialer connects to one address with one credential.
type dialer struct {
	credential Credential
	replica    transport.Endpoint
	cancel     context.CancelFunc
	connected  bool
	// failureCount is the number of attempts since the last one that the replica has accepted.
	failureCount int
	transport.Dialer
}

// replaceLinks makes the links of the file at path match credential.
func (m *Multiplexer) replaceLinks(ctx context.Context, now time.Duration, path string, credential Credential) {
	existing := map[string]*link{}
	for _, link := range m.links {
		if link.path == path {
			existing[link.name] = link
		}
	}
	for _, replica := range credential.Replicas {
		target := existing[replica.Name]
		delete(existing, replica.Name)
		if target == nil {
			target = &link{endpoint: m.nextEndpoint, path: path, name: replica.Name}
			m.links[target.endpoint] = target
			m.nextEndpoint++
		} else if target.current.connected {
			target.previous = target.current
		} else {
			target.current.cancel()
		}
		dialContext, cancel := context.WithCancel(ctx)
		next := &dialer{credential: credential, replica: replica, cancel: cancel}
		target.current = next
		m.goroutines.Go(func() {
			transport.Redial(dialContext, func() error { return m.connect(ctx, dialContext, target, next) })
		})
	}
	for _, removed := range existing {
		removed.current.cancel()
		removed.cancelPrevious()
		m.detachConnection(now, removed)
		delete(m.links, removed.endpoint)
	}
	m.keyLinks = map[chain.PublicKey][]*link{}
	for _, endpoint := range slices.Sorted(maps.Keys(m.links)) {
		for _, key := range m.links[endpoint].current.credential.ListKeys() {
			m.keyLinks[key] = append(m.keyLinks[key], m.links[endpoint])
		}
	}
}

func (l *link) cancelPrevious() {
	if l.previous != nil {
		l.previous.cancel()
		l.previous = nil
	}
}

func (m *Multiplexer) detachConnection(now time.Duration, link *link) {
	if link.connection != nil {
		link.connection, link.trustRoot = nil, nil
		m.group.HandleDisconnected(now, link.endpoint)
	}
}

// connect serves one connection until it ends. runContext is that of Run.
func (m *Multiplexer) connect(runContext, ctx context.Context, link *link, dialer *dialer) error {
	var connection *transport.Connection
	certificate, err := dialer.credential.ParseCertificate()
	if err == nil {
		connection, err = dialer.Dial(ctx, m.environment.Network, certificate, m.selectEndpoint(link, dialer))
	}
	if err == nil {
		connection.SetOverloadMonitor(m.environment.Overload)
		err = connection.Serve(ctx, func(frames []transport.Frame) error {
			hellos, messages, err := decodeFrames(frames)
			m.applyAndDeliver(func(now time.Duration) {
				for _, hello := range hellos {
					if err = m.checkReplica(link, connection); err == nil && ctx.Err() == nil && link.current == dialer {
						m.handleHello(runContext, now, link, connection, hello)
					}
				}
				if link.connection != connection {
					return
				}
				m.group.HandleRoundTrip(link.endpoint, connection.MinRoundTrip())
				for _, message := range messages {
					link.recordTrustRoot(message.Control)
					m.group.HandleFrame(now, link.endpoint, message)
				}
			})
			return err
		})
	}
	m.applyAndDeliver(func(now time.Duration) {
		if dialer.failureCount++; dialer.connected {
			dialer.connected, dialer.failureCount = false, 0
		}
		if link.connection == connection {
			m.detachConnection(now, link)
		}
		if link.previous == dialer {
			link.cancelPrevious()
		}
		if ctx.Err() == nil && link.lastError == nil {
			m.environment.Logger.Warn("signer replica is unreachable", "cluster", dialer.credential.Cluster, "replica",
				link.name, "error", err)
		}
		if ctx.Err() == nil {
			link.lastError = err
		}
	})
	return err
}

// handleHello adopts a connection once the replica has accepted its certificate, and follows a
// change of the cluster's addresses or revocations.
func (m *Multiplexer) handleHello(
	ctx context.Context, now time.Duration, link *link, connection *transport.Connection, hello registry.NodeHello,
) {
	cluster := hello.Cluster
	if link.connection != connection {
		link.cancelPrevious()
		m.detachConnection(now, link)
		link.connection = connection
		link.current.connected = true
		link.lastError = nil
		m.group.HandleConnected(now, link.endpoint, link.current.credential.ListKeys())
		m.environment.Logger.Info("connected to signer replica", "cluster", cluster.Name, "replica", link.name)
	}
	m.recordRevocations(link, hello.RevokedReplicas)
	link.announced = cluster
	m.adoptAddresses(ctx, now, link)
}

func decodeFrames(
	frames []transport.Frame,
) (hellos []registry.NodeHello, messages []*protocol.ReplicaFrame, err error) {
	for _, frame := range frames {
		switch frame.Kind {
		case transport.KindHello:
			var hello registry.NodeHello
			if err := json.Unmarshal(frame.Payload, &hello); err != nil {
				return nil, nil, fmt.Errorf("decode hello: %w", err)
			}
			if err := hello.Validate(); err != nil {
				return nil, nil, err
			}
			hellos = append(hellos, hello)
		default:
			decoded, err := transport.DecodeReplicaMessages(frame)
			if err != nil {
				return nil, nil, err
			}
			messages = append(messages, decoded...)
		}
	}
	return hellos, messages, nil
}

// measureQueueDelay returns the longest delay with which a majority of some cluster answers.
func (m *Multiplexer) measureQueueDelay() (longest time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clusters := map[string][]time.Duration{}
	for _, link := range m.links {
		var delay time.Duration
		if link.connection != nil {
			delay = link.connection.GetQueueDelay()
		} else if errors.Is(link.lastError, transport.ErrBusy) {
			delay = transport.MaxHandshakeQueueTime
		}
		clusters[link.path] = append(clusters[link.path], delay)
	}
	for _, delays := range clusters {
		slices.Sort(delays)
		longest = max(longest, delays[(len(delays)-1)/2])
	}
	return longest
}
