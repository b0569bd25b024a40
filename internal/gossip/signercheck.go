package gossip

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// signerCheckInterval is the period at which pending statements are compared with the signer's answers.
	signerCheckInterval = 20 * time.Millisecond
	// After signerAnswerTimeout without an answer, a pending statement is signed without CanVote.
	signerAnswerTimeout = 3 * time.Second
)

// SignerProbe shows whether the node's signer runs. Its methods must not wait for the network.
type SignerProbe interface {
	// GetAnswerAge returns the time within which a majority of the signer has answered.
	GetAnswerAge() time.Duration
	// RequestAnswers asks for new answers, and limits its own rate.
	RequestAnswers()
}

// signerCheck holds back each statement with CanVote until the signer has answered after its challenge. The asker dates
// the statement by that challenge, so an earlier answer would keep commit gates open for longer into a signer's outage.
type signerCheck struct {
	probe  SignerProbe
	wakeUp chan struct{}

	mutex sync.Mutex
	// pending is bounded by signerAnswerTimeout and each peer's rate of challenges.
	pending []pendingStatement
}

type pendingStatement struct {
	root         chain.Hash
	challengedAt time.Duration
	deliver      func([]signedStatement)
}

// deferStatement reports whether the own statement for root must wait for the signer. If so, deliver receives it later,
// without the poller's mutex.
func (p *poller) deferStatement(root chain.Hash, deliver func([]signedStatement)) bool {
	check := &p.signerCheck
	if check.probe == nil || !p.canVote() {
		return false
	}
	check.mutex.Lock()
	defer check.mutex.Unlock()
	check.pending = append(check.pending, pendingStatement{root, p.readBootClock(), deliver})
	select {
	case check.wakeUp <- struct{}{}:
	default:
	}
	return true
}

func (c *signerCheck) takePending() (taken []pendingStatement) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken, c.pending = c.pending, nil
	return taken
}

func (p *poller) runSignerCheck(ctx context.Context) {
	var waiting []pendingStatement
	for {
		if len(waiting) == 0 {
			select {
			case <-ctx.Done():
				return
			case <-p.signerCheck.wakeUp:
			}
		} else if !platform.Sleep(ctx, signerCheckInterval+p.host.GetOverloadDelay()/16) {
			return
		}
		waiting = p.releaseStatements(append(waiting, p.signerCheck.takePending()...))
	}
}

// releaseStatements returns the statements that must still wait. In an overload an answer counts for the overload
// delay, since more pings would add to it.
func (p *poller) releaseStatements(waiting []pendingStatement) []pendingStatement {
	now, overloadDelay := p.readBootClock(), p.host.GetOverloadDelay()
	confirmedUntil := now - p.signerCheck.probe.GetAnswerAge() + overloadDelay
	waiting = slices.DeleteFunc(waiting, func(pending pendingStatement) bool {
		isConfirmed, age := pending.challengedAt <= confirmedUntil, now-pending.challengedAt
		if !isConfirmed && p.canVote() && age < signerAnswerTimeout+overloadDelay {
			return false
		}
		if age < pollLifetime {
			pending.deliver(p.signCheckedStatement(pending.root, isConfirmed))
		}
		return true
	})
	if len(waiting) > 0 {
		p.signerCheck.probe.RequestAnswers()
	}
	return waiting
}
