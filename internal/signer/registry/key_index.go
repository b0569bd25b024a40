package registry

import (
	"slices"
	"strings"
)

// KeyIndex finds a key in constant time. It is a snapshot of the registry's keys.
type KeyIndex struct {
	registry *Registry
	// candidates lists each key under its name, public key and address, in lower case.
	candidates map[string][]Key
}

// NewKeyIndex indexes all keys, including removed ones.
func (r *Registry) NewKeyIndex() KeyIndex {
	candidates := make(map[string][]Key, 3*len(r.Keys))
	for _, key := range r.Keys {
		selectors := []string{
			strings.ToLower(key.Name),
			strings.ToLower(key.PublicKey.String()),
			strings.ToLower(key.PublicKey.Address().String()),
		}
		// A key may be named after its own address.
		slices.Sort(selectors)
		for _, selector := range slices.Compact(selectors) {
			candidates[selector] = append(candidates[selector], key)
		}
	}
	return KeyIndex{registry: r, candidates: candidates}
}

// FindKey has the results of Registry.FindKey.
func (i KeyIndex) FindKey(selector string) (Key, error) {
	return i.registry.selectKey(slices.Values(i.candidates[strings.ToLower(selector)]), selector)
}
