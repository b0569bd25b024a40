package registry

import (
	"maps"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Mark closes the slots that a native key has used for a former genesis.
type Mark struct {
	protocol.ProtectionState
	// UnusedHeights has, by genesis hash, the first height that the operator stated the key not to have signed for it.
	// Only release 0.3.0 created it and LastReset.
	UnusedHeights map[chain.Hash]int64 `json:"unused_heights,omitempty"`
	LastReset     Reset                `json:"last_reset,omitzero"`
}

// Reset is the change of genesis with which release 0.3.0 took a key to the pinned one. That release could undo the
// change and repeat it, so a copy of a registry with a Reset may lack later marks. A confirmation ends the Reset.
type Reset struct {
	// Revision is that of the TrustRoot for which this holds.
	Revision          uint64     `json:"revision"`
	FormerGenesisHash chain.Hash `json:"former_genesis_hash"`
	// IsHeightStated means that the entry of FormerGenesisHash in Mark.UnusedHeights was stated for this change.
	IsHeightStated bool `json:"height_stated,omitempty"`
}

func (r Reset) getRank() uint64 {
	switch {
	case r == Reset{}:
		return 0
	case r.IsHeightStated:
		return 2*r.Revision + 2
	}
	return 2*r.Revision + 1
}

// GetFormerGenesisHash returns that of the Reset of key that holds for the current pin of its chain, or zero.
func (r *Registry) GetFormerGenesisHash(key Key) chain.Hash {
	if reset := r.Marks[key.ID()].LastReset; reset.Revision == r.TrustRoots[key.ChainID].Revision {
		return reset.FormerGenesisHash
	}
	return chain.Hash{}
}

// IsAboveFirstHeight reports whether the key may have signed above height 1 for any genesis.
func (m Mark) IsAboveFirstHeight() bool {
	return m.HighWaterMark.Height > 1 || m.GetMinimumHeight(chain.Hash{}) > 0
}

// GetMinimumHeights returns the first height that each native key may sign for its pinned genesis, unless that is zero.
func (r *Registry) GetMinimumHeights() map[protocol.KeyID]int64 {
	minHeights, isUnconfirmed := map[protocol.KeyID]int64{}, r.FindUnconfirmedPins()
	for id, key := range r.Keys {
		height := r.Marks[id].GetMinimumHeight(r.TrustRoots[key.ChainID].GenesisHash)
		if isUnconfirmed[key.ChainID] {
			height = UnboundedHeight
		}
		if height > 0 && !key.Stock {
			minHeights[id] = height
		}
	}
	return minHeights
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
		result := Mark{mark.Merge(existing.ProtectionState), map[chain.Hash]int64{}, existing.LastReset}
		if compareVersions(mark.LastReset, existing.LastReset, Reset.getRank) > 0 {
			result.LastReset = mark.LastReset
		}
		maps.Copy(result.UnusedHeights, existing.UnusedHeights)
		for hash, height := range mark.UnusedHeights {
			result.UnusedHeights[hash] = max(height, existing.UnusedHeights[hash])
		}
		if result.ProtectionState != existing.ProtectionState || result.LastReset != existing.LastReset ||
			!maps.Equal(result.UnusedHeights, existing.UnusedHeights) {
			merged[id], changed = result, true
		}
	}
	return changed
}
