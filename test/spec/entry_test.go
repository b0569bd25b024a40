//go:build integration

package spec_test

import "testing"

func TestEntryOfUnclaimedKey(t *testing.T) {
	const (
		overTwoThirds = "POWERS=9121 UNCLAIMED=1 "
		sixTenths     = "POWERS=6211 UNCLAIMED=1 "
	)
	runChecks(t, "haltproof", []modelCheck{
		{"with over two thirds", overTwoThirds, holds},
		{"beside a Byzantine validator", overTwoThirds + "BYZANTINE=2", holds},
		{"as an attester of another key", "POWERS=1921 UNCLAIMED=2", holds},
		{"with 60%", sixTenths, holds},
		{"the key can vote while another is absent", overTwoThirds + "PROBE_ENTRY_BESIDE_ABSENT_KEY", "total[0]==15"},
		{"half of the power suffices", sixTenths + "ENTRY_AT_ONE_HALF", votedTwice},
	})
}
