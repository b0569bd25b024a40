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
