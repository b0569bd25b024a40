package meshnet

import (
	"bytes"
	cryptorand "crypto/rand"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/statement"
)

const (
	// startupDuration is the time that a new process needs for its first statements.
	startupDuration = 2500 * time.Millisecond
	// Reachability is reviewed every reachabilityInterval, and within reachabilityDelay of a statement.
	reachabilityInterval = 500 * time.Millisecond
	reachabilityDelay    = 100 * time.Millisecond
	// delayPerSlowdown is the overload delay for each unit of mesh.Self.Slowdown.
	delayPerSlowdown = 500 * time.Millisecond
)

// StatementHandler receives statements.
type StatementHandler interface {
	// OnStatements delivers verified statements of current and next validators.
	OnStatements(statements []core.Statement)
	// OnReachability reports the reachable validators after each SetState and on each change. Just after a start it
	// reports nil, which means unknown.
	OnReachability(height int64, reachable chain.Bitmap)
}

// StatementOptions has the functions of statement.Options that the node provides.
type StatementOptions struct {
	GetAnswerAges      func() map[chain.Address]time.Duration
	RequestAnswers     func()
	ClaimsAllReachable func() bool
}

type statements struct {
	network  *Network
	protocol *statement.Protocol
	// reachable and previousPollTime copy the loop's values for other goroutines.
	reachable        atomic.Pointer[chain.Bitmap]
	previousPollTime atomic.Int64

	reachabilityTimer *mesh.Timer
	// onProvenHeight is set by OpenPool.
	onProvenHeight func(height int64)
	// heightStartedAt is of platform.ReadBootClock, and zero at the height at which the node has started.
	heightStartedAt time.Duration
	hasReported     bool
}

func newStatements(network *Network) *statements {
	s, options := &statements{network: network}, network.options.Statements
	s.reachable.Store(new(chain.Bitmap))
	s.reachabilityTimer = network.loop.Mesh.NewTimer(func() { s.updateReachability(false) })
	s.protocol = statement.New(network.loop.Mesh, network.feeds, network.directory, statement.Options{
		ReadClock: platform.ReadBootClock, DrawNonce: drawNonce, GetOverloadDelay: s.getOverloadDelay,
		GetAnswerAges: options.GetAnswerAges, RequestAnswers: options.RequestAnswers,
		ClaimsAllReachable: options.ClaimsAllReachable, OnStatements: s.deliverStatements,
	})
	return s
}

// getOverloadDelay also follows the slowdown, since a busy mesh sends too few pings to measure its queues.
func (s *statements) getOverloadDelay() time.Duration {
	slowdownDelay := time.Duration(s.network.loop.Mesh.Self.Slowdown * float64(delayPerSlowdown))
	return max(s.network.host.GetOverloadDelay(), slowdownDelay)
}

func drawNonce() (nonce chain.Hash) {
	_, _ = cryptorand.Read(nonce[:]) // It never fails.
	return nonce
}

func (s *statements) deliverStatements(dated []core.Statement) {
	s.reachabilityTimer.FireWithin(reachabilityDelay)
	s.network.callbacks.pushOptional(len(dated)*callbackOverheadBytes, func() {
		s.network.options.Handler.OnStatements(dated)
	})
}

func (s *statements) setState(state *chain.State) {
	if state.Height > s.network.options.State.Height {
		s.heightStartedAt = platform.ReadBootClock()
	}
	s.updateReachability(true)
}

func (s *statements) updateReachability(isNewHeight bool) {
	if s.network.state == nil {
		return
	}
	s.reachabilityTimer.Reset(reachabilityInterval)
	s.network.router.protocol.SetChainLive(s.protocol.IsChainLive())
	s.onProvenHeight(s.protocol.FindProvenHeight())
	s.previousPollTime.Store(int64(max(s.protocol.GetPreviousPollTime(), s.heightStartedAt)))
	reachable, isStarting := s.protocol.ListReachable(), s.network.loop.Mesh.Now() < startupDuration
	isChanged := !bytes.Equal(reachable, *s.reachable.Swap(&reachable)) || !s.hasReported
	reported, height := reachable, s.network.state.Height+1
	if s.hasReported = !isStarting; isStarting {
		reported, isChanged = nil, false
	}
	if isNewHeight || isChanged {
		s.network.callbacks.push(func() { s.network.options.Handler.OnReachability(height, reported) })
	}
}

// SetOwnStatements replaces what this node signs for its keys. It signs nothing before the first call.
func (s *statements) SetOwnStatements(own []core.Statement) {
	s.protocol.SetOwnStatements(own)
}

// SetStatementDemand starts or stops asking every validator for its statement, about once a second.
func (s *statements) SetStatementDemand(isActive bool) {
	s.network.loop.Post(func() {
		s.protocol.SetDemand(isActive)
		s.network.router.protocol.SetChainLive(s.protocol.IsChainLive())
	})
}

// ObserveCommits takes the arguments of the following SetState, and the LastCommit field of its block or nil. On a
// live chain they show who is reachable, at no cost. The caller omits it for a block that may be old.
func (s *statements) ObserveCommits(state *chain.State, lastCommit, recorded *chain.VoteGroup) {
	// Every commit is dated alike, or the quorum that decided would outlast the other signers.
	now, interval := platform.ReadBootClock(), state.Params.BlockInterval()
	seenAt := now - interval
	s.network.loop.Post(func() {
		previous := s.network.state
		if previous != nil && recorded != nil && previous.Height == recorded.Height {
			signers := recorded.Signers
			// A commit from before a halt must not revive the validators that have failed in it.
			if s.heightStartedAt != 0 && now-s.heightStartedAt > core.GetHaltTimeout(interval) {
				signers = s.protocol.Reachability.SelectSeen(previous.LastValidators, signers)
			}
			s.protocol.Reachability.ObserveSigners(previous.LastValidators, signers, seenAt)
		}
		if previous != nil && lastCommit != nil {
			s.protocol.Reachability.ObserveSigners(state.LastValidators, lastCommit.Signers, seenAt)
		}
	})
}

// GetReachable returns the current validators that have signed a recent commit or statement. The bitmap must not be
// modified.
func (s *statements) GetReachable() chain.Bitmap { return *s.reachable.Load() }

// GetPreviousPollTime returns the time of the last round of statements but one, or else the start of the height.
// Answers to the last one may still be in transit.
func (s *statements) GetPreviousPollTime() time.Duration {
	return time.Duration(s.previousPollTime.Load())
}
