package statement

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/node/core"
)

const (
	// A node that is not in demand sees a live chain. It answers liveAnswerBurst rounds at once, and then one in each
	// liveAnswerInterval, so that a few askers cannot load that chain.
	liveAnswerBurst    = 6
	liveAnswerInterval = 2 * time.Second
	// signerCheckInterval is the period at which pending answers are compared with the signers' answers.
	signerCheckInterval = 20 * time.Millisecond
	// A key whose signer has not answered is stated without CanVote after signerTimeout, or after partialSignerTimeout
	// if the signer of another key has.
	signerTimeout        = 3 * time.Second
	partialSignerTimeout = 400 * time.Millisecond
)

// answerer signs this node's statements. It states CanVote only once the key's signer has answered after the wave
// arrived. Askers date the statement by that wave, so an earlier answer would keep their commit gates open for longer
// into a signer's outage.
type answerer struct {
	own atomic.Pointer[map[chain.Address]core.Statement]
	// unansweredRoots wait for answerTimer, and then pendingAnswers for the signers.
	unansweredRoots          []chain.Hash
	pendingAnswers           []pendingAnswer
	answerTimer, signerTimer *mesh.Timer
	liveAnswerBudget         *rate.Limiter
}

type pendingAnswer struct {
	roots []chain.Hash
	// begunAt is of Options.ReadClock.
	begunAt time.Duration
}

// SetOwnStatements replaces what this node signs. All must have one Height. It signs nothing before the first call.
// It may be called outside the event loop, since a bound must change before the precommit that exceeds it can exist.
func (p *Protocol) SetOwnStatements(statements []core.Statement) {
	own := make(map[chain.Address]core.Statement, len(statements))
	for _, statement := range statements {
		own[statement.Validator] = statement
	}
	p.own.Store(&own)
}

// queueRoot answers the first wave of a round at once. The others join the next answer.
func (p *Protocol) queueRoot(root chain.Hash, beginsRound bool) {
	if len(p.unansweredRoots) == maxRoots {
		index := p.mesh.Random.IntN(maxRoots)
		p.unansweredRoots = slices.Delete(p.unansweredRoots, index, index+1)
	}
	p.unansweredRoots = append(p.unansweredRoots, root)
	if beginsRound {
		p.answerTimer.Reset(0)
	} else {
		p.answerTimer.FireWithin(3*roundPeriod/2 + p.options.GetOverloadDelay())
	}
}

func (p *Protocol) beginAnswer() {
	if !p.isInDemand && !p.liveAnswerBudget.AllowN(p.mesh.GetClock(), 1) {
		p.answerTimer.Reset(roundPeriod / 4)
		return
	}
	if len(*p.own.Load()) > 0 && len(p.directory.Own.Validators) > 0 {
		p.pendingAnswers = append(p.pendingAnswers, pendingAnswer{p.unansweredRoots, p.options.ReadClock()})
		p.releaseAnswers()
	}
	p.unansweredRoots = nil
}

// releaseAnswers lets a signer's answer count for the overload delay, since more pings would add to it.
func (p *Protocol) releaseAnswers() {
	now, overloadDelay := p.options.ReadClock(), p.options.GetOverloadDelay()
	ages, own := p.options.GetAnswerAges(), *p.own.Load()
	p.pendingAnswers = slices.DeleteFunc(p.pendingAnswers, func(pending pendingAnswer) bool {
		statements, timeout, isWaiting := []core.Statement(nil), signerTimeout, false
		for _, validator := range p.directory.Own.Validators {
			statement, isKnown := own[validator]
			if !isKnown || statement.BoundExpiry != 0 && now > statement.BoundExpiry {
				statement.PrecommitBound = core.UnknownBound
			}
			if age, hasAnswered := ages[validator]; hasAnswered && pending.begunAt <= now-age+overloadDelay {
				if statement.CanVote {
					timeout = partialSignerTimeout
				}
			} else {
				isWaiting = isWaiting || statement.CanVote
				statement.CanVote = false
			}
			statements = append(statements, statement)
		}
		if isWaiting && now-pending.begunAt < timeout+overloadDelay {
			return false
		}
		p.publishStatements(pending.roots, statements)
		return true
	})
	if len(p.pendingAnswers) > 0 {
		p.options.RequestAnswers()
		p.signerTimer.Reset(signerCheckInterval + overloadDelay/16)
	}
}

func (p *Protocol) publishStatements(roots []chain.Hash, statements []core.Statement) {
	slices.SortFunc(roots, compareHashes) // Equal lists are forwarded once.
	body := encodeBody(roots, p.isInDemand, statements)
	signature := p.mesh.Sign(p.getStatementSignBytes(p.directory.Own, body))
	own := &signedStatement{signer: p.directory.Own, encoded: append(signature[:], body...), roots: roots}
	if p.storeStatement(own) == nil {
		return
	}
	for _, to := range slices.Concat(p.feeds.GetSubscribers(), p.feeds.DrawOthers(feed.MinRecipientCount)) {
		p.sendStatements(to, kindOwnStatement, []*signedStatement{own})
	}
}
