package session

import (
	"slices"
	"time"
)

// A request first goes only to the preferred key holder, which forwards it to its peers. That halves
// the messages and signatures, and costs at most one round trip to that holder. No safety rule depends
// on which holders are asked. See journal/signer-speed.md.
const (
	// MaxLocalRoundTrip is the largest round trip to a key holder that can become the preferred one.
	MaxLocalRoundTrip = 2 * time.Millisecond
	// HedgeDelay is how long the preferred holder has before the others get the request too. It is what
	// a frozen holder adds to one request: the holder that answers instead replaces it.
	HedgeDelay = 25 * time.Millisecond
)

// IsLocalRoundTrip reports whether a measurement, which is zero if there is none, shows a replica at the node's site.
func IsLocalRoundTrip(roundTrip time.Duration) bool {
	return roundTrip > 0 && roundTrip <= MaxLocalRoundTrip
}

// HandleRoundTrip reports a measured round trip to the replica at endpointID. Load only lengthens a
// measurement, so the shortest one of a connection counts.
func (session *Session) HandleRoundTrip(endpointID int, roundTrip time.Duration) {
	if endpoint := session.findEndpoint(endpointID); endpoint != nil && IsLocalRoundTrip(roundTrip) {
		endpoint.isLocal = true
	}
}

// sendNewRequest asks the preferred holder: the one that returned the last signature, if it is local.
// Without one it asks all holders.
func (session *Session) sendNewRequest(request *pendingRequest) {
	preferred := session.signing.lastSigner
	if !slices.Contains(session.endpoints, preferred) || !preferred.isLocal || !canSign(preferred.status, request) {
		session.askOtherHolders(request)
		return
	}
	request.onlyAsked, request.hedgeTime = preferred, session.now+HedgeDelay
	session.sendRequest(preferred, request, false)
}

// hedgeRequest asks the other holders once the preferred one is late or disconnected.
func (session *Session) hedgeRequest(request *pendingRequest) {
	if request.onlyAsked != nil && (!slices.Contains(session.endpoints, request.onlyAsked) || session.hasReached(request.hedgeTime)) {
		session.askOtherHolders(request)
	}
}

func (session *Session) askOtherHolders(request *pendingRequest) {
	for _, endpoint := range session.endpoints {
		if endpoint != request.onlyAsked && endpoint.status != nil && endpoint.status.HoldsKey {
			session.sendRequest(endpoint, request, false)
		}
	}
	request.onlyAsked = nil
}
