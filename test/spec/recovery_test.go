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
