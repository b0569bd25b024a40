package registry

import (
	"maps"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func mergeMarks(merged, own, other map[protocol.KeyID]chain.Position) (changed bool) {
	maps.Copy(merged, own)
	for id, mark := range other {
		if mark.Compare(own[id]) > 0 {
			merged[id], changed = mark, true
		}
	}
	return changed
}
