package execution

import (
	"context"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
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
)

// PoolGossip carries claims and evidence from their origin to the next proposers, once per block
// until they commit. The traffic is linear in the number of items; flooding would be quadratic.
type PoolGossip struct {
	executor *Executor
	send     func(to chain.Address, payload []byte)
	received chan func(*chain.State) error
}

// NewPoolGossip returns the pool's network side. send delivers a payload, best effort, to
// HandleMessage on the nodes of a validator.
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
	for _, wire := range message.GetClaims() {
		claim, err := chain.ClaimFromProto(wire)
		if err != nil {
			return err
		}
		g.enqueueItem(func(state *chain.State) error { return pool.addClaim(state, claim, false) })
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

// Run verifies received items and forwards local ones until ctx ends.
func (g *PoolGossip) Run(ctx context.Context) error {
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
			g.forwardLocalItems()
		}
	}
}

func (g *PoolGossip) forwardLocalItems() {
	pool, message := g.executor.pool, &executionpb.PoolMessage{Version: poolMessageVersion}
	for _, claim := range listItems(pool, pool.claims, true, maxPoolMessageItems) {
		message.Claims = append(message.Claims, claim.ToProto())
	}
	for _, evidence := range pool.listLocalEvidence(maxPoolMessageItems) {
		message.Evidence = append(message.Evidence, evidence.Bytes())
	}
	if len(message.Claims)+len(message.Evidence) == 0 {
		return
	}
	payload := chain.MustMarshal(message)
	for _, proposer := range listUpcomingProposers(g.executor.State()) {
		g.send(proposer, payload)
	}
}

// listUpcomingProposers covers the undecided height, whose block may already exist, and the first
// three rounds of the next one, whose proposers may be absent.
func listUpcomingProposers(state *chain.State) []chain.Address {
	proposers := []chain.Address{state.Validators.At(state.Validators.ProposerAt(0)).Address}
	for round := range int32(3) {
		if address := state.NextValidators.At(state.NextValidators.ProposerAt(round)).Address; !slices.Contains(proposers,
			address) {
			proposers = append(proposers, address)
		}
	}
	return proposers
}
