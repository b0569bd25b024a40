//go:build integration

package spec_test

import "testing"

// What the verifier prints for each violated property.
const (
	conflictingVotes   = "released!=3"
	twoSignersAtHeight = "observed_signer==255"
	migrationUndone    = "cluster[listed["
	roundSignedTwice   = "!(is_signed)"
	votedTwice         = "!(has_voted)"
	fork               = "!(is_forked)"
	stall              = "!(is_stalled)"
	voteNotSigned      = "released!=0"
	incompleteRecord   = "!(is_incomplete)"
	helpedBothSides    = "has_helped_source&&is_uncontested"
)

func TestReplication(t *testing.T) {
	runChecks(t, "replication", []modelCheck{
		{"no double signature", "", holds},
		{"no broken lock", "LOCK_CONFLICT", holds},
		{"dropping acknowledgements suffices alone", "MERGE_ONLY_DURABLE", holds},
		{"merging writes in flight suffices alone", "NO_ACKNOWLEDGEMENT_DROP", holds},
		{"rejoined replicas can release", "PROBE_REJOINED_RELEASE", "_pid<3"},
		{"no mark", "NO_MARK", conflictingVotes},
		{"a mark without a lock", "NO_LOCK_RULE LOCK_CONFLICT", conflictingVotes},
		{"trust the disk at start", "TRUST_DISK", conflictingVotes},
		{"merge only durable records", "MERGE_ONLY_DURABLE NO_ACKNOWLEDGEMENT_DROP", conflictingVotes},
		{"merge adopts the peers' messages", "MERGE_ADOPTS_VOTES LOCK_CONFLICT", conflictingVotes},
		{"unordered incarnations", "NO_INCARNATION_ORDER", conflictingVotes},
		{"no cross-check of incarnation tables", "NO_TABLE_CROSS_CHECK", conflictingVotes},
		{"one peer decides a closed slot", "CLOSED_SLOT_ON_ONE_PEER", conflictingVotes},
		{"acknowledgement omits its sender", "NO_SENDER_INCARNATION", conflictingVotes},
		{"acknowledgement omits its receiver", "NO_RECEIVER_INCARNATION", conflictingVotes},
	})
}

func TestClaims(t *testing.T) {
	runChecks(t, "claims", []modelCheck{
		{"one signer per height", "", holds},
		{"an operator takes the key over at any time", "OPERATOR_TAKES_OVER", holds},
		{"a restored target can sign", "PROBE_RESTORED_TARGET_SIGNS", "self==3"},
		{"claims without a sequence number", "NO_SEQUENCE_CHECK", migrationUndone},
		{"migration only copies the record", "MIGRATE_BY_COPY", twoSignersAtHeight},
		{"claim is in force at once", "NO_CLAIM_DELAY", twoSignersAtHeight},
		{"claim commits before its predecessor is in force", "NO_CLAIM_SPACING", twoSignersAtHeight},
		{"claim names only the cluster", "NO_INCARNATION_IN_CLAIM", twoSignersAtHeight},
		{"request names no claim", "NO_CLAIM_IN_REQUEST", twoSignersAtHeight},
		{"claim has no first height", "NO_FIRST_HEIGHT", twoSignersAtHeight},
		{"restored source claims the key back", "AUTOMATIC_TAKE_OVER", migrationUndone},
	})
}

func TestHandover(t *testing.T) {
	runChecks(t, "handover", []modelCheck{
		{"three replicas and one target", "", holds},
		{"one replica and two targets", "SINGLE_REPLICA TARGETS=2", holds},
		{"the claim omits a source replica", "OMITTED_REPLICA", holds},
		{"target can sign without a halt proof", "PROBE_TARGET_SIGNS_AT_ONCE", "round>1"},
		{"halt proof burns nothing", "NO_BURN", roundSignedTwice},
		{"one replica retires", "MINORITY_RETIREMENT", roundSignedTwice},
		{"retirements at different times", "NO_SIMULTANEOUS_RETIREMENT", roundSignedTwice},
		{"retirement from a backup counts as complete", "TRUST_STORED_RETIREMENT SINGLE_REPLICA", roundSignedTwice},
		{"retirement of a fenced replica counts as complete", "TRUST_FENCED_RETIREMENT", roundSignedTwice},
		{"attesters ignore the pending claim", "NO_PENDING_CLAIM", roundSignedTwice},
		{"pending claim is ignored once it commits", "FORGET_COMMITTED_CLAIM", roundSignedTwice},
		{"target signs before the claim is stored", "NO_ACTIVATION", roundSignedTwice},
		{"earlier halt proofs are ignored", "NO_CONTEST_CHECK", roundSignedTwice},
		{"bundle is not bound to an incarnation", "NO_INCARNATION_IN_BUNDLE", roundSignedTwice},
		{"target keeps its nonce", "NO_NONCE_RENEWAL", roundSignedTwice},
		{"the third retirement unfences the target", "SUPPLEMENT_UNFENCES", roundSignedTwice},
		{"a retirement is complete for a second claim", "RETIREMENT_SERVES_SECOND_CLAIM", roundSignedTwice},
		{"targets ignore each other", "IGNORE_OTHER_TARGET SINGLE_REPLICA TARGETS=2", roundSignedTwice},
	})
}

func TestHaltProof(t *testing.T) {
	const (
		// Validators 0 and 3 hold less than a third together. 2 and 3 hold more, and so does 1 alone.
		byzantine   = "POWERS=1522 BYZANTINE=3 "
		changingSet = byzantine + "NEXT_POWERS=1162 MIGRATING=2 "
		twoClusters = "POWERS=2233 OPERATOR=3 "
		sixTenths   = "POWERS=3331 OPERATOR=3 "
		smallLiar   = "POWERS=3331 BYZANTINE=3 "
	)
	runChecks(t, "haltproof", []modelCheck{
		{"four operators", "POWERS=1333", holds},
		{"an operator of 40% with two clusters", twoClusters, holds},
		{"an operator of 60%", sixTenths, holds},
		{"30% restore and 10% lie", smallLiar, holds},
		{"a Byzantine validator and clones", byzantine + "CLONES", holds},
		{"the validator set and a custodian change", changingSet, holds},
		{"a restored key can vote", byzantine + "PROBE_RESTORED_KEY_VOTES", "state[0]!=1"},
		{"halt proof on a live chain", byzantine + "CLONES NO_QUIET_PERIOD", votedTwice},
		{"halt proof on another machine", byzantine + "CLONES NO_IDENTITY_CHECK", votedTwice},
		{"grace path at a third", "POWERS=1333 GRACE_AT_ONE_THIRD", votedTwice},
		{"restored is not durable", "POWERS=1333 RESTORED_IS_VOLATILE", votedTwice},
		{"restored power counts fully", "POWERS=1333 RESTORED_COUNTS_FULLY", votedTwice},
		{"a continuous third suffices", smallLiar + "CONTINUOUS_AT_ONE_THIRD", votedTwice},
		{"an operator vouches for itself", twoClusters + "NO_LARGEST_OPERATOR", votedTwice},
		{"clusters are not grouped by operator", twoClusters + "GROUP_BY_CLUSTER", votedTwice},
		{"nine tenths suffice", sixTenths + "NINE_TENTHS_SUFFICE", votedTwice},
		{"a node gets an unproven round signed", "POWERS=1333 UNPROVEN_STEP", votedTwice},
		{"no quorum in total", "POWERS=1432 BYZANTINE=3 NO_TOTAL_QUORUM", votedTwice},
		{"attestations outlive a restart", byzantine + "NO_NONCE", votedTwice},
		{"the next round is not burned", byzantine + "NO_BURN_OF_NEXT_ROUND", votedTwice},
		{"the next height is not burned", byzantine + "NO_BURN_OF_NEXT_HEIGHT", votedTwice},
		{"a cluster without custody counts", "POWERS=1333 COUNT_WITHOUT_CUSTODY", votedTwice},
		{"one validator set", changingSet + "ONE_VALIDATOR_SET", votedTwice},
		{"one state for both heights", changingSet + "ONE_STATE_PER_KEY", votedTwice},
		{"outside the fault model", "POWERS=1333 EXCEED_FAULT_MODEL", votedTwice},
	})
}

func TestLockProof(t *testing.T) {
	const silentOperator = "OPERATOR=3 SILENT=3 "
	runChecks(t, "lockproof", []modelCheck{
		{"an operator with half of the power is rolled back silently", silentOperator, holds},
		{"a Byzantine validator, a restore and restarts", "POWERS=1133 BYZANTINE=1 VISIBLE=2 RESTARTING=14", holds},
		{"30% restore and 10% lie", "POWERS=1333 BYZANTINE=1 VISIBLE=2", holds},
		{"a restored key can prevote", "VISIBLE=3 PROBE_RESTORED_KEY_PREVOTES", "restarted>>self"},
		{"only a visibly restored key doubts its lock", silentOperator + "TRUST_INTACT_LOCK", fork},
		{"an operator vouches for itself", silentOperator + "NO_LARGEST_OPERATOR", fork},
		{"a continuous third suffices", "POWERS=1333 BYZANTINE=1 VISIBLE=2 CONTINUOUS_AT_ONE_THIRD", fork},
		{"restored power counts fully", "VISIBLE=3 RESTORED_COUNTS_FULLY", fork},
		{"attesters need not be past the round", "VISIBLE=3 NO_LOW_MARK", fork},
		{"the key adopts no lock", "VISIBLE=3 NO_LOCK_ADOPTION", fork},
		{"a precommit needs no polka", "UNVERIFIED_POLKA", fork},
	})
}

func TestFirstClaim(t *testing.T) {
	runChecks(t, "firstclaim", []modelCheck{
		{"one of two copies signs", "", holds},
		{"a key without a copy starts", "SINGLE_COPY", holds},
		{"a pending claim lets a copy sign", "PROBE_PENDING_CLAIM_SIGNS", "committed_copy!=0"},
		{"a generated key needs no claim", "NO_FIRST_CLAIM", twoSignersAtHeight},
		{"attesters keep the last claim", "LAST_CLAIM_WINS", twoSignersAtHeight},
		{"a claim names only the cluster", "NO_MACHINE_IN_CLAIM", twoSignersAtHeight},
		{"a node withholds the committed claim", "CLAIM_VERIFIED_ONCE", twoSignersAtHeight},
		{"replicas that have not met are rivals", "SINGLE_COPY NO_MERGE", stall},
	})
}

func TestVeto(t *testing.T) {
	runChecks(t, "veto", []modelCheck{
		{"at most one of two processes signs", "", holds},
		{"one of two fenced processes can sign", "PROBE_CLONE_SIGNS", "self!=1"},
		{"no veto", "NO_VETO", twoSignersAtHeight},
		{"no veto on a live chain", "NO_VETO_ON_LIVE_CHAIN", twoSignersAtHeight},
		{"a fenced process never vetoes", "FENCED_DOES_NOT_VETO", twoSignersAtHeight},
		{"a member of only the next claim does not veto", "ONLY_CURRENT_MEMBER_VETOES", twoSignersAtHeight},
		{"a clone misses the earlier challenge", "NO_COUNTER_REQUEST", twoSignersAtHeight},
		{"a process that has not seen its claim does not veto", "NO_VETO_FOR_UNSEEN_CLAIM", twoSignersAtHeight},
		{"a veto after the proof is ignored", "VETO_DOES_NOT_REFENCE", twoSignersAtHeight},
		{"outside the fault model", "VETO_AFTER_BURNED_ROUNDS", twoSignersAtHeight},
	})
}

func TestResume(t *testing.T) {
	runChecks(t, "resume", []modelCheck{
		{"no deadlock", "", holds},
		{"a restored third can resume", "PROBE_RESTORED_THIRD_RESUMES", "state[0]>=2"},
		{"the signer stores only its own votes", "NO_ROUND_CERTIFICATE", stall},
		{"fenced keys cannot attest", "FENCED_KEYS_DO_NOT_ATTEST", stall},
		{"burns are attested", "ATTEST_BURNS", stall},
		{"no skip", "NO_SKIP", stall},
	})
}

func TestRecord(t *testing.T) {
	runChecks(t, "record", []modelCheck{
		{"three listed replicas", "", holds},
		{"the claim omits a replica", "OMITTED_REPLICA ROLLBACKS=2", holds},
		{"a majority has its best state", "BEST_STATE_OF_MAJORITY", incompleteRecord},
		{"a peer proof ignores the worse peer", "PEER_PROOF_TRUSTS_PEERS ROLLBACKS=2", incompleteRecord},
		{"no repair", "NO_REPAIR", stall},
		{"an omitted replica cannot attest", "OMITTED_REPLICA OMITTED_DOES_NOT_ATTEST", stall},
	})
}

func TestAttester(t *testing.T) {
	runChecks(t, "attester", []modelCheck{
		{"asks and claims are ordered", "", holds},
		{"a claim can be uncontested after a restore", "PROBE_UNCONTESTED_AFTER_RESTORE", "restored_index"},
		{"a claim on one replica counts as stored", "STORED_ON_ONE_REPLICA", "is_after_stored"},
		{"a merge ignores an earlier ask", "MERGE_IGNORES_EARLIER_ASK", helpedBothSides},
		{"replies need not name each other", "NO_TABLE_CHECK", helpedBothSides},
		{"a handover carries no memory", "HANDOVER_WITHOUT_MEMORY", helpedBothSides},
	})
}

func TestAlternatives(t *testing.T) {
	runChecks(t, "alternatives", []modelCheck{
		{"ours signs through a freeze", "FREEZE CHECK_DURABILITY", holds},
		{"ours signs after a failure", "FAILURE CHECK_DURABILITY", holds},
		{"ours survives two rollbacks", "ROLLBACK CHECK_DURABILITY", holds},
		{"ours survives a race", "RACE CHECK_DURABILITY", holds},
		{"Raft signs after a timeout", "RAFT FAILURE CHECK_DURABILITY", holds},
		{"Raft survives a race", "RAFT RACE CHECK_DURABILITY", holds},
		{"the Raft leader freezes", "RAFT FREEZE", voteNotSigned},
		{"the Raft followers roll back", "RAFT ROLLBACK", conflictingVotes},
		{"a reservation survives a race", "RESERVATION RACE", holds},
		{"the reserving site fails", "RESERVATION FAILURE", voteNotSigned},
		{"a reservation is no durable record", "RESERVATION RACE CHECK_DURABILITY", "durable[0]"},
		{"state is loaded on first use", "LOAD_ON_FIRST_USE RACE", conflictingVotes},
	})
}
