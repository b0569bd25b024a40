//go:build integration

package spec_test

import "testing"

func TestLostTargetIsRecovered(t *testing.T) {
	const lost = "LOST_TARGET SINGLE_REPLICA "
	runChecks(t, "handover", []modelCheck{
		{"to the source or to spares", lost, holds},
		{"the statement omits the target", lost + "STATEMENT_OMITS_TARGET", roundSignedTwice},
		{"the statement omits the source", lost + "STATEMENT_OMITS_SOURCE", roundSignedTwice},
		{"the statement omits an earlier recovery", lost + "STATEMENT_OMITS_EARLIER_RECOVERY", roundSignedTwice},
		{"the source keeps its nonce", lost + "STATEMENT_KEEPS_NONCE", roundSignedTwice},
	})
}

func TestVetoesBetweenClusters(t *testing.T) {
	runChecks(t, "replacement", []modelCheck{
		{"at most one of three clusters signs", "", holds},
		{"the first replacement can sign, whatever its tag", "PROBE_LOWER_TAG_SIGNS", "self!=1"},
		{"only a replacement obeys the consensus key", "ONLY_REPLACEMENT_OBEYS", twoSignersAtHeight},
		{"the lost cluster ignores a fenced replacement", "LOST_IGNORES_FENCED_REPLACEMENT", twoSignersAtHeight},
		{"fenced replacements have no order", "NO_TAG_ORDER", twoSignersAtHeight},
		{"a member ignores a fenced replacement", "MEMBER_IGNORES_FENCED_REPLACEMENT", twoSignersAtHeight},
		{"a cluster misses the earlier challenge", "NO_COUNTER_REQUEST", twoSignersAtHeight},
	})
}

func TestRoundWindows(t *testing.T) {
	const twoSignersInWindow = "signer[slot]"
	runChecks(t, "window", []modelCheck{
		{"a liar and restarted attesters", "", holds},
		{"a restored attester", "LIARS=0 RESTORED=1", holds},
		{"the cloned key attests", "LIARS=0 CLONED=1", holds},
		{"a window follows split grants", "PROBE_CLONE_SIGNS_AFTER_SPLIT", "has_split"},
		{"a liar and a restored attester have over a third", "RESTORED=1", twoSignersInWindow},
		{"the same, if a restart closed the window", "RESTORED=15 RESTART_CLOSES_WINDOW", holds},
		{"a halt proof opens later heights", "LATER_HEIGHTS_OPEN", twoSignersInWindow},
		{"the original runs 0.4.0", "ORIGINAL_NEEDS_NO_GRANT", twoSignersInWindow},
		{"a liar and the cloned key have over a third", "CLONED=1", twoSignersInWindow},
		{"a window ends only by its holder's votes", "SKIP_NEEDS_GRANT", stall},
	})
}

func TestGrantStore(t *testing.T) {
	const twoProcessesInWindow = "counted["
	runChecks(t, "grantstore", []modelCheck{
		{"ranges in any order", "", holds},
		{"the rest of a refused range is granted", "PROBE_RANGE_OUTLASTS_REFUSAL", "refusal_end"},
		{"a dropped window is open", "DROPPED_WINDOW_IS_OPEN", twoProcessesInWindow},
		{"a dropped height is open", "DROPPED_HEIGHT_IS_OPEN", twoProcessesInWindow},
		{"a refusal covers no earlier window", "REFUSAL_OF_ONE_WINDOW", twoProcessesInWindow},
	})
}
