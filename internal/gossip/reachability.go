package gossip

import (
	"bytes"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// A recorded commit is two block intervals old when the next one replaces it. If that one is late, statements
	// arrive within reachabilityMargin.
	reachabilityMargin = 1500 * time.Millisecond
	// startupDuration is the time that a new process needs for its first statements.
	startupDuration = 2500 * time.Millisecond
)

// reachability holds times of platform.ReadBootClock, so that they expire while the machine is suspended.
type reachability struct {
	reachable chain.Bitmap
	// hasQuorum is false while this node may be the one that is cut off.
	hasQuorum, isStarting bool
}

// ObserveCommits takes the arguments of the following SetState, and the LastCommit field of its block or nil. On a
// live chain they show who is reachable, at no cost. The caller omits it for a block that may be old.
func (g *Gossip) ObserveCommits(state *chain.State, lastCommit, recorded *chain.VoteGroup) {
	g.runLocked(func() {
		if recorded != nil && g.previous != nil && g.previous.Height == recorded.Height {
			g.observeCommit(g.previous.Validators, recorded)
		}
		if lastCommit != nil {
			g.observeCommit(state.LastValidators, lastCommit)
		}
	})
}

// observeCommit dates every commit alike, or the quorum that decided would outlast the other signers.
func (g *Gossip) observeCommit(validators *chain.ValidatorSet, commit *chain.VoteGroup) {
	g.detector.observeSigners(validators, commit.Signers, g.readBootClock()-g.params.BlockInterval())
}

// receiveStatements takes no reachability from a partial poll, since those who were not asked would look absent.
func (g *Gossip) receiveStatements(statements []Statement, isPartial bool) {
	g.runLocked(func() {
		for _, statement := range statements {
			if statement.CanVote && !isPartial {
				g.detector.observeValidator(statement.Validator, statement.SignedAfter)
			}
		}
		g.updateReachability(false)
	})
	if g.OnStatements != nil {
		g.events.pushOptional(len(statements)*eventOverheadBytes, func() { g.OnStatements(statements) })
	}
}

func (g *Gossip) updateReachability(isNewHeight bool) {
	now, validators := g.readBootClock(), g.current.Validators
	if g.statements.canVote() {
		g.detector.observeValidator(g.host.GetValidator(), now)
	}
	timeout := 2*g.params.BlockInterval() + reachabilityMargin + g.getRepairDelay() - minRepairDelay
	timeout += 2 * (computeChallengeInterval(validators, false) - challengeInterval + 2*g.host.GetOverloadDelay())
	g.detector.expireValidators(now - timeout)
	reachable, isStarting := g.detector.listReachable(validators), g.now() < startupDuration
	if !isNewHeight && isStarting == g.isStarting && bytes.Equal(reachable, g.reachable) {
		return
	}
	g.reachable = reachable
	g.hasQuorum = validators.HasQuorum(validators.SumPower(reachable))
	g.isStarting = isStarting
	if isStarting {
		reachable = nil
	}
	height := g.current.Height
	g.events.push(func() { g.Handler.OnReachability(height, reachable) })
}

// mayBeReachable is false only for a validator that is missing from a reachable quorum.
func (g *Gossip) mayBeReachable(validator chain.Address) bool {
	index, isMember := g.current.Validators.IndexOf(validator)
	return !isMember || !g.hasQuorum || g.reachable.Has(index)
}

// GetReachable returns the current validators that have signed a recent commit or statement. The bitmap must not be
// modified.
func (g *Gossip) GetReachable() chain.Bitmap {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.reachable
}
