// Package p2p connects nodes over mutually authenticated TLS 1.3 and multiplexes prioritized
// channels on each connection.
//
// Package overlay selects the peers, of which a node has about 40 at most.
package p2p

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/overload"
)

const (
	maxBannedPeers = 1024
	// banDuration is how long a peer that sent invalid data is refused. It can be long, since a peer is easy to replace.
	banDuration = time.Minute
)

var (
	errReplaced  = errors.New("replaced by a newer connection")
	errDuplicate = errors.New("peer is already connected")

	controlLimits = Limits{
		Name: "control", Priority: PriorityHigh, MaxMessageBytes: 96 << 10, MaxQueueBytes: 192 << 10, ReusePayload: true,
	}
)

// Options configures a Host.
type Options struct {
	Config
	Key         Key
	ChainID     string
	GenesisHash chain.Hash
	Moniker     string
	// Endorsement, if set, proves to peers which validator this node votes for.
	Endorsement *chain.Endorsement
	// FurtherEndorsements are those of the node's other keys. Their power adds to its rank.
	FurtherEndorsements []*chain.Endorsement
	// AddressBookPath, if set, is the file that keeps the learned addresses across restarts.
	AddressBookPath string
	// Validators, if set, applies until SetValidators is called.
	Validators  *chain.ValidatorSet
	Environment platform.Environment
}

// Host is one node's end of the peer network. Its methods are safe for concurrent use.
type Host struct {
	id    ID
	hello *p2ppb.Hello
	// record is nil on a private node.
	record *verifiedRecord
	key    Key
	// endorsement is the encoded Options.Endorsement, and validator its consensus address or zero.
	endorsement []byte
	validator   chain.Address
	// isGuarded is set in sentry mode, in which the persistent peers are the node's sentries and its only peers.
	isGuarded            bool
	verifiedEndorsements *lru.Cache[string, chain.Address]
	// identityConflict is the last proof that another process uses this node's key.
	identityConflict atomic.Pointer[identityConflict]
	// cloneProofs has this process's own proof for each reporter.
	cloneProofs *lru.Cache[ID, *p2ppb.CloneProof]

	bookFile        addressBookFile
	tlsConfig       *tls.Config
	network         platform.Network
	listener        net.Listener
	logger          *slog.Logger
	now             func() time.Time
	startedAt       time.Time
	persistentPeers map[ID]bool
	channels        [channelCount]*registration
	peerObservers   []func(Peer, bool)
	goroutines      sync.WaitGroup
	warnings        rate.Sometimes

	overload    *overload.Monitor
	queueDelays queueDelayMeter

	pacer        *pacer
	nearestPeers atomic.Pointer[[]*connection]

	// admissionMutex orders the changes of connections with their notifications.
	admissionMutex sync.Mutex
	mutex          sync.RWMutex
	peerTable
	bans        *simplelru.LRU[ID, time.Time]
	cachedPeers atomic.Pointer[[]Peer]
	// handshakeSemaphore is held by the one handshake that may compute.
	handshakeSemaphore chan struct{}
	handshakes         handshakeTable

	validators atomic.Pointer[chain.ValidatorSet]
	// changed wakes the goroutine that maintains the topology.
	changed  chan struct{}
	topology *meshTopology
	credentialState
}

// New validates the configuration and binds the listener.
func New(options Options) (*Host, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if len(options.Moniker) > maxMonikerBytes {
		return nil, fmt.Errorf("moniker has %d bytes, limit is %d", len(options.Moniker), maxMonikerBytes)
	}
	environment := options.Environment
	host := &Host{
		id: options.Key.ID(), key: options.Key, endorsement: options.Endorsement.Encode(),
		network: environment.Network, logger: environment.Logger, now: environment.Now, startedAt: time.Now(),
		isGuarded: options.isSentryMode(), persistentPeers: map[ID]bool{},
		overload: environment.Overload,
		warnings: rate.Sometimes{First: 10, Interval: 5 * time.Second}, changed: make(chan struct{}, 1),
		handshakeSemaphore: make(chan struct{}, 1), handshakes: newHandshakeTable(readDescriptorLimit()),
		peerTable: newPeerTable(), bookFile: addressBookFile{fileSystem: environment.FS, path: options.AddressBookPath},
		hello: &p2ppb.Hello{
			MinVersion: minProtocolVersion, MaxVersion: maxProtocolVersion, ChainId: options.ChainID,
			GenesisHash: options.GenesisHash[:], Moniker: options.Moniker, Incarnation: rand.Uint64(),
		},
	}
	host.verifiedEndorsements, _ = lru.New[string, chain.Address](maxCachedEndorsements)
	host.cloneProofs, _ = lru.New[ID, *p2ppb.CloneProof](maxCloneProofs)
	host.bans, _ = simplelru.NewLRU[ID, time.Time](maxBannedPeers, nil) // It fails only for a size below 1.
	host.pacer = newPacer(host)
	host.topology = newMeshTopology(host)
	if options.Validators != nil {
		host.SetValidators(options.Validators)
	}
	host.Register(controlChannel, controlLimits, nil)
	host.addConfiguredPeers(options.Seeds, false)
	host.addConfiguredPeers(options.PersistentPeers, true)
	var err error
	host.validator, err = host.verifyEndorsement(host.id, host.endorsement)
	if err = errors.Join(err, host.initializeCredential(options)); err != nil {
		return nil, fmt.Errorf("signer credential: %w", err)
	}
	if !host.isGuarded {
		host.loadAddressBook()
	}
	if host.tlsConfig, err = newTLSConfig(options.Key); err != nil {
		return nil, err
	}
	if host.listener, err = host.network.Listen(options.Listen); err != nil {
		return nil, fmt.Errorf("listen for peers on %s: %w", options.Listen, err)
	}
	if options.Private {
		host.hello.Endorsement = host.endorsement
	} else {
		address := cmp.Or(options.Advertise, host.ListenAddress())
		host.hello.Record = signRecord(options.ChainID, options.Key, address, host.now().UnixNano(), options.Endorsement)
		if host.record, err = host.verifyRecord(host.hello.Record); err != nil {
			return nil, errors.Join(err, host.listener.Close())
		}
	}
	host.topology.selector.SetOwnValidators(host.ownCredential.Load().validators)
	return host, nil
}

// IsPersistentPeer reports whether Options.PersistentPeers names id.
func (h *Host) IsPersistentPeer(id ID) bool { return h.persistentPeers[id] }

func (h *Host) addConfiguredPeers(addresses []string, isPersistent bool) {
	for _, address := range addresses {
		if id, hostPort, _ := ParseAddress(address); id != h.id { // Config.Validate has parsed it.
			h.topology.selector.AddConfigured(id, hostPort, isPersistent)
			h.persistentPeers[id] = isPersistent
		}
	}
}

// ID returns this node's ID.
func (h *Host) ID() ID { return h.id }

// SetValidators replaces the set by whose powers nodes rank. Call it at each height.
func (h *Host) SetValidators(validators *chain.ValidatorSet) {
	if previous := h.validators.Load(); previous == nil || previous.Hash() != validators.Hash() {
		h.validators.Store(validators)
	}
}

func (h *Host) getUptime() time.Duration { return time.Since(h.startedAt) }

// ListenAddress returns the bound host:port.
func (h *Host) ListenAddress() string { return h.listener.Addr().String() }

// OnPeerChange registers observer for connections and disconnections. It must precede Run, and
// observer must not block.
func (h *Host) OnPeerChange(observer func(peer Peer, connected bool)) {
	h.peerObservers = append(h.peerObservers, observer)
}

// Send queues payload without copying it, and never blocks. It returns false if the peer is not
// connected or the channel's queue is full.
func (h *Host) Send(to ID, channel Channel, payload []byte) bool {
	conn := h.getConnection(to)
	return conn != nil && conn.send(h.channels[channel], payload)
}

// Disconnect refuses a peer whose data turned out to be invalid after its handler had returned.
func (h *Host) Disconnect(id ID, reason error) {
	if conn := h.getConnection(id); conn != nil {
		h.refuseInvalidPeer(conn, reason)
	}
}

// CloseConnection is Disconnect for a peer that may be honest, and may connect again at once.
func (h *Host) CloseConnection(id ID, reason error) {
	if conn := h.getConnection(id); conn != nil {
		h.closeWithWarning(conn, reason)
	}
}

func (h *Host) refuseInvalidPeer(conn *connection, reason error) {
	h.mutex.Lock()
	h.bans.Add(conn.ID, time.Now())
	h.mutex.Unlock()
	h.closeWithWarning(conn, reason)
}

func (h *Host) closeWithWarning(conn *connection, reason error) {
	h.warnings.Do(func() {
		h.logger.Warn("disconnecting peer", "peer", conn.ID, "address", conn.Address, "reason", reason)
	})
	conn.refuse(reason)
}

func (h *Host) logHandshakeFailure(err error) {
	if errors.Is(err, errIncompatible) || errors.Is(err, errInvalidData) {
		h.warnings.Do(func() { h.logger.Warn("refused peer", "reason", err) })
		return
	}
	h.logger.Debug("connection attempt failed", "reason", err)
}

// Run accepts and dials peers until ctx ends, then closes every connection and the listener.
func (h *Host) Run(ctx context.Context) error {
	defer h.goroutines.Wait()
	context.AfterFunc(ctx, func() { _ = h.listener.Close() })
	h.goroutines.Go(func() { h.topology.maintain(ctx) })
	h.goroutines.Go(func() { h.persistAddressBook(ctx) })
	for ctx.Err() == nil {
		socket, err := h.listener.Accept()
		if err != nil {
			if ctx.Err() == nil { // Typically the file descriptor limit, which passes.
				h.warnings.Do(func() { h.logger.Warn("accepting a peer failed", "reason", err) })
				time.Sleep(tickInterval)
			}
			continue
		}
		handshake := h.handshakes.add(socket)
		h.goroutines.Go(func() { h.accept(ctx, handshake) })
	}
	return nil
}

func (h *Host) accept(ctx context.Context, socket *inboundSocket) {
	conn, err := h.performHandshake(ctx, socket, nil, handshakeTimeout<<maxTimeoutDoublings)
	h.handshakes.remove(socket)
	if err != nil {
		h.logHandshakeFailure(err)
		return
	}
	h.serve(ctx, conn, h.admit(conn))
}
