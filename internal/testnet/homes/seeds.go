package homes

import (
	"cmp"
	"slices"

	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

const maxSeedCount = 128

// selectSeeds returns the addresses of the nodes with the most stake, which nodes prefer as peers.
func (g *generator) selectSeeds(nodes []*layout.Process) (seeds []string) {
	ranked := slices.SortedStableFunc(slices.Values(nodes), func(first, second *layout.Process) int {
		return cmp.Compare(g.validators[second.Validator-1].Power, g.validators[first.Validator-1].Power)
	})
	for _, process := range ranked[:min(len(ranked), maxSeedCount)] {
		seeds = append(seeds, p2p.FormatAddress(g.deriveNodeKey(process).ID(), process.Address))
	}
	return seeds
}
