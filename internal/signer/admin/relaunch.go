package admin

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// explainFormerChains returns waiting with the way out for each entry whose private key serves another chain too.
// After a relaunch no node of the former chain connects, but only the operator knows that it has ended.
func explainFormerChains(waiting map[string]string, keys []registry.Key) map[string]string {
	entryCounts := map[chain.PublicKey]int{}
	for _, key := range keys {
		entryCounts[key.PublicKey]++
	}
	explained := map[string]string{}
	for _, key := range keys {
		reason, isWaiting := waiting[key.Name]
		if entryCounts[key.PublicKey] > 1 {
			reason += fmt.Sprintf(" (if chain %s has ended, repeat the command with --except for its keys)", key.ChainID)
		}
		if isWaiting {
			explained[key.Name] = reason
		}
	}
	return explained
}
