package registry

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// getOriginRank is highest for the entry of a private key that came first.
func (k Key) getOriginRank() int {
	switch {
	case k.Reused:
		return 0
	case !k.Activated: // As `key reuse` adds it.
		return 1
	case k.Revision > 1:
		return 2
	}
	return 3 // As `key generate` added it in format version 1.
}

// FindReusedKeys returns the entries that are not known to be the first of their private key. Format version 2 has no
// Key.Reused, so among its entries only one with a higher rank than all others counts as the first.
func (r *Registry) FindReusedKeys() map[protocol.KeyID]bool {
	firstIDs, isReused := make(map[chain.PublicKey]protocol.KeyID, len(r.Keys)), map[protocol.KeyID]bool{}
	for id, key := range r.Keys {
		firstID, found := firstIDs[key.PublicKey]
		rank, firstRank := key.getOriginRank(), r.Keys[firstID].getOriginRank()
		if key.Reused || found && rank <= firstRank {
			isReused[id] = true
		}
		if found && rank >= firstRank {
			isReused[firstID] = true
		}
		if !found || rank > firstRank {
			firstIDs[key.PublicKey] = id
		}
	}
	return isReused
}
