//go:build integration

package spec_test

import "testing"

func TestAttesterMigratesLive(t *testing.T) {
	const live = "LIVE_MIGRATION "
	runChecks(t, "attester", []modelCheck{
		{"the target keeps every stored claim", live, holds},
		{"no claim is carried", live + "LIVE_WITHOUT_MEMORY", "is_after_stored"},
		{"the source stores a claim after it has signed", live + "LEAVING_REPLICA_STORES", "is_after_stored"},
		{"the target vouches for asks before its time", live + "LATER_CUSTODIAN_IS_UNCONTESTED", "has_helped_source"},
	})
}
