package execution

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
)

// pool holds at most one verified claim and one offenseList per key, so the validator set bounds it.
type pool struct {
	mutex    sync.Mutex
	claims   map[chain.PublicKey]poolEntry[*chain.Claim]
	evidence map[chain.Address]poolEntry[offenseList]
	// forwardSignal asks PoolGossip to send the local entries to the upcoming proposers.
	forwardSignal platform.Signal
	// evidenceSignal tells EvidenceFiles that the evidence may have changed.
	evidenceSignal platform.Signal
	// stalledCount is the number of blocks in a row that have left every local entry in the pool.
	stalledCount int
}

type poolEntry[Item any] struct {
	item Item
	// isLocal marks an item that entered the network at this node, which alone forwards it.
	isLocal bool
}

func newPool() *pool {
	return &pool{
		claims: map[chain.PublicKey]poolEntry[*chain.Claim]{}, evidence: map[chain.Address]poolEntry[offenseList]{},
		forwardSignal: platform.NewSignal(), evidenceSignal: platform.NewSignal(),
	}
}

// SubmitClaim verifies claim, and offers it to proposers until it is committed or stale. It replaces
// an earlier pooled claim for the same key.
func (e *Executor) SubmitClaim(claim *chain.Claim) error {
	return e.pool.addClaim(e.State(), claim, true)
}

// SubmitEvidence verifies evidence, and offers it to proposers until it is committed or stale.
func (e *Executor) SubmitEvidence(evidence *chain.Evidence) error {
	return e.pool.addEvidence(e.State(), evidence, true)
}

func (p *pool) addClaim(state *chain.State, claim *chain.Claim, isLocal bool) error {
	p.mutex.Lock()
	known := p.claims[claim.Validator]
	p.mutex.Unlock()
	isDuplicate := known.item != nil && bytes.Equal(chain.MustMarshal(known.item.ToProto()),
		chain.MustMarshal(claim.ToProto()))
	// A peer's claim must not evict the one that this node is responsible for forwarding.
	if (known.isLocal && !isLocal) || (isDuplicate && known.isLocal == isLocal) {
		return nil
	}
	if err := errors.Join(claim.Validate(), state.CheckClaim(claim)); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.claims[claim.Validator] = poolEntry[*chain.Claim]{claim, isLocal}
	if isLocal {
		p.forwardSignal.Send()
	}
	return nil
}

// dropCommitted removes what state has made stale, and has the remainder forwarded to the new proposers.
func (p *pool) dropCommitted(state *chain.State) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	localCount := p.countLocalItems()
	maps.DeleteFunc(p.claims, func(validator chain.PublicKey, entry poolEntry[*chain.Claim]) bool {
		if latest := state.Claims.Get(validator).Latest; latest != nil {
			return latest.Sequence >= entry.item.Sequence
		}
		_, isValidator := state.NextValidators.IndexOf(validator.Address())
		return !isValidator
	})
	p.dropStaleEvidence(state)
	if p.stalledCount++; localCount == 0 || p.countLocalItems() < localCount {
		p.stalledCount = 0
	}
	if len(p.claims)+len(p.evidence) > 0 {
		p.forwardSignal.Send()
	}
}

// countLocalItems requires mutex.
func (p *pool) countLocalItems() (count int) {
	for _, entry := range p.claims {
		if entry.isLocal {
			count++
		}
	}
	for _, entry := range p.evidence {
		if entry.isLocal {
			count += len(entry.item)
		}
	}
	return count
}

func (p *pool) getStalledCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.stalledCount
}

// listItems returns up to limit items in random order, so that none is always left out.
func listItems[Key comparable, Item any](
	pool *pool, entries map[Key]poolEntry[Item], onlyLocal bool, limit int,
) []Item {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	var items []Item
	for _, entry := range entries {
		if len(items) < limit && (entry.isLocal || !onlyLocal) {
			items = append(items, entry.item)
		}
	}
	return items
}

func (p *pool) listValidClaims(state *chain.State) []*chain.Claim {
	claims := listItems(p, p.claims, false, MaxBlockClaims)
	if state.CheckClaims(claims) == nil {
		return claims
	}
	return slices.DeleteFunc(claims, func(claim *chain.Claim) bool { return state.CheckClaim(claim) != nil })
}
