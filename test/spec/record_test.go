//go:build integration

package spec_test

import "testing"

func TestRecordAfterTwoRollbacksOfOneReplica(t *testing.T) {
	runChecks(t, "record", []modelCheck{
		{"records that lack different votes never repair each other", "ROLLBACKS=2 NO_MUTUAL_REPAIR", "is_stalled"},
	})
}
