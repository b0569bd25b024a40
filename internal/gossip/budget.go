package gossip

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// A routed message costs one token, and one more for each bytesPerToken of its payload.
	bytesPerToken = 32 << 10
	// maxOriginProcesses bounds, per validator, the processes whose sequence numbers are tracked.
	maxOriginProcesses = 8
	maxBudgets         = 4 * chain.MaxValidators
)

// expense describes a routed message.
type expense struct {
	// validator is the origin's, or zero if that is outside the current and the next set.
	validator             chain.Address
	from                  p2p.ID
	isBroadcast, isRecent bool
	payloadBytes          int
	incarnation, sequence uint64
}

func (e expense) getCost() int { return 1 + e.payloadBytes/bytesPerToken }

// budgetKey names a token bucket. Origins outside the validator set are free to create, so they share one for
// broadcasts, and one per peer for other messages.
type budgetKey struct {
	validator   chain.Address
	from        p2p.ID
	isBroadcast bool
	// Anyone can replay a validator's messages, so old and reordered ones must not use the tokens of new ones.
	mayBeReplayed bool
}

func (k budgetKey) newLimiter() *rate.Limiter {
	switch isValidator := k.validator != (chain.Address{}); {
	case isValidator && k.isBroadcast:
		return rate.NewLimiter(10, 80)
	case isValidator:
		return rate.NewLimiter(400, 4000)
	case k.isBroadcast:
		return rate.NewLimiter(2, 20)
	}
	return rate.NewLimiter(20, 200)
}

// budgetTable has no clock or lock.
type budgetTable struct {
	limiters *simplelru.LRU[budgetKey, *rate.Limiter]
	// sequences holds, per validator and incarnation, the highest sequence number.
	sequences *simplelru.LRU[chain.Address, *simplelru.LRU[uint64, uint64]]
}

func newBudgetTable() budgetTable {
	return budgetTable{
		newLRU[budgetKey, *rate.Limiter](maxBudgets), newLRU[chain.Address, *simplelru.LRU[uint64, uint64]](maxBudgets),
	}
}

func newLRU[Key comparable, Value any](size int) *simplelru.LRU[Key, Value] {
	cache, _ := simplelru.NewLRU[Key, Value](size, nil) // It fails only for a size below 1.
	return cache
}

func (t budgetTable) selectKey(expense expense) budgetKey {
	key := budgetKey{validator: expense.validator, isBroadcast: expense.isBroadcast}
	switch {
	case expense.validator != (chain.Address{}):
		var highest uint64
		if sequences, found := t.sequences.Peek(expense.validator); found {
			highest, _ = sequences.Peek(expense.incarnation)
		}
		key.mayBeReplayed = !expense.isRecent || expense.sequence <= highest
	case !expense.isBroadcast:
		key.from = expense.from
	}
	return key
}

func (t budgetTable) canAfford(now time.Time, expense expense) bool {
	limiter, found := t.limiters.Peek(t.selectKey(expense))
	return !found || limiter.TokensAt(now) >= float64(expense.getCost())
}

// charge records an authenticated message.
func (t budgetTable) charge(now time.Time, expense expense) {
	key := t.selectKey(expense)
	limiter, found := t.limiters.Get(key)
	if !found {
		limiter = key.newLimiter()
		t.limiters.Add(key, limiter)
	}
	limiter.ReserveN(now, expense.getCost())
	if key.validator == (chain.Address{}) || key.mayBeReplayed {
		return
	}
	sequences, found := t.sequences.Get(key.validator)
	if !found {
		sequences = newLRU[uint64, uint64](maxOriginProcesses)
		t.sequences.Add(key.validator, sequences)
	}
	sequences.Add(expense.incarnation, expense.sequence)
}
