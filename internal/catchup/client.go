package catchup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// requestsPerPeer is the pipeline depth per peer. A server buffers that many responses for each client.
	requestsPerPeer = 3
	// The timeout doubles with each request that a peer leaves unanswered, so that a slow link still makes progress.
	initialRequestTimeout = 4 * time.Second
	maxTimeoutDoublings   = 4
)

var errDisconnected = errors.New("peer is not connected")

// client matches responses with requests.
type client struct {
	host  *p2p.Host
	peers *peerTable

	mutex  sync.Mutex
	lastID uint64
	calls  map[uint64]call
}

type call struct {
	peer p2p.ID
	// result receives the response, or nil if the peer disconnects.
	result chan *catchuppb.Response
}

func newClient(host *p2p.Host, peers *peerTable) *client {
	return &client{host: host, peers: peers, calls: map[uint64]call{}}
}

// sendRequest returns the peer's answer. A refusal and a timeout are errors, and suspend the peer briefly.
func (client *client) sendRequest(ctx context.Context, peer p2p.ID, request *catchuppb.Request) (*catchuppb.Response, error) {
	pending := call{peer: peer, result: make(chan *catchuppb.Response, 1)}
	client.mutex.Lock()
	client.lastID++
	request.Version, request.Id = protocolVersion, client.lastID
	client.calls[request.Id] = pending
	client.mutex.Unlock()
	timeout, startTime := initialRequestTimeout, time.Now()
	client.peers.updatePeer(peer, func(status *peerStatus) {
		status.load++
		timeout <<= min(maxTimeoutDoublings, status.timeoutCount)
	})
	defer func() {
		client.peers.updatePeer(peer, func(status *peerStatus) { status.load = max(0, status.load-1) })
		client.mutex.Lock()
		defer client.mutex.Unlock()
		delete(client.calls, request.Id)
	}()

	if !client.host.Send(peer, requestChannel, chain.MustMarshal(request)) {
		client.peers.removePeer(peer)
		return nil, errDisconnected
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(timeout):
		client.peers.updatePeer(peer, func(status *peerStatus) { status.timeoutCount++ })
		client.peers.suspend(peer, timeout)
		return nil, fmt.Errorf("no response to %v request within %v", request.Kind, timeout)
	case response := <-pending.result:
		if response == nil {
			return nil, errDisconnected
		}
		client.peers.updatePeer(peer, func(status *peerStatus) { status.recordResponse(response, time.Since(startTime)) })
		if response.Refusal == "" {
			return response, nil
		}
		// A peer that has pruned the height stays usable for a snapshot.
		if request.Height >= response.Base {
			client.peers.suspend(peer, shortSuspension)
		}
		return nil, fmt.Errorf("peer refused %v request: %.200q", request.Kind, response.Refusal)
	}
}

func (client *client) handleResponse(from p2p.ID, payload []byte) error {
	response := &catchuppb.Response{}
	if err := response.UnmarshalVTUnsafe(payload); err != nil {
		return fmt.Errorf("decode catch-up response: %w", err)
	}
	if response.Version != protocolVersion {
		return fmt.Errorf("catch-up response has version %d, expected %d", response.Version, protocolVersion)
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if pending, found := client.calls[response.Id]; found && pending.peer == from {
		delete(client.calls, response.Id)
		pending.result <- response
	}
	return nil
}

func (client *client) handleDisconnection(peer p2p.ID) {
	client.peers.removePeer(peer)
	client.mutex.Lock()
	defer client.mutex.Unlock()
	for id, pending := range client.calls {
		if pending.peer == peer {
			delete(client.calls, id)
			pending.result <- nil
		}
	}
}
