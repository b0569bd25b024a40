package catchup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/protolimit"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// requestsPerPeer is the pipeline depth per peer. A server buffers that many responses for each client.
	requestsPerPeer = 3
	// A request expires when its peer has delivered nothing for initialRequestTimeout. That doubles with each
	// timeout of the peer, so that a slow link still makes progress.
	initialRequestTimeout = 16 * time.Second
	maxTimeoutDoublings   = 4
	// The elements of a state's repeated fields take over 32 bytes on average.
	maxResponseElements = maxResponseBytes / 32
)

var (
	errDisconnected = errors.New("peer is not connected")
	errNoPeer       = errors.New("no usable peer has the data")
	errOverBudget   = errors.New(overBudgetRefusal)
	errNotHeld      = errors.New("peer does not hold that height")
)

// client matches responses with requests.
type client struct {
	host       *p2p.Host
	peers      *peerTable
	congestion congestionWindow
	// countReceivedBytes returns the total size of the responses so far, with those that are still arriving.
	countReceivedBytes func() uint64
	// earlyHedges is a semaphore. nextProbeTime belongs to the goroutine that follows the peers.
	earlyHedges   chan struct{}
	nextProbeTime time.Time

	mutex  sync.Mutex
	lastID uint64
	calls  map[uint64]*call
}

type call struct {
	id        uint64
	peer      p2p.ID
	request   *catchuppb.Request
	startTime time.Time
	timeout   time.Duration
	// result receives the response, or nil if the peer disconnects.
	result chan *catchuppb.Response
}

// reply is a response that is no refusal.
type reply struct {
	*catchuppb.Response
	peer    p2p.ID
	latency time.Duration
}

func newClient(host *p2p.Host, peers *peerTable) *client {
	return &client{
		host: host, peers: peers, calls: map[uint64]*call{}, earlyHedges: make(chan struct{}, maxEarlyHedges),
		countReceivedBytes: func() uint64 { return host.Counters()[responseChannel].BytesReceived },
	}
}

// sendRequest returns the peer's answer. A refusal and a timeout are errors, and suspend the peer briefly.
func (c *client) sendRequest(ctx context.Context, peer p2p.ID, request *catchuppb.Request) (*reply, error) {
	return c.waitForReply(ctx, c.startCall(peer, request))
}

// startCall sends request. The caller must pass the result to waitForReply.
func (c *client) startCall(peer p2p.ID, request *catchuppb.Request) *call {
	pending := &call{
		peer: peer, request: request, startTime: time.Now(), timeout: initialRequestTimeout,
		result: make(chan *catchuppb.Response, 1),
	}
	c.peers.updatePeer(peer, func(status *peerStatus) {
		if status.load++; status.load == 1 {
			status.loadTime = pending.startTime
		}
		pending.timeout <<= min(maxTimeoutDoublings, status.timeoutCount)
	})
	c.mutex.Lock()
	c.lastID++
	pending.id = c.lastID
	c.calls[pending.id] = pending
	c.mutex.Unlock()
	request.Version = protocolVersion
	request.Id = pending.id
	if !c.host.Send(peer, requestChannel, chain.MustMarshal(request)) {
		c.peers.suspend(peer, shortSuspension)
		c.failCalls(peer)
	}
	return pending
}

func (c *client) waitForReply(ctx context.Context, pending *call) (*reply, error) {
	defer func() {
		c.peers.updatePeer(pending.peer, func(status *peerStatus) { status.load = max(0, status.load-1) })
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.calls, pending.id)
	}()
	for remaining := pending.timeout; remaining > 0; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case response := <-pending.result:
			return c.acceptResponse(pending, response)
		case <-time.After(remaining):
			remaining = 0
			c.peers.updatePeer(pending.peer, func(status *peerStatus) {
				remaining = time.Until(status.deliveryTime.Add(pending.timeout))
			})
		}
	}
	c.recordTimeout(pending.peer)
	c.peers.suspend(pending.peer, shortSuspension)
	return nil, fmt.Errorf("no response to %v request within %v", pending.request.Kind, pending.timeout)
}

func (c *client) recordTimeout(peer p2p.ID) {
	c.peers.updatePeer(peer, func(status *peerStatus) { status.timeoutCount++ })
}

func (c *client) acceptResponse(pending *call, response *catchuppb.Response) (*reply, error) {
	if response == nil {
		return nil, errDisconnected
	}
	latency := time.Since(pending.startTime)
	c.peers.updatePeer(pending.peer, func(status *peerStatus) { status.recordResponse(response, latency) })
	if response.Refusal == overBudgetRefusal {
		c.peers.updatePeer(pending.peer, func(status *peerStatus) { status.busyUntil = time.Now().Add(busyDuration) })
		return nil, errOverBudget
	}
	if response.Refusal != "" {
		// A peer that has pruned the block stays usable for a snapshot.
		kind, height := pending.request.Kind, pending.request.Height
		if kind == catchuppb.Request_BLOCK && height < response.Base ||
			kind == catchuppb.Request_RESULTS && (height < response.Base || height > response.Height) {
			return nil, errNotHeld
		}
		c.peers.suspend(pending.peer, shortSuspension)
		return nil, fmt.Errorf("peer refused %v request: %.200q", pending.request.Kind, response.Refusal)
	}
	if isDelivery(response) {
		c.congestion.recordDelivery(response.SizeVT(), latency)
	}
	return &reply{response, pending.peer, latency}, nil
}

func (c *client) handleResponse(from p2p.ID, payload []byte) error {
	if !c.hasPendingCall(from) {
		return nil
	}
	response := &catchuppb.Response{}
	if err := protolimit.CheckElementCount(response, payload, maxResponseElements); err != nil {
		return err
	}
	if err := response.UnmarshalVTUnsafe(payload); err != nil {
		return fmt.Errorf("decode catch-up response: %w", err)
	}
	if response.Version != protocolVersion {
		return fmt.Errorf("catch-up response has version %d, expected %d", response.Version, protocolVersion)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pending, found := c.calls[response.Id]; found && pending.peer == from {
		delete(c.calls, response.Id)
		pending.result <- response
	}
	return nil
}

func (c *client) hasPendingCall(peer p2p.ID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, pending := range c.calls {
		if pending.peer == peer {
			return true
		}
	}
	return false
}

func (c *client) failCalls(peer p2p.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, pending := range c.calls {
		if pending.peer == peer {
			delete(c.calls, id)
			pending.result <- nil
		}
	}
}
