package gossip

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/protolimit"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// A node in demand challenges every challengeInterval, or every intervalPerStatement for each statement that it
	// expects. That bounds the load which a slow chain adds to itself.
	challengeInterval    = time.Second
	intervalPerStatement = 12 * time.Millisecond
	maxChallengeInterval = 6 * time.Second
	// From an overload delay of severeOverloadDelay, polls that no commit waits for are overloadPollPeriod apart.
	severeOverloadDelay = 2 * time.Second
	overloadPollPeriod  = 16 * time.Second
	maxUrgentPolls      = 2
	// A partial poll asks the heaviest connected validators, up to partialPollPercent of the power. One that has not
	// stated within statementTimeout that it can vote is still asked, but its power does not count.
	partialPollPercent = 75
	statementTimeout   = 500 * time.Millisecond
	// Challenges wait for batchDelay, or until getBatchInterval after the last poll, and then share one poll.
	batchDelay       = 10 * time.Millisecond
	minBatchInterval = 150 * time.Millisecond
	// pollLifetime bounds the time for which a statement is accepted, over however slow a path.
	pollLifetime = 16 * time.Second
	// A node that has had no quorum for floodThreshold floods polls: all relays together one per interval. A small network
	// can afford smallNetworkFloods, and keeps that up for floodDuration.
	floodThreshold     = 3 * time.Second
	floodDuration      = 30 * time.Second
	smallNetworkFloods = 8
	floodFanout        = 3

	maxPolls            = 2048
	maxBatchedRequests  = 1024
	challengesPerSecond = 64
	floodsPerSecond     = 16
)

// poller gathers statements that are provably recent: each signs the root of a hash tree that holds the asker's
// nonce. A node challenges its upstream relays, they combine their challenges into one for a few collectors, and
// those combine theirs into one for all validators. So a validator signs a few times a second however many nodes ask.
type poller struct {
	*links
	deliver func(statements []Statement, isPartial bool)
	own     atomic.Pointer[Statement]
	timer   *time.Timer

	signerCheck signerCheck

	mutex     sync.Mutex
	directory nodeDirectory
	polls     map[chain.Hash]*poll
	// batches holds the challenges of SCOPE_COLLECT and SCOPE_DELEGATE.
	batches map[batchKey]*challengeBatch
	// floodLimiters is keyed by the validator of the peer, so all other peers but relays share one.
	floodLimiters map[chain.Address]*floodLimiter
	floodedNonces *simplelru.LRU[chain.Hash, struct{}]
	// replayable holds each validator's last statement, for Hooks.ClaimsAllReachable only.
	replayable map[chain.Address]signedStatement
	// unansweredSince holds, per validator of the last partial poll, the first such poll since it stated that it can vote.
	unansweredSince map[chain.Address]time.Duration
	// lastRequest is this node's latest own challenge in the current demand, or nil.
	lastRequest *request
	// isRenewed is set from a proposal or decision until the next challenge, which then needs only a quorum.
	isRenewed bool
	// urgentPollCount is the number of polls that follow promptly while a decided block waits for them.
	urgentPollCount int
	// The times are of platform.ReadBootClock. Zero means never.
	// quorumAt is when a quorum last answered, or the demand began.
	quorumAt, challengeAt, floodUntil, answerAt, wakeAt time.Duration
	// haltedAt is when the height that began at heightStartedAt starts to need the statement of every validator.
	heightStartedAt, haltedAt time.Duration
	// challengedAt is the time of the last own challenge, and nextDemandAt one interval after the last partial one.
	challengedAt, nextDemandAt time.Duration
	// fullPollTimes are those of the last two own challenges to all validators, the earlier first.
	fullPollTimes [2]time.Duration
}

// request is a challenge that waits for statements.
type request struct {
	// peer is zero for this node's own challenge, whose nonce was drawn at drawnAt.
	peer       p2p.ID
	drawnAt    time.Duration
	nonce      chain.Hash
	knownNodes []uint64
	isPartial  bool
	// path leads from nonce to that of the poll which serves the request.
	path []byte
	// voters marks the current validators that have answered an own challenge, and can vote.
	voters chain.Bitmap
}

type batchKey struct {
	scope     gossippb.Scope
	isPartial bool
}

type challengeBatch struct {
	requests           []*request
	startAt, startedAt time.Duration
}

func newPoller(links *links, deliver func([]Statement, bool), probe SignerProbe) *poller {
	return &poller{
		signerCheck: signerCheck{probe: probe, wakeUp: make(chan struct{}, 1)},
		links:       links, deliver: deliver, timer: newStoppedTimer(), polls: map[chain.Hash]*poll{},
		floodLimiters: map[chain.Address]*floodLimiter{}, replayable: map[chain.Address]signedStatement{},
		floodedNonces: newLRU[chain.Hash, struct{}](maxRememberedFloods),
		batches: map[batchKey]*challengeBatch{
			{gossippb.Scope_SCOPE_COLLECT, false}: {}, {gossippb.Scope_SCOPE_DELEGATE, false}: {},
			{gossippb.Scope_SCOPE_COLLECT, true}: {}, {gossippb.Scope_SCOPE_DELEGATE, true}: {},
		},
	}
}

func (p *poller) canVote() bool {
	own := p.own.Load()
	return own != nil && own.CanVote
}

func (p *poller) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.timer.C:
			p.startDuePolls()
			p.verifyAnswers()
		}
	}
}

// scheduleWakeUp requires the mutex.
func (p *poller) scheduleWakeUp(at time.Duration) {
	if at != 0 && (p.wakeAt == 0 || at < p.wakeAt) {
		p.wakeAt = at
		p.timer.Reset(at - p.readBootClock())
	}
}

// startHeight allows a slow chain twice its last height's duration, or full polls would keep it slow.
func (p *poller) startHeight(blockInterval time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.readBootClock()
	lastDuration := min(now-p.heightStartedAt, computeChallengeInterval(p.state.Load().Validators, true))
	p.heightStartedAt = now
	p.urgentPollCount = 0
	if p.isRenewed && p.challengeAt != 0 && !p.isSmallNetwork() {
		p.isRenewed = false
		p.challengeAt = max(p.challengeAt, p.challengedAt+p.getPollDelay(true))
	}
	p.haltedAt = now + max(3*blockInterval, 2*lastDuration)
}

func (p *poller) setDemand(isActive bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case !isActive:
		p.challengeAt = 0
		p.lastRequest = nil
	case p.challengeAt == 0:
		p.quorumAt = p.readBootClock()
		// On a slow chain the demand returns at every height.
		p.challengeAt = max(p.quorumAt, p.nextDemandAt)
		p.scheduleWakeUp(p.challengeAt)
	}
}

// anticipateDemand is renewDemand for a decision that may follow. On a slow chain the statements would expire first.
func (p *poller) anticipateDemand() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.host.GetOverloadDelay() < severeOverloadDelay && p.readBootClock() >= p.nextDemandAt-challengeInterval {
		p.advanceChallenge()
	}
}

// renewDemand challenges at once if there is demand, and the last challenge is not very recent.
func (p *poller) renewDemand() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.urgentPollCount = maxUrgentPolls
	p.advanceChallenge()
}

func (p *poller) advanceChallenge() {
	if p.challengeAt != 0 {
		p.isRenewed = true
		p.challengeAt = min(p.challengeAt, p.challengedAt+challengeInterval/2)
		p.scheduleWakeUp(p.challengeAt)
	}
}

func (p *poller) startDuePolls() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.readBootClock()
	p.wakeAt = 0
	lifetime := pollLifetime + 2*p.host.GetOverloadDelay()
	maps.DeleteFunc(p.polls, func(_ chain.Hash, expired *poll) bool { return now-expired.startedAt > lifetime })
	if p.challengeAt != 0 && p.challengeAt <= now {
		p.challengeValidators(now)
	}
	for key, batch := range p.batches {
		if len(batch.requests) > 0 && batch.startAt <= now {
			started := p.startPoll(now, batch.requests)
			if key.scope == gossippb.Scope_SCOPE_DELEGATE && p.drawFloodTurn(now, now-batch.startedAt) {
				// The flood has a nonce of its own, so a peer that intercepts it cannot silence the collectors.
				p.sendChallenges(p.extendPoll(now, started), gossippb.Scope_SCOPE_FLOOD)
			}
			p.sendChallenges(started, key.scope)
			*batch = challengeBatch{startedAt: now}
		}
		p.scheduleWakeUp(batch.startAt)
	}
	p.scheduleWakeUp(p.challengeAt)
	if len(p.polls) > 0 {
		p.scheduleWakeUp(now + pollLifetime)
	}
}

func (p *poller) challengeValidators(now time.Duration) {
	state := p.state.Load()
	overloadDelay := p.host.GetOverloadDelay()
	hasPeers := len(p.host.Peers()) > 0
	if !hasPeers { // Nobody can answer.
		p.fullPollTimes = [2]time.Duration{now, now}
	}
	// Nodes that are still joining disagree on the collectors, and their polls would slow down their handshakes.
	if state == nil || !hasPeers || overloadDelay > 0 && p.host.IsJoining() && !p.isRenewed {
		p.challengeAt = now + minBatchInterval + overloadDelay/4
		return
	}
	hasFailed := p.lastRequest != nil && p.quorumAt < p.lastRequest.drawnAt
	isPartial := p.isRenewed || now < p.haltedAt && (!hasFailed || now-p.quorumAt < floodThreshold/2)
	p.isRenewed = false
	p.challengeAt = now + p.getPollDelay(isPartial)
	p.challengedAt = now
	if isPartial {
		p.nextDemandAt = p.challengeAt
	}
	if p.urgentPollCount > 0 && !p.isSmallNetwork() {
		p.urgentPollCount--
		p.isRenewed = true
	}
	if p.isSmallNetwork() && now-p.quorumAt >= challengeInterval {
		p.floodUntil = now + floodDuration
	} else if now-p.quorumAt >= floodThreshold && hasFailed && overloadDelay < floodThreshold {
		p.floodUntil = p.challengeAt
	}
	p.lastRequest = &request{drawnAt: now, nonce: drawNonce(), isPartial: isPartial && !p.isSmallNetwork()}
	if !p.lastRequest.isPartial {
		p.fullPollTimes = [2]time.Duration{p.fullPollTimes[1], now}
	}
	if p.router.isRelay() {
		p.addToBatch(now, gossippb.Scope_SCOPE_DELEGATE, p.lastRequest)
		return
	}
	started := p.startPoll(now, []*request{p.lastRequest})
	relays := p.router.listUpstreamRelays()
	if !hasFailed {
		relays = relays[:min(1, len(relays))]
	}
	p.sendChallenge(started, gossippb.Scope_SCOPE_DELEGATE, relays)
}

// alignPoll returns the time until the first multiple of period that is at least minDelay ahead. Nodes that poll at the
// same instants share one poll at each relay and collector. The wall clock affects only that saving.
func alignPoll(now time.Time, minDelay, period time.Duration) time.Duration {
	return now.Add(minDelay + period).Truncate(period).Sub(now)
}

// getPollDelay returns the time from a poll to the next.
func (p *poller) getPollDelay(isPartial bool) time.Duration {
	interval, overloadDelay := computeChallengeInterval(p.state.Load().Validators, isPartial), p.host.GetOverloadDelay()
	switch {
	case p.isSmallNetwork():
		return interval + overloadDelay/4
	case p.urgentPollCount > 0:
		interval = min(interval, floodThreshold)
		return alignPoll(time.Now(), interval/2+overloadDelay/2, interval)
	case overloadDelay >= severeOverloadDelay:
		return alignPoll(time.Now(), interval+overloadDelay, overloadPollPeriod)
	}
	return alignPoll(time.Now(), interval/4+overloadDelay, interval)
}

func computeChallengeInterval(validators *chain.ValidatorSet, isPartial bool) time.Duration {
	count, power := 0, int64(0)
	for count < validators.Len() && (!isPartial || !validators.HasQuorum(power)) {
		power += validators.At(count).Power
		count++
	}
	return min(maxChallengeInterval, max(challengeInterval, time.Duration(count)*intervalPerStatement))
}

// getBatchInterval is short for partial polls, since a commit may be waiting for them.
func (p *poller) getBatchInterval(isPartial bool) time.Duration {
	extension := computeChallengeInterval(p.state.Load().Validators, isPartial) - challengeInterval
	if isPartial {
		return minBatchInterval + (extension+p.host.GetOverloadDelay())/16
	}
	return minBatchInterval + (extension+p.host.GetOverloadDelay()/2)/3
}

// isSmallNetwork is false for a node of a large network that has few peers because it has just started.
func (p *poller) isSmallNetwork() bool {
	return p.router.hasFewPeers() && p2p.ComputeRelayCount(p.state.Load().Validators.Len()) == p2p.MinRelayCount
}

// listPolledPeers returns the peers whose statements a collector asks for.
func (p *poller) listPolledPeers(isPartial bool) (peers []p2p.ID) {
	if !isPartial {
		return p.router.listPeers(func(p2p.Peer) bool { return true })
	}
	validators, power := p.state.Load().Validators, int64(0)
	now, timeout := p.readBootClock(), statementTimeout+2*p.host.GetOverloadDelay()
	unansweredSince := map[chain.Address]time.Duration{}
	for index := range validators.Len() {
		if validators.HasQuorum(power) && power >= validators.TotalPower()/100*partialPollPercent {
			break
		}
		validator := validators.At(index)
		if nodes := p.host.GetValidatorPeers(validator.Address); len(nodes) > 0 {
			peers = append(peers, nodes...)
			unansweredSince[validator.Address] = cmp.Or(p.unansweredSince[validator.Address], now)
			if now-unansweredSince[validator.Address] < timeout {
				power += validator.Power
			}
		}
	}
	p.unansweredSince = unansweredSince
	return peers
}

func (p *poller) addToBatch(now time.Duration, scope gossippb.Scope, asked *request) {
	batch := p.batches[batchKey{scope, asked.isPartial}]
	if len(batch.requests) == 0 {
		interval := p.getBatchInterval(asked.isPartial)
		batch.startAt = max(now+batchDelay+(interval-minBatchInterval)/4, batch.startedAt+interval)
		p.scheduleWakeUp(batch.startAt)
	}
	batch.requests = append(batch.requests, asked)
}

// drawFloodTurn reports whether this relay floods a poll that starts sinceLastPoll after its previous one.
func (p *poller) drawFloodTurn(now, sinceLastPoll time.Duration) bool {
	interval := computeChallengeInterval(p.state.Load().Validators, false)
	share, relayCount := min(sinceLastPoll, interval), p2p.ComputeRelayCount(p.state.Load().Validators.Len())
	if p.isSmallNetwork() {
		share *= smallNetworkFloods
		relayCount = max(1, len(p.host.Relays()))
	}
	return now < p.floodUntil && rand.N(interval*time.Duration(relayCount)) < share
}

func drawNonce() (nonce chain.Hash) {
	_, _ = cryptorand.Read(nonce[:]) // crypto/rand.Read never fails.
	return nonce
}

// startPoll combines requests under a new nonce, which no peer can predict.
func (p *poller) startPoll(now time.Duration, requests []*request) *poll {
	nonces := []chain.Hash{drawNonce()}
	for _, request := range requests {
		nonces = append(nonces, request.nonce)
	}
	root, paths := combineNonces(nonces)
	for index, request := range requests {
		request.path = paths[1+index]
	}
	return p.addPoll(now, root, requests)
}

// extendPoll returns a second poll for the requests of first.
func (p *poller) extendPoll(now time.Duration, first *poll) *poll {
	sibling := drawNonce()
	second := p.addPoll(now, followPath(first.nonce, sibling[:]), first.requests)
	second.extension = sibling[:]
	return second
}

// addPoll answers requests with this node's own statement first.
func (p *poller) addPoll(now time.Duration, nonce chain.Hash, requests []*request) *poll {
	added := &poll{
		nonce: nonce, startedAt: now, requests: requests, allowances: map[p2p.ID]*allowance{},
		accepted: map[chain.Address][]acceptedStatement{},
	}
	added.answerDelay = p.getBatchInterval(added.isPartial()) / 4
	p.polls[nonce] = added
	isDeferred := p.deferStatement(nonce, func(own []signedStatement) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.queueOwnAnswer(added, own)
	})
	if !isDeferred {
		p.queueOwnAnswer(added, p.signStatement(nonce))
	}
	return added
}

func (p *poller) queueOwnAnswer(answered *poll, own []signedStatement) {
	if own != nil {
		p.queueAnswer(answered.startedAt, answered, answer{source: p.host.ID(), statements: own})
	}
}

// signStatement returns this node's statement, or none, without an answer of the signer.
func (p *poller) signStatement(root chain.Hash) []signedStatement {
	return p.signCheckedStatement(root, p.signerCheck.probe == nil)
}

func (p *poller) signCheckedStatement(root chain.Hash, isSignerConfirmed bool) []signedStatement {
	own := p.own.Load()
	if own == nil || p.host.GetEndorsement() == nil {
		return nil
	}
	node := newEndorsedNode(p.host.ID(), p.host.GetEndorsement(), p.host.GetValidator())
	signed := signedStatement{Statement: *own, node: node}
	signed.CanVote = own.CanVote && isSignerConfirmed
	if own.BoundExpiry != 0 && p.readBootClock() > own.BoundExpiry {
		signed.PrecommitBound = -1
	}
	signed.signature = p.host.Sign(signed.getSignBytes(p.chainID, root))
	return []signedStatement{signed}
}

// sendChallenges does what scope asks of this node.
func (p *poller) sendChallenges(started *poll, scope gossippb.Scope) {
	switch {
	case scope == gossippb.Scope_SCOPE_DIRECT:
		p.sendChallenge(started, scope, p.router.listGuardedPeers())
	case scope == gossippb.Scope_SCOPE_FLOOD:
		p.sendChallenge(started, scope, p.router.listFloodRecipients(floodFanout))
	case scope == gossippb.Scope_SCOPE_COLLECT || p.router.hasFewPeers():
		p.sendChallenge(started, gossippb.Scope_SCOPE_DIRECT, p.listPolledPeers(started.isPartial()))
	default:
		collectors := p.router.listCollectors()
		p.sendChallenge(started, gossippb.Scope_SCOPE_COLLECT, collectors)
		if slices.Contains(collectors, p.host.ID()) {
			p.sendChallenges(started, gossippb.Scope_SCOPE_COLLECT)
		}
	}
}

// sendChallenge skips the recipients that the poll has challenged before.
func (p *poller) sendChallenge(started *poll, scope gossippb.Scope, recipients []p2p.ID) {
	challenge := &gossippb.Challenge{Nonce: started.nonce[:], Scope: scope, IsPartial: started.isPartial()}
	if scope == gossippb.Scope_SCOPE_COLLECT || scope == gossippb.Scope_SCOPE_DELEGATE {
		challenge.KnownNodes = p.directory.listDigests()
	}
	var added []p2p.ID
	for _, recipient := range recipients {
		if _, isChallenged := started.allowances[recipient]; !isChallenged {
			started.allowances[recipient] = newAllowance(scope, p.state.Load().Validators.Len())
			added = append(added, recipient)
		}
	}
	p.sendMessage(KindOther, statementChannel, &gossippb.StatementMessage{Challenge: challenge}, added...)
}

func (p *poller) handleMessage(peer *peerState, payload []byte) error {
	var message gossippb.StatementMessage
	// Each statement has a signature.
	if err := protolimit.CheckElementCount(&message, payload, 1+len(payload)/len(chain.Signature{})); err != nil {
		return err
	}
	if err := message.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	if message.Challenge != nil {
		return p.handleChallenge(peer, message.Challenge)
	}
	return p.handleStatements(peer.ID, message.Statements)
}

func (p *poller) handleChallenge(peer *peerState, challenge *gossippb.Challenge) error {
	asked := &request{peer: peer.ID, isPartial: challenge.IsPartial}
	if err := chain.CopyExact("nonce", asked.nonce[:], challenge.Nonce); err != nil || !peer.challengeLimiter.Allow() {
		return err
	}
	if challenge.Scope != gossippb.Scope_SCOPE_DIRECT &&
		len(challenge.KnownNodes) <= 2*maxNodesPerValidator*p.state.Load().Validators.Len() {
		asked.knownNodes = challenge.KnownNodes
	}
	isLying := p.hooks.ClaimsAllReachable != nil && p.hooks.ClaimsAllReachable()
	if challenge.Scope == gossippb.Scope_SCOPE_DIRECT && len(p.router.listGuardedPeers()) == 0 && !isLying {
		send := func(own []signedStatement) { p.sendStatements(asked, nil, own) }
		if !p.deferStatement(asked.nonce, send) {
			send(p.signStatement(asked.nonce))
		}
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.readBootClock()
	switch batch := p.batches[batchKey{challenge.Scope, asked.isPartial}]; {
	case isLying:
		p.sendStatements(asked, nil, slices.Collect(maps.Values(p.replayable)))
	case batch != nil:
		if len(batch.requests) < maxBatchedRequests || p.isPreferredAsker(peer) {
			p.addToBatch(now, challenge.Scope, asked)
		}
	default:
		p.forwardChallenge(now, peer, asked, challenge.Scope == gossippb.Scope_SCOPE_FLOOD)
	}
	return nil
}
