package registry

import (
	"maps"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
)

// TrustRoot is the height from which the replicas verify a chain.
type TrustRoot struct {
	// Revision orders the administrator's pins. It is zero for a root that came from an old log or from another cluster.
	Revision uint64 `json:"revision"`
	// AllowsReset makes a replica follow this pin although its log shows blocks of another genesis. Only releases up to
	// 0.3.0 set it, and a replica may have been stopped since.
	AllowsReset bool `json:"allows_reset,omitempty"`
	proof.TrustRoot
}

// mergeTrustRoots lets a replica advance a root along its chain. Only a new pin changes the chain.
func mergeTrustRoots(merged, own, other map[string]TrustRoot) (changed bool) {
	maps.Copy(merged, own)
	for chainID, root := range other {
		existing, found := own[chainID]
		isAdvance := root.Revision == existing.Revision && root.GenesisHash == existing.GenesisHash &&
			root.Height > existing.Height
		if !found || root.Revision > existing.Revision || isAdvance {
			merged[chainID] = root
			changed = true
		}
	}
	return changed
}
