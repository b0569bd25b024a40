package registry

import (
	"maps"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func mergeMarks(merged, own, other map[protocol.KeyID]protocol.ProtectionState) (changed bool) {
	maps.Copy(merged, own)
	for id, mark := range other {
		if mark = mark.Merge(own[id]); mark != own[id] {
			merged[id], changed = mark, true
		}
	}
	return changed
}
