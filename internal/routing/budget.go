package routing

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// A message costs one token, and one more for each bytesPerToken of its payload.
	bytesPerToken = 32 << 10
	maxBudgets    = 4 * chain.MaxValidators
	// A validator's process that has been silent for processTimeout makes room for another.
	processTimeout = 30 * time.Second
	// An outsider's directed message costs one more token for each keysPerToken keys that must be verified with it.
	keysPerToken = 4
	// Node IDs are free, so the outsiders' directed messages from all peers without stake also share these tokens.
	unstakedRate  = 100
	unstakedBurst = 1000
)

// class names a kind of traffic with budgets of its own.
type class uint8

const (
	classDirected class = iota
	classBroadcast
	// classLiveBroadcast is a broadcast while no halt proof can complete, so that no veto depends on it.
	classLiveBroadcast
	// classLiveReserve is one budget for all validators whose classLiveBroadcast is used up. It carries the collections
	// of grants, of which one takes up to 26 tokens at 1,000 validators.
	classLiveReserve
	// classVeto is the flood of a veto. A node sends about 12 a second for a few seconds after it has met a clone.
	classVeto
)

type limit struct {
	rate  rate.Limit
	burst int
}

// memberLimits apply to each node of a validator, and outsiderLimits to all other origins together.
var (
	memberLimits = [...]limit{
		classDirected: {400, 4000}, classBroadcast: {10, 80}, classLiveBroadcast: {0.25, 8}, classVeto: {6, 256},
	}
	outsiderLimits = [...]limit{
		classDirected: {20, 200}, classBroadcast: {2, 20}, classLiveBroadcast: {0.25, 8}, classVeto: {1, 16},
		classLiveReserve: {6, 64},
	}
)

// budgetKey names a token bucket. One of an outsider has no validator, and node is the peer for classDirected.
type budgetKey struct {
	class     class
	validator chain.Address
	node      mesh.NodeID
	// Anyone can replay a validator's messages, so old and reordered ones must not use the tokens of new ones.
	mayBeReplayed bool
}

func (k budgetKey) isOfOutsider() bool { return k.validator == chain.Address{} }

// process is one start of a validator's node.
type process struct {
	node                  mesh.NodeID
	incarnation, sequence uint64
	heardAt               time.Duration
}

// budgets limits each origin at every hop, so a flood displaces only the flooder's own messages.
type budgets struct {
	limiters        *simplelru.LRU[budgetKey, *rate.Limiter]
	processes       *simplelru.LRU[chain.Address, []process]
	unstakedLimiter *rate.Limiter
}

func newLRU[Key comparable, Value any](size int) *simplelru.LRU[Key, Value] {
	cache, _ := simplelru.NewLRU[Key, Value](size, nil) // It fails only for a size below 1.
	return cache
}

func computeCost(message *signedMessage) int { return 1 + len(message.getPayload())/bytesPerToken }

func (p process) hasSent(message *signedMessage) bool {
	return p.node == message.origin.Node && p.incarnation == message.Incarnation
}

// selectBudget returns the budget of a message that from has delivered.
func (r *Router) selectBudget(class class, from *mesh.Peer, message *signedMessage) budgetKey {
	state := r.directory.State
	validator, isMember := message.origin.FindMember(state)
	key := budgetKey{class: class, validator: validator}
	if !isMember {
		if class == classDirected {
			key.node = from.ID
		}
		return key
	}
	processes, _ := r.processes.Peek(validator)
	index := slices.IndexFunc(processes, func(known process) bool { return known.hasSent(message) })
	key.mayBeReplayed = message.Height < state.Height-1 || index >= 0 && message.Sequence <= processes[index].sequence
	// The nodes beyond maxNodesPerValidator share one budget, as do all on a live chain.
	hasRoom := len(processes) < maxNodesPerValidator || r.mesh.Now()-processes[0].heardAt > processTimeout
	if (index >= 0 || hasRoom) && class != classLiveBroadcast {
		key.node = message.origin.Node
	}
	if class == classLiveBroadcast && !key.mayBeReplayed && !r.canAfford(key, from, computeCost(message)) {
		return budgetKey{class: classLiveReserve}
	}
	return key
}

// computeCharge must precede the verification of message.
func computeCharge(key budgetKey, message *signedMessage) int {
	if key.isOfOutsider() && key.class == classDirected && !message.origin.IsVerified {
		return computeCost(message) + len(message.origin.Validators)/keysPerToken
	}
	return computeCost(message)
}

// canAfford takes the shared tokens of peers without stake at once, so that an invalid message costs them too.
func (r *Router) canAfford(key budgetKey, from *mesh.Peer, charge int) bool {
	limiter, isUsed := r.limiters.Peek(key)
	if isUsed && limiter.TokensAt(r.mesh.GetClock()) < float64(min(charge, limiter.Burst())) {
		return false
	}
	isShared := key.isOfOutsider() && key.class == classDirected && from.Power == 0
	return !isShared || r.unstakedLimiter.AllowN(r.mesh.GetClock(), charge)
}

// chargeBudget records an authenticated message.
func (r *Router) chargeBudget(key budgetKey, message *signedMessage, charge int) {
	limiter, isUsed := r.limiters.Get(key)
	isMember := !key.isOfOutsider()
	if !isUsed {
		limit := outsiderLimits[key.class]
		if isMember {
			limit = memberLimits[key.class]
		}
		limiter = rate.NewLimiter(limit.rate, limit.burst)
		r.limiters.Add(key, limiter)
	}
	limiter.ReserveN(r.mesh.GetClock(), min(charge, limiter.Burst()))
	if !isMember || key.mayBeReplayed {
		return
	}
	processes, _ := r.processes.Get(key.validator)
	processes = slices.DeleteFunc(processes, func(known process) bool { return known.hasSent(message) })
	if len(processes) == maxNodesPerValidator && r.mesh.Now()-processes[0].heardAt > processTimeout {
		processes = processes[1:]
	}
	if len(processes) < maxNodesPerValidator {
		processes = append(processes, process{message.origin.Node, message.Incarnation, message.Sequence, r.mesh.Now()})
	}
	r.processes.Add(key.validator, processes)
}
