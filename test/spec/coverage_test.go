//go:build integration

package spec_test

import "testing"

func TestHandoverAcrossValidatorSets(t *testing.T) {
	const bothClustersSign = "is_source_member&&"
	runChecks(t, "coverage", []modelCheck{
		{"at most one cluster can sign a height", "", holds},
		{"the target signs after a change of the set", "PROBE_TARGET_SIGNS_IN_OTHER_SET", "current_set==previous_set"},
		{"the first storage covers every height", "NO_COVERAGE_CHECK", bothClustersSign},
		{"a renewal skips any number of heights", "NO_DISTANCE_LIMIT", bothClustersSign},
		{"a renewal skips two heights", "DISTANCE_OF_THREE", bothClustersSign},
		{"a renewal counts attesters that have answered the source", "RENEWAL_IGNORES_REQUESTS", bothClustersSign},
		{"a receipt names no height", "RECEIPT_WITHOUT_HEIGHT", bothClustersSign},
		{"a storage at any height is uncontested", "LATE_STORAGE_IS_UNCONTESTED", bothClustersSign},
		{"an uncontested storage omits the set of the retirement", "NO_PREVIOUS_SET", bothClustersSign},
	})
}
