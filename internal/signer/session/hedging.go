package session

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

const (
	// MaxLocalRoundTrip is the largest round trip to a key holder that a node may ask alone.
	MaxLocalRoundTrip = 2 * time.Millisecond
	// The hedge delay is what a frozen holder adds to one request. It is twice the recent latency within
	// these bounds, so that a holder that is only busy does not get its cluster's load doubled.
	MinHedgeDelay = 20 * time.Millisecond
	MaxHedgeDelay = 40 * time.Millisecond
)

// HedgePolicy chooses a key holder that gets a request before the others, and forwards it to its peers.
// That halves the messages and signatures, and costs at most one round trip to that holder. No safety
// rule depends on which holders are asked. See journal/decisions/signer-speed.md.
type HedgePolicy[Holder comparable] struct {
	// Preferred is the zero Holder if all should be asked at once.
	Preferred Holder
	// recentLatency is a maximum that decays with each signature.
	recentLatency time.Duration
}

// RecordSignature reports the first signature for a request. roundTrip is the shortest that has been
// measured to holder, or zero.
func (p *HedgePolicy[Holder]) RecordSignature(holder Holder, roundTrip, latency time.Duration) {
	if holder != p.Preferred {
		*p = HedgePolicy[Holder]{}
	}
	if roundTrip > 0 && roundTrip <= MaxLocalRoundTrip {
		p.Preferred = holder
		p.recentLatency = max(min(latency, MaxHedgeDelay), p.recentLatency*7/8)
	}
}

// GetDelay returns how long the preferred holder has before the others get the request too.
func (p *HedgePolicy[Holder]) GetDelay() time.Duration {
	return min(max(2*p.recentLatency, MinHedgeDelay), MaxHedgeDelay)
}

func (c *signClient) sendNewRequest(request *pendingRequest) {
	preferred := c.hedge.Preferred
	// A holder relies on its few uploaders for the certificates that all other requests wait for.
	isUploader := slices.ContainsFunc(c.Endpoints, func(endpoint *base.Endpoint) bool {
		return endpoint.Upload == protocol.UploadAhead && endpoint.Status.HoldsKey
	})
	if isUploader || !slices.Contains(c.Endpoints, preferred) || !canSign(preferred.Status, request) {
		c.askOtherHolders(request)
		return
	}
	request.onlyAsked = preferred
	request.hedgeTime = c.Now + c.hedge.GetDelay()
	c.sendRequest(preferred, request, false)
}

// hedgeRequest asks the other holders once the preferred one is late or disconnected.
func (c *signClient) hedgeRequest(request *pendingRequest) {
	asked := request.onlyAsked
	if asked != nil && (!slices.Contains(c.Endpoints, asked) || c.AwaitDeadline(request.hedgeTime)) {
		c.askOtherHolders(request)
	}
}

func (c *signClient) askOtherHolders(request *pendingRequest) {
	for _, endpoint := range c.Endpoints {
		status := endpoint.Status
		if endpoint != request.onlyAsked && status != nil && status.HoldsKey && !c.isForeign(status, request) {
			c.sendRequest(endpoint, request, false)
		}
	}
	request.onlyAsked = nil
}

// isForeign reports whether a replica would refuse request because the key is another cluster's at that height.
// During a migration, refusing every vote of every key would cost it nearly as much as signing them.
func (c *signClient) isForeign(status *protocol.KeyStatus, request *pendingRequest) bool {
	claim := c.GetClaims().GetInForce(request.Height)
	return !canSign(status, request) && claim.IsBound() && claim.ClusterID != status.Replica.ClusterID
}
