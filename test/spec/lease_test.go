//go:build integration

package spec_test

import "testing"

func TestLease(t *testing.T) {
	const doubleVote = "!(is_double_vote)"
	runChecks(t, "lease", []modelCheck{
		{"no two messages in one slot", "", holds},
		{"a copy can claim the lease", "PROBE_THIRD_COPY_SIGNS", "copy==3"},
		{"unfence after commits that lack the key", "UNFENCE_AFTER_ABSENCE", doubleVote},
		{"the tag is stored", "STORED_TAG", doubleVote},
		{"an absence shorter than a lease", "SHORT_ABSENCE", doubleVote},
		{"a commit that no header holds", "ANY_COMMIT", doubleVote},
		{"claims at the heights of an election", "CLAIM_AT_ANY_HEIGHT", doubleVote},
		{"claims without an election", "NO_ELECTION", doubleVote},
		{"a lease from the height after the claim", "LEASE_FROM_NEXT_HEIGHT", doubleVote},
		{"the last holder never needs an election", "INCUMBENT_FOR_GOOD", doubleVote},
		{"the last holder signs after its lease", "INCUMBENT_KEEPS_LEASE", doubleVote},
		{"commits from before the key is a validator count", "ABSENT_BEFORE_JOIN", doubleVote},
		{"a late node can claim with nil", "PROBE_NIL_CLAIM", "!(may_elect_nil)"},
		{"any claim may be nil", "CLAIM_NIL", doubleVote},
		{"claims within a first lease", "NO_CLAIM_FLOOR", doubleVote},
		{"resume only with a complete log", "HALT", holds},
		{"resume a lost log above the votes that an RPC shows", "HALT RESUME_ON_LOST_LOG", doubleVote},
		{"burn the rounds of the halt", "HALT BURN_ROUNDS", "!(is_stalled)"},
	})
}

func TestNonceClaim(t *testing.T) {
	const doubleSignature, doubleVote = "!(is_double_signature)", "!(is_double_vote)"
	runChecks(t, "nonceclaim", []modelCheck{
		{"no two messages in one slot, and no double vote beside 0.2.0", "", holds},
		{"the same with every claim of 0.3.0", "WITHOUT_020", holds},
		{"a nonce claim gives a lease", "PROBE_NONCE_CLAIM_WINS", "is_leased"},
		{"the incumbent claims after a long absence", "PROBE_LATE_INCUMBENT_CLAIMS", "incumbent_distance"},
		{"all epochs have one nonce", "SHARED_NONCE", doubleSignature},
		{"the commit before the claim may have a tag", "IGNORE_PREVIOUS_COMMIT", doubleSignature},
		{"the commit after the claim may have a tag", "IGNORE_NEXT_COMMIT", doubleVote},
		{"a claim at any odd height, beside 0.2.0", "ANY_ODD_HEIGHT", doubleVote},
		{"a claim at an even height, beside 0.3.0", "EVEN_HEIGHT", doubleSignature},
		{"a claim during an upgrade", "CLAIM_IN_MIXED_CLUSTER", doubleSignature},
		{"the winner is the incumbent at once", "WINNER_IS_INCUMBENT", doubleSignature},
		{"the incumbent ignores election votes", "INCUMBENT_IGNORES_VOTES", doubleSignature},
		{"the incumbent skips commits", "INCUMBENT_SKIPS_COMMITS", doubleSignature},
		{"a tagged claim at the last height that a vote covers", "ODD_CLAIM_AT_END_OF_VOTE", doubleVote},
		{"claims within the lease of a resume", "NO_CLAIM_FLOOR", doubleSignature},
		{"a reference RPC resumes after a nonce claim", "REFERENCE_ACCEPTS_CLAIM", doubleVote},
	})
}

func TestStockSlot(t *testing.T) {
	const stalled = "!(is_stalled)"
	runChecks(t, "stockslot", []modelCheck{
		{"one signature, and any majority determines it", "", holds},
		{"a peer proof copies only the mark", "PEER_PROOF_WITHOUT_VOTES", stalled},
		{"a restarted key holder leaves its own vote dropped", "OWN_VOTE_STAYS_DROPPED", conflictingVotes},
		{"ballots ignore the epoch", "NO_EPOCH_NUMBER", conflictingVotes},
		{"ballots ignore replication", "NO_REPLICATED_BALLOT", stalled},
		{"the second key holder releases at once", "RELEASE_BEFORE_ISSUE_IS_LOGGED", conflictingVotes},
		{"the loser of a split releases the winner at once", "WINNER_IS_NOT_LOGGED", conflictingVotes},
		{"three key holders log only what the first lacks", "THREE_HOLDERS EPOCHS=2 FIRST_HOLDER_SUFFICES", stalled},
		{"a lost log hides a tie", "THREE_HOLDERS EPOCHS=2 SUCCESSIVE_LOSSES LOST_LOG_IS_UNUSED", conflictingVotes},
		{"the witness accepts the votes of a boundary", "WITNESS_APPLIES_BOUNDARY", stalled},
		{"a peer proof overwrites an intact log", "PEERS_OVERRULE_OWN_LOG", stalled},
	})
}

func TestStockLock(t *testing.T) {
	const forked = "!(is_forked)"
	runChecks(t, "stocklock", []modelCheck{
		{"no fork, although the key's nodes lose their data", "", holds},
		{"a restarted node can follow a later polka", "PROBE_RESTARTED_NODE_UNLOCKS", "has_reconnected"},
		{"no lock rule", "NO_LOCK_RULE", forked},
		{"a precommit is completed after a later prevote", "LATE_PRECOMMIT_COUNTS", forked},
		{"a node stays exempt on a new connection", "EXEMPTION_OUTLASTS_CONNECTION", forked},
	})
}
