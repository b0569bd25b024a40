package admin

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// A chain that continues a CometBFT chain keeps its ID, and so must start above every mark. A key's mark prevents a
// double signature in any case. But a vote at the initial height shows that the former chain may have a block there.

func checkMarkIsBelow(name string, mark chain.Position, rootHeight int64) error {
	if mark.Height >= rootHeight {
		return fmt.Errorf("key %q has signed at %v, but the pin must be above every mark, and is at height %d: "+
			"if no operator has pinned this genesis, let the former chain commit that height, and take it over later; "+
			"otherwise wait until the new chain has passed it, and pin a header with --node", name, mark, rootHeight)
	}
	return nil
}

// checkFirstPin returns nil if a pin at rootHeight, of a chain with an initial height above 1, is above all that the
// cluster knows of its ID.
func (r chainRecords) checkFirstPin(rootHeight int64) error {
	for id, key := range r.contents.Keys {
		mark := r.contents.Marks[id].ProtectionState
		switch {
		case key.ChainID != r.chainID:
			continue
		case key.Export != nil:
			mark = mark.Merge(key.Export.History)
		case key.Stock && !key.Removed:
			return fmt.Errorf("key %q can still sign for the former chain: export it first", key.Name)
		}
		if !key.Stock && !key.Removed && r.statuses == nil {
			return fmt.Errorf("only running replicas can show the mark of key %q: start them", key.Name)
		}
		for _, status := range r.statuses[id] {
			mark = mark.Merge(status.ProtectionState)
		}
		if err := checkMarkIsBelow(key.Name, mark.HighWaterMark, rootHeight); err != nil {
			return err
		}
	}
	return nil
}

// checkImportedMark is checkFirstPin for a key that arrives after the pin. A record that names no genesis comes from
// before the pinned chain.
func checkImportedMark(current *registry.Registry, imported KeyImport) error {
	record, rootHeight := imported.Record, current.TrustRoots[imported.ChainID].Height
	if imported.Stock || imported.source != nil || record == nil || !record.GenesisHash.IsZero() || rootHeight <= 1 {
		return nil
	}
	return checkMarkIsBelow(imported.Name, record.HighWaterMark, rootHeight)
}
