/*
 * Custody claims and migration on a live chain (internal/chain/claimtable.go;
 * internal/signer/replication: custody.go, migration.go).
 *
 * replication.pml shows that the group of one claim signs at most one message per slot, so a
 * process here stands for a whole cluster. The property is that no two processes sign at one height.
 * Process 0 is the source, which claim 1 lists, and process 1 the target. Each further process is a
 * restore or clone of either, or a third cluster that has imported the key.
 */

#ifndef LAST_HEIGHT
#define LAST_HEIGHT 7
#endif
#define PROCESSES 4
#define LAST_SEQUENCE 4
#define SOURCE 0
#define NOBODY 255

#ifdef NO_CLAIM_DELAY
#define CLAIM_DELAY 0
#else
#define CLAIM_DELAY 2
#endif

/* The chain. A claim is its sequence number and the process that it lists. */
byte undecided_height = 1;
byte latest_after[LAST_HEIGHT + 1] = 1; /* the latest sequence number in the state after each block */
byte listed[LAST_SEQUENCE + 1];
byte effective_height[LAST_SEQUENCE + 1];
byte signed_claims[LAST_SEQUENCE + 2]; /* by sequence number, the set of listed processes; never forgotten */

byte cluster[PROCESSES];
byte known_sequence[PROCESSES] = 1;
/* Heights are independent, so each run watches one. */
byte observed_height;
byte observed_signer = NOBODY;

#define latest latest_after[undecided_height - 1]
/* ClaimEntry.GetInForce: an entry holds only the latest claim and its predecessor. */
#define get_in_force(sequence, height) (height >= effective_height[sequence] -> sequence : sequence - 1)
#define get_owner(sequence) cluster[listed[sequence]]

#ifdef NO_SEQUENCE_CHECK
#define is_submitted(process) (((signed_claims[1] | signed_claims[2] | signed_claims[3] | signed_claims[4]) >> process) & 1)
#else
#define is_submitted(process) ((signed_claims[latest + 1] >> process) & 1)
#endif
#ifdef NO_CLAIM_SPACING
#define is_latest_in_force true
#else
#define is_latest_in_force (effective_height[latest] <= undecided_height)
#endif
#define may_commit(process) (undecided_height < LAST_HEIGHT && latest < LAST_SEQUENCE && is_latest_in_force && is_submitted(process))

inline commit_claim(process) {
#ifndef OPERATOR_TAKES_OVER
	/* Nobody migrates the key back, so a claim for the source after that has undone the migration. */
	assert(get_owner(latest) == SOURCE || cluster[process] != SOURCE);
#endif
	listed[latest + 1] = process;
	effective_height[latest + 1] = undecided_height + CLAIM_DELAY;
	latest_after[undecided_height] = latest + 1;
	undecided_height++
}

proctype chain() {
end:
	do
	:: d_step { undecided_height < LAST_HEIGHT -> latest_after[undecided_height] = latest; undecided_height++ }
	:: d_step { may_commit(0) -> commit_claim(0) }
	:: d_step { may_commit(1) -> commit_claim(1) }
	:: d_step { may_commit(2) -> commit_claim(2) }
	:: d_step { may_commit(3) -> commit_claim(3) }
	od
}

#define known known_sequence[self]
#ifdef NO_INCARNATION_IN_CLAIM
#define is_member(sequence) (get_owner(sequence) == cluster[self])
#else
#define is_member(sequence) (listed[sequence] == self)
#endif
#ifdef NO_CLAIM_IN_REQUEST
#define is_named(sequence, view, height) true
#else
#define is_named(sequence, view, height) (sequence == get_in_force(latest_after[view], height))
#endif
/* With signer recover, any process signs a claim with the consensus key. */
#if defined(AUTOMATIC_TAKE_OVER) || defined(OPERATOR_TAKES_OVER)
#define may_claim true
#else
#define may_claim (get_owner(known) == cluster[self])
#endif

#ifdef MIGRATE_BY_COPY
/* The source stops and exports its record. Whoever imports it signs above its mark. */
byte exported_height = NOBODY;
#define has_imported(height) (cluster[self] != SOURCE && exported_height < height)
#define has_exported (self == 0 && exported_height != NOBODY)
#else
#define has_imported(height) false
#define has_exported false
#endif

/* A cluster claims by itself and, on an operator's command, any copy of the source signs a claim for
 * any other cluster. Signing them all at once loses no behavior, because the chain need not commit them. */
inline sign_claims() {
	signed_claims[known + 1] = signed_claims[known + 1] | (may_claim -> 1 << self : 0) |
		(cluster[self] == SOURCE && get_owner(known) == SOURCE -> (1 << 1) | (cluster[3] != SOURCE -> 1 << 3 : 0) : 0)
}

#define claim_at_height get_in_force(known, observed_height)
#ifdef NO_FIRST_HEIGHT
#define has_reached_first_height true
#else
/* A replica that has not seen the previous claim as the latest derives its first height from its successor's. */
#define has_reached_first_height (observed_height >= effective_height[claim_at_height] || observed_height + CLAIM_DELAY >= effective_height[known])
#endif
#define may_sign(view) (view < undecided_height && !has_exported && has_reached_first_height && is_named(claim_at_height, view, observed_height) && is_member(claim_at_height))

inline sign_vote() {
	assert(observed_signer == NOBODY || observed_signer == self);
#ifdef PROBE_RESTORED_TARGET_SIGNS
	assert(!(self == 3 && cluster[3] == 1 && listed[2] == 1));
#endif
	observed_signer = self
}

proctype signer(byte self) {
	d_step { sign_claims() }
end:
	do
	/* A node, however stale, reports the claim entry of its state. */
	:: d_step { known < latest -> known++; sign_claims() }
	/* A node asks for a vote at its undecided height, or for a late precommit of its last block. */
	:: d_step { may_sign(observed_height - 1) -> sign_vote() }
	:: d_step { may_sign(observed_height) -> sign_vote() }
	/* A client that knows only the latest entry asks for an older height, and names the older of its two claims. */
	:: d_step { observed_height < undecided_height && may_sign(undecided_height - 1) -> sign_vote() }
#ifdef MIGRATE_BY_COPY
	:: d_step { self == 0 && !has_exported -> exported_height = undecided_height }
	:: d_step { has_imported(observed_height) -> sign_vote() }
#endif
	od
}

init {
	atomic {
		select(observed_height : 1 .. LAST_HEIGHT);
		cluster[1] = 1;
		if
		:: cluster[3] = SOURCE
		:: cluster[3] = 1
		:: cluster[3] = 2
		fi;
		signed_claims[1] = 1;
		run chain(); run signer(0); run signer(1); run signer(2); run signer(3)
	}
}
