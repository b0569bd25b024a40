//go:build integration

package spec_test

import "testing"

func TestGrowth(t *testing.T) {
	const disjointMajorities = "are_disjoint"
	runChecks(t, "growth", []modelCheck{
		{"all majorities under one claim intersect", "", holds},
		{"a grown cluster signs under the claim of one replica", "PROBE_GROWN_CLUSTER_SIGNS", "claim_size==1"},
		{"one replica signs under a claim of three", "NO_SIZE_CHECK", disjointMajorities},
		{"both new replicas sign under a claim of one", "NO_INDEX_CHECK", disjointMajorities},
		{"a first claim does not name the size of its cluster", "NO_SIZE_IN_FIRST_CLAIM", disjointMajorities},
	})
}
