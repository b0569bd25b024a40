package execution

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/chain/protolimit"
	"github.com/haltsafe/haltsafe/internal/execution/executionpb"
)

const (
	poolMessageVersion = 1
	// maxPoolMessageItems bounds the claims, and the evidence, of one message.
	maxPoolMessageItems = 64
	// maxPoolMessageElements counts the evidence, and the claims with their members and signatures.
	maxPoolMessageElements = maxPoolMessageItems * (3 + 2*chain.MaxClaimMembers)
	// maxQueuedPoolItems bounds what awaits verification. The excess is dropped, and sent again by
	// its origin after the next block.
	maxQueuedPoolItems = 4096
	// The claims of a height are repeated after minRepeatInterval, plus repeatIntervalPerClaim for each. That doubles up
	// to maxRepeatExponent times within a round.
	minRepeatInterval      = 250 * time.Millisecond
	repeatIntervalPerClaim = time.Millisecond
	maxRepeatExponent      = 4
	// Items are broadcast once minBroadcastGap blocks have committed none of them, since a peer that lies about its
	// distance can attract and drop what is sent to the proposers. The gap doubles up to maxBroadcastGap.
	minBroadcastGap = 8
	maxBroadcastGap = 64
)

// PoolGossip carries claims and evidence from their origin to the next proposers, until they commit. The traffic is
// linear in the number of items; flooding would be quadratic.
//
// A key with a halt proof misses a block if its claim commits later than the others, so claims are also repeated
// within a height: at a launch the first copy can precede the routes.
type PoolGossip struct {
	executor *Executor
	send     func(to chain.Address, payload []byte)
	received chan func(*chain.State) error
	round    atomic.Int32
	// The remaining fields belong to Run. sentClaims has what each proposer was sent since passStart.
	sentClaims  map[sentClaim]bool
	passStart   time.Time
	passHeight  int64
	passRound   int32
	repeatCount int
	// broadcastStalledCount is pool.stalledCount at the last broadcast.
	broadcastStalledCount int
}

type sentClaim struct {
	proposer chain.Address
	claim    *chain.Claim
}

// NewPoolGossip returns the pool's network side. send delivers a payload, best effort, to
// HandleMessage on the nodes of a validator, or on all nodes if to is zero.
func NewPoolGossip(executor *Executor, send func(to chain.Address, payload []byte)) *PoolGossip {
	return &PoolGossip{executor: executor, send: send, received: make(chan func(*chain.State) error, maxQueuedPoolItems)}
}

// HandleMessage queues a peer's items for verification. It does not block.
func (g *PoolGossip) HandleMessage(payload []byte) error {
	var message executionpb.PoolMessage
	if err := protolimit.CheckElementCount(&message, payload, maxPoolMessageElements); err != nil {
		return err
	}
	if err := message.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode pool message: %w", err)
	}
	if message.GetVersion() != poolMessageVersion ||
		max(len(message.GetClaims()), len(message.GetEvidence())) > maxPoolMessageItems {
		return fmt.Errorf(
			"pool message has version %d, %d claims and %d items of evidence, expected version %d and at most %d of each",
			message.GetVersion(), len(message.GetClaims()), len(message.GetEvidence()), poolMessageVersion, maxPoolMessageItems)
	}
	pool := g.executor.pool
	// An invalid claim ends its message, so a forger pays one message for each verification. Run has the only access.
	hasInvalidClaim := false
	for _, wire := range message.GetClaims() {
		claim, err := chain.ClaimFromProto(wire)
		if err != nil {
			return err
		}
		g.enqueueItem(func(state *chain.State) error {
			if hasInvalidClaim {
				return nil
			}
			err := pool.addClaim(state, claim, false)
			hasInvalidClaim = err != nil && !errors.Is(err, chain.ErrStaleClaim)
			return err
		})
	}
	for _, encoded := range message.GetEvidence() {
		evidence, err := chain.DecodeEvidence(encoded)
		if err != nil {
			return err
		}
		// Every node that saw the two votes reports them.
		if pool.needsEvidence(evidence) {
			g.enqueueItem(func(state *chain.State) error { return pool.addEvidence(state, evidence, false) })
		}
	}
	return nil
}

func (g *PoolGossip) enqueueItem(add func(*chain.State) error) {
	select {
	case g.received <- add:
	default:
		g.executor.config.Logger.Debug("dropped a claim or evidence because the queue is full", "limit", maxQueuedPoolItems)
	}
}

// SetRound reports the round that the node has entered. It does not block.
func (g *PoolGossip) SetRound(round int32) {
	if g.round.Swap(round) != round {
		g.executor.pool.forwardSignal.Send()
	}
}

// Run verifies received items and forwards local ones until ctx ends.
func (g *PoolGossip) Run(ctx context.Context) error {
	var repeatTime <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case add := <-g.received:
			// The sender may be at another height, so a refusal proves nothing against it.
			if err := add(g.executor.State()); err != nil {
				g.executor.config.Logger.Debug("refused a claim or evidence from a peer", "error", err)
			}
		case <-g.executor.pool.forwardSignal:
			repeatTime = g.forwardLocalItems(true)
		case <-repeatTime:
			repeatTime = g.forwardLocalItems(false)
		}
	}
}

// forwardLocalItems sends each upcoming proposer the claims that it has not had in this pass. It returns the timer of
// the next pass, or nil without a claim.
func (g *PoolGossip) forwardLocalItems(includesEvidence bool) <-chan time.Time {
	pool, state, round := g.executor.pool, g.executor.State(), g.round.Load()
	claims := listItems(pool, pool.claims, true, MaxBlockClaims)
	isNewHeight, isNewRound := state.Height != g.passHeight, round != g.passRound
	if isNewHeight || isNewRound || len(claims) == 0 {
		g.passHeight, g.passRound, g.repeatCount = state.Height, round, 0
	}
	interval := minRepeatInterval + time.Duration(len(claims))*repeatIntervalPerClaim
	if isNewHeight || time.Since(g.passStart) >= interval<<g.repeatCount {
		g.sentClaims, g.passStart = map[sentClaim]bool{}, time.Now()
		if !includesEvidence {
			g.repeatCount = min(g.repeatCount+1, maxRepeatExponent)
		}
	}
	var evidence [][]byte
	if includesEvidence {
		for _, item := range pool.listLocalEvidence(maxPoolMessageItems) {
			evidence = append(evidence, item.Bytes())
		}
	}
	if len(claims)+len(evidence) > 0 {
		for _, proposer := range listUpcomingProposers(state, round) {
			g.sendItems(proposer, claims, evidence)
		}
	}
	if includesEvidence && g.takeBroadcastTurn() {
		g.sendItems(chain.Address{}, claims, evidence)
	}
	if len(claims) == 0 {
		return nil
	}
	return time.After(interval<<g.repeatCount - time.Since(g.passStart))
}

func (g *PoolGossip) takeBroadcastTurn() bool {
	stalledCount := g.executor.pool.getStalledCount()
	if stalledCount < g.broadcastStalledCount {
		g.broadcastStalledCount = 0
	}
	if stalledCount-g.broadcastStalledCount < min(max(g.broadcastStalledCount, minBroadcastGap), maxBroadcastGap) {
		return false
	}
	g.broadcastStalledCount = stalledCount
	return true
}

func (g *PoolGossip) sendItems(proposer chain.Address, claims []*chain.Claim, evidence [][]byte) {
	var unsent []*chainpb.Claim
	for _, claim := range claims {
		if key := (sentClaim{proposer, claim}); !g.sentClaims[key] {
			g.sentClaims[key], unsent = true, append(unsent, claim.ToProto())
		}
	}
	for len(unsent)+len(evidence) > 0 {
		count := min(len(unsent), maxPoolMessageItems)
		message := &executionpb.PoolMessage{Version: poolMessageVersion, Claims: unsent[:count], Evidence: evidence}
		g.send(proposer, chain.MustMarshal(message))
		unsent, evidence = unsent[count:], nil
	}
}

// listUpcomingProposers covers three rounds of the undecided height, whose block may already exist, and the first three
// of the next one. Their proposers may be absent.
func listUpcomingProposers(state *chain.State, round int32) (proposers []chain.Address) {
	addProposers := func(validators *chain.ValidatorSet, firstRound int32) {
		for offset := range int32(3) {
			address := validators.At(validators.ProposerAt(firstRound + offset)).Address
			if !slices.Contains(proposers, address) {
				proposers = append(proposers, address)
			}
		}
	}
	addProposers(state.Validators, round)
	addProposers(state.NextValidators, 0)
	return proposers
}
