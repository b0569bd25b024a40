package replication

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	addressSize = len(chain.Address{})
	// maxRememberedValidators bounds each map of a memory.
	maxRememberedValidators = 4 * chain.MaxValidators
	// maxPendingTargets is enough to show any third target that it is not the only claimant.
	maxPendingTargets = 2
	// maxCarriedClaims bounds the pending claims in a retirement. With more, the key arrives as restored.
	maxCarriedClaims = 1024
	// carriedAskHeights is the age of the asks in a retirement. An ask matters until the asker's next claim is in force.
	carriedAskHeights = 16
)

// memory is what the cluster remembers as an attester. It orders, for each validator, the halt proofs
// of a migration's source against the pending claim of its target, so that at most one of them signs.
type memory struct {
	askedHeights map[chain.Address]int64
	pending      map[chain.Address][]protocol.PendingClaim
}

func newMemory() memory {
	return memory{askedHeights: map[chain.Address]int64{}, pending: map[chain.Address][]protocol.PendingClaim{}}
}

// merge adds update, claims before asks, and returns the part of it that was new.
func (memory memory) merge(update protocol.Memory) (added protocol.Memory, err error) {
	for _, claim := range update.Pending {
		if _, found := memory.pending[claim.Validator]; !found && len(memory.pending) >= maxRememberedValidators {
			return added, fmt.Errorf("pending claims of %d validators are stored, which is the limit", maxRememberedValidators)
		}
		if stored, isNew := memory.mergeClaim(claim); isNew {
			added.Pending = append(added.Pending, stored)
		}
	}
	for _, asked := range update.Asked {
		newAsks := protocol.Asked{Height: asked.Height}
		for _, address := range splitAddresses(asked.Validators) {
			height, found := memory.askedHeights[address]
			if !found && len(memory.askedHeights) >= maxRememberedValidators {
				return added, fmt.Errorf("asks of %d validators are stored, which is the limit", maxRememberedValidators)
			}
			if asked.Height > height {
				memory.askedHeights[address] = asked.Height
				newAsks.Validators = append(newAsks.Validators, address[:]...)
			}
		}
		if len(newAsks.Validators) > 0 {
			added.Asked = append(added.Asked, newAsks)
		}
	}
	return added, nil
}

func (memory memory) mergeClaim(claim protocol.PendingClaim) (stored protocol.PendingClaim, isNew bool) {
	claims := memory.pending[claim.Validator]
	if len(claims) > 0 && claims[0].Sequence != claim.Sequence {
		if claims[0].Sequence > claim.Sequence {
			return claim, false
		}
		claims = nil
	}
	index := slices.IndexFunc(claims, func(other protocol.PendingClaim) bool { return other.Target == claim.Target })
	switch {
	case index >= 0 && claim.AskedHeight > claims[index].AskedHeight:
		claims[index] = claim
	case index < 0 && len(claims) < maxPendingTargets:
		claim.AskedHeight = max(claim.AskedHeight, memory.askedHeights[claim.Validator])
		memory.pending[claim.Validator] = append(claims, claim)
	default:
		return claim, false
	}
	return claim, true
}

// findPending returns the pending claims of the validators that query names.
func (memory memory) findPending(query protocol.Memory) []protocol.PendingClaim {
	var found []protocol.PendingClaim
	for _, claim := range query.Pending {
		found = append(found, memory.pending[claim.Validator]...)
	}
	for _, asked := range query.Asked {
		for _, address := range splitAddresses(asked.Validators) {
			found = append(found, memory.pending[address]...)
		}
	}
	return found
}

// export returns the whole memory in a deterministic order.
func (memory memory) export() protocol.Memory {
	var exported protocol.Memory
	for _, address := range sortAddresses(memory.pending) {
		exported.Pending = append(exported.Pending, memory.pending[address]...)
	}
	byHeight := map[int64][]byte{}
	for _, address := range sortAddresses(memory.askedHeights) {
		height := memory.askedHeights[address]
		byHeight[height] = append(byHeight[height], address[:]...)
	}
	for _, height := range slices.Sorted(maps.Keys(byHeight)) {
		exported.Asked = append(exported.Asked, protocol.Asked{Height: height, Validators: byHeight[height]})
	}
	return exported
}

// exportRecent returns what a retirement at height carries, or false if that is too much.
func (memory memory) exportRecent(height int64) (recent protocol.Memory, isComplete bool) {
	recent = memory.export()
	if len(recent.Pending) > maxCarriedClaims {
		return protocol.Memory{}, false
	}
	recent.Asked = slices.DeleteFunc(recent.Asked, func(asked protocol.Asked) bool { return asked.Height < height-carriedAskHeights })
	return recent, true
}

func splitAddresses(packed []byte) []chain.Address {
	addresses := make([]chain.Address, len(packed)/addressSize)
	for index := range addresses {
		addresses[index] = chain.Address(packed[index*addressSize:])
	}
	return addresses
}

func sortAddresses[Value any](values map[chain.Address]Value) []chain.Address {
	return slices.SortedFunc(maps.Keys(values), func(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) })
}

// mergeReplicaMemory stores another replica's memory. An ask in it came before every claim that it lacks,
// even if this replica has stored such a claim already.
func (replica *Replica) mergeReplicaMemory(state *chainState, other protocol.Memory) error {
	update := protocol.Memory{Asked: other.Asked, Pending: slices.Clone(other.Pending)}
	for _, asked := range other.Asked {
		for _, address := range splitAddresses(asked.Validators) {
			for _, claim := range state.memory.pending[address] {
				if !slices.ContainsFunc(other.Pending, claim.IsSameClaim) {
					claim.AskedHeight = asked.Height
					update.Pending = append(update.Pending, claim)
				}
			}
		}
	}
	return replica.storeMemory(state, update)
}

func (replica *Replica) storeMemory(state *chainState, update protocol.Memory) error {
	added, err := state.memory.merge(update)
	if len(added.Asked)+len(added.Pending) > 0 {
		replica.pending.addMemory(state.id, added)
	}
	return err
}
