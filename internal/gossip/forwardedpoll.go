package gossip

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
)

const (
	// The answers of a redundant flood also go to its later askers, so they cross every link. At least one flood in
	// redundancyDivisor is redundant, or one in strangerRedundancyDivisor if its first asker has no stake.
	redundancyDivisor         = 16
	strangerRedundancyDivisor = 4
	maxRememberedFloods       = 4096
)

// computeRedundancyDivisor grows with the square of peerCount, as does the cost of a redundant flood.
func computeRedundancyDivisor(peerCount int, isFromValidator bool) int {
	divisor := min(max(1, peerCount*peerCount/maxFloodedPeers), redundancyDivisor)
	if !isFromValidator {
		return min(divisor, strangerRedundancyDivisor)
	}
	return divisor
}

// isRedundantFlood decides by nonce, so that the nodes of a path agree.
func isRedundantFlood(nonce chain.Hash, peerCount int, isFromValidator bool) bool {
	return int(nonce[0])*computeRedundancyDivisor(peerCount, isFromValidator) <= math.MaxUint8
}

// floodLimiter admits no more redundant floods than random nonces would give, whichever nonces a peer chooses.
type floodLimiter struct{ all, redundant *rate.Limiter }

func newFloodLimiter() *floodLimiter {
	return &floodLimiter{
		rate.NewLimiter(floodsPerSecond, 2*floodsPerSecond), rate.NewLimiter(floodsPerSecond, 2*floodsPerSecond),
	}
}

func (l *floodLimiter) allowFlood(now time.Time, nonce chain.Hash, peerCount int, isFromValidator bool) bool {
	var cost int
	// The next hop gets the flood from this node, which may be a validator.
	if isRedundantFlood(nonce, peerCount, true) {
		cost = computeRedundancyDivisor(peerCount, true)
	} else if isRedundantFlood(nonce, peerCount, isFromValidator) {
		cost = computeRedundancyDivisor(peerCount, isFromValidator)
	}
	return l.all.TokensAt(now) >= 1 && l.redundant.AllowN(now, cost) && l.all.AllowN(now, 1)
}

// admitsLaterFlooder samples the peers that are no relays in a large network, or every node would get every statement.
func (p *poller) admitsLaterFlooder(forwarded *poll, peer *peerState) bool {
	return forwarded.isRedundant && (p.host.IsRelay(peer.ID) || p.router.hasFewPeers() || rand.N(redundancyDivisor) == 0)
}

// isPreferredAsker is false for the peers of which anyone can create any number.
func (p *poller) isPreferredAsker(peer *peerState) bool {
	return isMember(p.state.Load(), peer.Validator) || p.host.IsRelay(peer.ID)
}

// forwardChallenge passes on a challenge under the asker's nonce. The first asker of a nonce may have copied it in
// order to drop the answers, so it decides neither the scope nor who else gets them.
func (p *poller) forwardChallenge(now time.Duration, peer *peerState, asked *request, isFlood bool) {
	forwarded := p.polls[asked.nonce]
	switch {
	case forwarded == nil:
		// A copy that outlasts its poll on a slow link must not start the flood again.
		if p.floodedNonces.Contains(asked.nonce) || len(p.polls) >= maxPolls && !p.evictPoll(p.isPreferredAsker(peer)) {
			return
		}
		forwarded = p.addPoll(now, asked.nonce, []*request{asked})
		forwarded.isForwarded = true
	case !forwarded.isForwarded,
		slices.ContainsFunc(forwarded.requests, func(other *request) bool { return other.peer == peer.ID }):
		return
	case !isFlood || !forwarded.isFlooded || p.admitsLaterFlooder(forwarded, peer):
		forwarded.requests = append(forwarded.requests, asked)
		p.sendStatements(asked, nil, forwarded.statements)
	}
	forwarded.hasPreferredAsker = forwarded.hasPreferredAsker || p.isPreferredAsker(peer)
	peerCount, isFromValidator := len(p.host.Peers()), isMember(p.state.Load(), peer.Validator)
	switch {
	case forwarded.isFlooded:
	case isFlood && p.getFloodLimiter(peer).allowFlood(time.Now(), asked.nonce, peerCount, isFromValidator):
		forwarded.isFlooded = true
		forwarded.isRedundant = isRedundantFlood(asked.nonce, peerCount, isFromValidator)
		p.floodedNonces.Add(asked.nonce, struct{}{})
		p.sendChallenges(forwarded, gossippb.Scope_SCOPE_FLOOD)
		fallthrough // A later asker may need the guarded peers that are no subscribers.
	default:
		p.sendChallenges(forwarded, gossippb.Scope_SCOPE_DIRECT)
	}
}

// evictPoll removes the oldest forwarded poll without a preferred asker, or else, if isForPreferredAsker, the oldest
// with one. It reports whether there was such a poll.
func (p *poller) evictPoll(isForPreferredAsker bool) bool {
	for _, hasPreferredAsker := range []bool{false, isForPreferredAsker} {
		var oldest *poll
		for _, candidate := range p.polls {
			if candidate.isForwarded && candidate.hasPreferredAsker == hasPreferredAsker &&
				(oldest == nil || candidate.startedAt < oldest.startedAt) {
				oldest = candidate
			}
		}
		if oldest != nil {
			delete(p.polls, oldest.nonce)
			return true
		}
	}
	return false
}

func (p *poller) getFloodLimiter(peer *peerState) *floodLimiter {
	validator := peer.Validator
	if !isMember(p.state.Load(), validator) {
		if p.host.IsRelay(peer.ID) {
			return peer.floodLimiter
		}
		validator = chain.Address{}
	}
	if p.floodLimiters[validator] == nil {
		p.floodLimiters[validator] = newFloodLimiter()
	}
	return p.floodLimiters[validator]
}
