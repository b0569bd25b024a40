package catchup

import (
	"context"
	"math"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
)

const (
	// Above freeLoad, a node sends blocks at bytesPerLoad times what its load lacks to fullLoad, and at least at
	// minServedRate, in bytes per second. Its votes and lanes keep the processor, and idle peers get the requests.
	freeLoad      = 0.5
	fullLoad      = 0.85
	bytesPerLoad  = 16e6
	minServedRate = 256e3
	// At any load, the rate starts at initialServedRate after idlePeriod without a request, and doubles in each
	// rateDoublingTime. The nodes of a returning site then spread over all peers, instead of filling the nearest links.
	initialServedRate = 2e6
	idlePeriod        = 10 * time.Second
	rateDoublingTime  = 5 * time.Second
	// maxServedBurst is the time that the blocks already sent may still take at that rate.
	maxServedBurst = 250 * time.Millisecond
	// overBudgetRefusal asks the client to try another peer, or this one again after retryInterval.
	overBudgetRefusal = "busy: the node's load leaves no time for another block"
)

// budget paces the blocks that a node serves on a live chain.
type budget struct {
	// owedBytes were sent ahead of the rate, as of updatedAt.
	owedBytes float64
	// The requests since startedAt have had no gap of idlePeriod.
	startedAt, updatedAt time.Time
}

// hasRoom reports whether another block may be sent at load, from 0 to 1.
func (b *budget) hasRoom(now time.Time, load float64) bool {
	const maxDoublingCount = 20
	if now.Sub(b.updatedAt) >= idlePeriod {
		b.startedAt = now
	}
	rate := initialServedRate * math.Exp2(min(float64(now.Sub(b.startedAt))/float64(rateDoublingTime), maxDoublingCount))
	if load > freeLoad {
		rate = min(rate, max(bytesPerLoad*(fullLoad-load), minServedRate))
	}
	b.owedBytes, b.updatedAt = max(b.owedBytes-rate*now.Sub(b.updatedAt).Seconds(), 0), now
	return b.owedBytes <= rate*maxServedBurst.Seconds()
}

// answerWithinBudget applies no budget in a halt, since the chain may be waiting for the client.
func (s *server) answerWithinBudget(ctx context.Context, request *catchuppb.Request) *catchuppb.Response {
	state := s.config.Executor.State()
	blockAge := s.config.Now().Sub(state.LastBlockID.Timestamp())
	if request.Kind != catchuppb.Request_BLOCK || blockAge >= haltedIntervalCount*state.Params.BlockInterval() {
		return s.answerRequest(ctx, request)
	}
	if !s.budget.hasRoom(time.Now(), s.config.GetLoad()) {
		return &catchuppb.Response{Refusal: overBudgetRefusal}
	}
	response := s.answerRequest(ctx, request)
	s.budget.owedBytes += float64(len(response.Block))
	return response
}
