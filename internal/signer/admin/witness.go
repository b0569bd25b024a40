package admin

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func hasWitness(cluster registry.Cluster) bool {
	return slices.ContainsFunc(cluster.Members, func(member registry.Member) bool { return member.Witness })
}

// checkStockKeyAllowed refuses to add a CometBFT key to three key holders. They can leave one of its slots undecided
// for good, which halts a chain that needs the vote.
func checkStockKeyAllowed(cluster registry.Cluster, key registry.Key) error {
	if !key.Stock || len(cluster.Members) == 1 || hasWitness(cluster) {
		return nil
	}
	return fmt.Errorf("CometBFT key %q cannot be added to three key holders, which can leave one of its votes "+
		"undecided: use a cluster with two key holders (--replica) and a witness (--witness)", key.Name)
}
