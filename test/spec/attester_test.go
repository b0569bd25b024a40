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

func TestAttesterAdmitsNewReplicas(t *testing.T) {
	runChecks(t, "attester", []modelCheck{
		{"replaced replicas keep every stored claim", "REPLACEMENT", holds},
		{"added replicas keep every stored claim", "GROWTH", holds},
		{"a live migration follows a replacement", "REPLACEMENT LIVE_MIGRATION", holds},
		{"a new replica can attest", "GROWTH PROBE_NEW_REPLICA_COUNTS", "has_new_replica"},
		{"a replaced replica counts at once", "REPLACEMENT AWAITING_REPLICA_COUNTS", "is_after_stored"},
		{"an added replica counts at once", "GROWTH AWAITING_REPLICA_COUNTS", "is_after_stored"},
		{"the claims of one peer suffice", "REPLACEMENT ONE_PEER_SUFFICES", "is_after_stored"},
		{"a replaced replica migrates at once", "REPLACEMENT LIVE_MIGRATION AWAITING_REPLICA_MIGRATES", "is_after_stored"},
	})
}
