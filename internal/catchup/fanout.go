package catchup

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// A request that is late by earlyHedgeMargin goes to a second peer. That happens to maxEarlyHedges at a time, so
	// that it adds little to a link that is merely slow.
	earlyHedgeMargin = 200 * time.Millisecond
	maxEarlyHedges   = 2
	// A request waits up to maxBudgetWait for peers that are over their budgets.
	maxBudgetWait = 4 * time.Second
	// probeTimeout is how long the first requests for blocks wait for the heights of near peers.
	probeTimeout   = 40 * time.Millisecond
	maxPolledPeers = 8
	// pollGracePeriod is how long a poll waits for the other peers after a useful reply. Each further one halves it.
	pollGracePeriod = time.Second
)

type outcome struct {
	peer  p2p.ID
	reply *reply
	err   error
}

// startRequest sends request, and later its outcome, unless ctx ends first.
func (c *client) startRequest(ctx context.Context, peer p2p.ID, request *catchuppb.Request, outcomes chan<- outcome) {
	pending := c.startCall(peer, request)
	go func() {
		answer, err := c.waitForReply(ctx, pending)
		select {
		case outcomes <- outcome{peer, answer, err}:
		case <-ctx.Done():
		}
	}()
}

// fetchFromAny returns the first reply of a peer that passes filter, and asks only a busy peer twice. When
// one is slow it asks the next, at doubling intervals, but still accepts a late reply. It returns errNoPeer only if
// all such peers are known to lack the data.
func (c *client) fetchFromAny(ctx context.Context, filter peerFilter, request *catchuppb.Request) (*reply, error) {
	return c.fetchWithRequests(ctx, filter, func(p2p.ID) *catchuppb.Request { return request })
}

// fetchWithRequests is fetchFromAny for a request that depends on the peer.
func (c *client) fetchWithRequests(
	ctx context.Context, filter peerFilter, getRequest func(p2p.ID) *catchuppb.Request,
) (*reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asked []p2p.ID
	var errs []error
	outcomes, hedgeDelay := make(chan outcome), c.congestion.getHedgeDelay(minHedgeDelay)
	for budgetDeadline := time.Now().Add(maxBudgetWait); ; {
		delay, candidates := retryInterval, c.peers.listPeers(func(status *peerStatus) bool {
			return filter.without(asked...)(status) && !time.Now().Before(status.busyUntil)
		})
		var isLate <-chan struct{}
		var retry <-chan time.Time
		switch {
		case len(candidates) > 0:
			if len(candidates) > 1 {
				isLate = c.scheduleEarlyHedge(ctx, candidates[0])
			}
			c.startRequest(ctx, candidates[0], getRequest(candidates[0]), outcomes)
			asked = append(asked, candidates[0])
			delay = hedgeDelay
		case len(errs) == len(asked) && c.peers.countPeers(filter.without(asked...)) > 0 &&
			time.Now().Before(budgetDeadline):
			retry = time.After(busyDuration / 4)
		case len(errs) == len(asked):
			errs = slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, errNotHeld) })
			if c.peers.hasPeer(filter.without(asked...)) {
				errs = append(errs, errors.New("a peer that may have the data is suspended"))
			}
			return nil, cmp.Or(errors.Join(errs...), errNoPeer)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case result := <-outcomes:
			if result.err == nil {
				return result.reply, nil
			}
			if errors.Is(result.err, errOverBudget) && time.Now().Before(budgetDeadline) {
				asked = slices.DeleteFunc(asked, func(peer p2p.ID) bool { return peer == result.peer })
			} else {
				errs = append(errs, result.err)
			}
		case <-retry:
		case <-isLate:
			c.peers.updatePeer(candidates[0], func(status *peerStatus) {
				status.latency = min(2*(c.peers.estimateLatency(time.Now(), status)+earlyHedgeMargin), maxHedgeDelay)
				status.latencyTime = time.Now()
			})
		case <-c.scheduleHedge(ctx, delay):
			if len(candidates) > 0 {
				c.recordTimeout(candidates[0])
				hedgeDelay = min(2*hedgeDelay, maxHedgeDelay)
			}
		}
	}
}

// waitForIdleLink returns true after minDelay, once responses do not fill the link. On a full link, a second copy of
// a response would delay all others, and make them late too.
func (c *client) waitForIdleLink(ctx context.Context, minDelay time.Duration) bool {
	interval := min(max(minDelay*3/4, minSampleInterval), maxSampleInterval)
	platform.Sleep(ctx, minDelay-interval)
	for {
		startCount := c.countReceivedBytes()
		if !platform.Sleep(ctx, interval) {
			return false
		}
		if !c.congestion.sampleRate(c.countReceivedBytes()-startCount, interval) {
			return true
		}
		interval = min(interval*3/2, maxSampleInterval) // A lossy link delivers in bursts.
	}
}

// scheduleHedge returns a channel that is closed when waitForIdleLink succeeds.
func (c *client) scheduleHedge(ctx context.Context, minDelay time.Duration) <-chan struct{} {
	isLate := make(chan struct{})
	go func() {
		if c.waitForIdleLink(ctx, minDelay) {
			close(isLate)
		}
	}()
	return isLate
}

// scheduleEarlyHedge returns a channel that is closed once a request to peer is late, and may be sent again. That
// holds one of maxEarlyHedges until ctx ends.
func (c *client) scheduleEarlyHedge(ctx context.Context, peer p2p.ID) <-chan struct{} {
	delay, isLate := earlyHedgeMargin+c.host.GetOverloadDelay(), make(chan struct{})
	c.peers.updatePeer(peer, func(status *peerStatus) { delay += c.peers.estimateLatency(time.Now(), status) })
	go func() {
		if !c.waitForIdleLink(ctx, c.congestion.getHedgeDelay(delay)) {
			return
		}
		select {
		case <-ctx.Done():
		case c.earlyHedges <- struct{}{}:
			close(isLate)
			<-ctx.Done()
			<-c.earlyHedges
		}
	}()
	return isLate
}

// probeNearestPeers asks them for their heights. Gossip reports only those of a few peers, which may be far away.
func (c *client) probeNearestPeers(ctx context.Context, height int64) {
	now := time.Now()
	if now.Before(c.nextProbeTime) || c.peers.getMaxHeight() <= height {
		return
	}
	var probes sync.WaitGroup
	for _, peer := range c.peers.takeProbeTargets(height) {
		probes.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, probeSuspension)
			defer cancel()
			_, _ = c.sendRequest(ctx, peer, &catchuppb.Request{Kind: catchuppb.Request_STATUS}) // It updates the table.
		})
	}
	if now.Sub(c.nextProbeTime) > probeSuspension {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		go func() {
			defer cancel()
			probes.Wait()
		}()
		<-ctx.Done()
	}
	c.nextProbeTime = now.Add(probeInterval + c.host.GetOverloadDelay())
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
			deadline.Reset(c.congestion.getHedgeDelay(minHedgeDelay))
			if len(replies) > 0 {
				deadline.Reset(pollGracePeriod >> (len(replies) - 1))
			}
		}
	}
	return replies
}

// refreshPeers learns which blocks some peers hold. Gossip reports only the heights of those that are ahead.
func (c *client) refreshPeers(ctx context.Context) {
	c.pollPeers(ctx, isAnyPeer, &catchuppb.Request{Kind: catchuppb.Request_STATUS}, isAnyReply)
}

func isAnyReply(*reply) bool { return true }
