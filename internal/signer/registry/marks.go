package registry

import (
	"maps"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Mark closes the slots that a native key has used for a former genesis.
type Mark struct {
	protocol.ProtectionState
	// UnusedHeights has, by genesis hash, the first height that the operator states the key not to have signed for it.
	UnusedHeights map[chain.Hash]int64 `json:"unused_heights,omitempty"`
}

// GetMinimumHeight returns the first height that the statements leave to the chain with genesisHash. That chain's own
// does not count, because its claims and halt proofs fence those votes.
func (m Mark) GetMinimumHeight(genesisHash chain.Hash) (minHeight int64) {
	for hash, height := range m.UnusedHeights {
		if hash != genesisHash {
			minHeight = max(minHeight, height)
		}
	}
	return minHeight
}

func mergeMarks(merged, own, other map[protocol.KeyID]Mark) (changed bool) {
	maps.Copy(merged, own)
	for id, mark := range other {
		existing := own[id]
		result := Mark{mark.Merge(existing.ProtectionState), map[chain.Hash]int64{}}
		maps.Copy(result.UnusedHeights, existing.UnusedHeights)
		for hash, height := range mark.UnusedHeights {
			result.UnusedHeights[hash] = max(height, existing.UnusedHeights[hash])
		}
		if result.ProtectionState != existing.ProtectionState || !maps.Equal(result.UnusedHeights, existing.UnusedHeights) {
			merged[id], changed = result, true
		}
	}
	return changed
}
