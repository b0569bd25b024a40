package catchup

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	maxPolledPeers = 8
	// pollGracePeriod is how long a poll waits for the other peers after a useful reply.
	pollGracePeriod = time.Second
)

type outcome struct {
	reply *reply
	err   error
}

// startRequest sends request, and later its outcome, unless ctx ends first.
func (c *client) startRequest(ctx context.Context, peer p2p.ID, request *catchuppb.Request, outcomes chan<- outcome) {
	pending := c.startCall(peer, request)
	go func() {
		answer, err := c.waitForReply(ctx, pending)
		select {
		case outcomes <- outcome{answer, err}:
		case <-ctx.Done():
		}
	}()
}

// fetchFromAny returns the first reply of a peer that passes filter, and asks each peer at most once. When
// one is slow it asks the next, at doubling intervals, but still accepts a late reply.
func (c *client) fetchFromAny(ctx context.Context, filter peerFilter, request *catchuppb.Request) (*reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asked []p2p.ID
	var errs []error
	outcomes, hedgeDelay := make(chan outcome), c.congestion.getHedgeDelay()
	for {
		delay, candidates := retryInterval, c.peers.listPeers(filter.without(asked...))
		switch {
		case len(candidates) > 0:
			c.startRequest(ctx, candidates[0], request, outcomes)
			asked = append(asked, candidates[0])
			delay = hedgeDelay
		case len(errs) == len(asked):
			return nil, errors.Join(append(errs, errNoPeer)...)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case result := <-outcomes:
			if result.err == nil {
				return result.reply, nil
			}
			errs = append(errs, result.err)
		case <-time.After(delay):
			if len(candidates) > 0 {
				c.recordTimeout(candidates[0])
				hedgeDelay = min(2*hedgeDelay, maxHedgeDelay)
			}
		}
	}
}

// pollPeers asks several peers at once and returns their useful replies. A silent peer delays it only briefly.
func (c *client) pollPeers(
	ctx context.Context, filter peerFilter, request *catchuppb.Request, isUseful func(*reply) bool,
) (replies []*reply) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers, outcomes := c.peers.listPeers(filter), make(chan outcome)
	// A choice by rank could miss the only peer with the data every time.
	rand.Shuffle(len(peers), func(first, second int) { peers[first], peers[second] = peers[second], peers[first] })
	peers = peers[:min(len(peers), maxPolledPeers)]
	for _, peer := range peers {
		c.startRequest(ctx, peer, request, outcomes)
	}
	deadline := time.NewTimer(initialRequestTimeout)
	defer deadline.Stop()
	for range peers {
		select {
		case <-ctx.Done():
		case <-deadline.C:
			return replies
		case result := <-outcomes:
			if result.err == nil && isUseful(result.reply) {
				replies = append(replies, result.reply)
			}
			deadline.Reset(c.congestion.getHedgeDelay())
			if len(replies) > 0 {
				deadline.Reset(pollGracePeriod)
			}
		}
	}
	return replies
}

// refreshPeers learns which blocks some peers hold. Gossip reports only the heights of those that are ahead.
func (c *client) refreshPeers(ctx context.Context) {
	c.pollPeers(ctx, isAnyPeer, &catchuppb.Request{Kind: catchuppb.Request_STATUS}, func(*reply) bool { return true })
}
