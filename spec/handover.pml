/*
 * Migration during a halt (internal/signer/replication/migration.go, internal/signer/migration,
 * and the attester's memory in replication/memory.go).
 *
 * The source has three replicas, each of which can be restored in place, any number of times, from a
 * backup made before or after it retired. Each target is one restorable process. The property is
 * that no round of the halted height is signed twice. Accepting and the peer proof are single steps
 * here; replication.pml covers their interleavings. With OMITTED_REPLICA the claim lists no machine for
 * source replica 2, which then never signs but can retire. With LOST_TARGET the operator recovers the key, any number of
 * times, to the source or to a spare cluster (internal/signer/safety/statements.go).
 */

#ifndef TARGETS
#define TARGETS 1
#endif
/* Any two sets of more than two thirds of the power share an honest attester. This is that attester.
 * attester.pml shows that a cluster of three behaves like it. */
bool is_asked;
bool is_pending[TARGETS];
bool is_stored_alone[TARGETS];
bool is_uncontested[TARGETS];

#define LAST_ROUND 2
byte round = 1;
bool is_signed; /* whether the current round has been signed; earlier rounds are symmetric */

typedef Retirement {
	byte target; /* 1 + the target's number, or 0 for none */
	bool is_member;
	byte mark
}

typedef Process {
	bool is_member;
	byte mark;        /* the highest round that is signed or burned */
	byte nonce_round; /* the round in which the nonce was drawn, which a halt proof burns */
	bool is_attested
}

Process source[3];
Retirement retirement[3];
Retirement backup[3];
Process target[TARGETS];
bool is_replaced[TARGETS]; /* the process that the claim lists is gone */
bool is_active[TARGETS];

/* What the operator's command has collected for one target. It may use any of it arbitrarily late. */
#define NOT_LISTED 0
#define LISTED 1
#define LISTED_BUT_GONE 2
#define CONFIRMED 3
typedef Handover {
	byte progress[3];
	bool is_confirming;
	bool is_after_stored;
	bool is_incomplete;
	byte mark
}
Handover handover[TARGETS];

/* A statement covers one process. A dead cluster never signs again. */
#define SPARES 2
bool is_source_dead, is_target_dead, has_statement[3];
bool is_spare_confirmed[SPARES], is_spare_dead[SPARES];
Process spare[SPARES];

hidden byte cursor;

#define get_maximum(a, b) (a > b -> a : b)

inline sign_vote() {
	assert(!is_signed);
	is_signed = true
}

inline reset_process(process) {
	process.is_member = false;
	process.mark = 0;
	process.nonce_round = round;
	process.is_attested = false
}

inline complete_halt_proof(process) {
	process.is_member = true;
	process.is_attested = false;
#ifndef NO_BURN
	process.mark = get_maximum(process.mark, process.nonce_round);
#endif
	process.nonce_round = 0
}

inline copy_retirement(to, from) {
	to.target = from.target; to.is_member = from.is_member; to.mark = from.mark
}

inline clear_retirement(cleared) {
	cleared.target = 0; cleared.is_member = false; cleared.mark = 0
}

inline restart_source(index) {
	has_statement[index] = false;
	reset_process(source[index]);
	for (cursor : 0 .. TARGETS - 1) {
#ifndef NO_SIMULTANEOUS_RETIREMENT
		handover[cursor].progress[index] = (handover[cursor].progress[index] == LISTED -> LISTED_BUT_GONE : handover[cursor].progress[index]);
#endif
		skip
	}
}

#ifdef NO_PENDING_CLAIM
#define is_source_blocked false
#define is_target_blocked(number) false
#elif defined(FORGET_COMMITTED_CLAIM)
/* Once the claim commits, the later rounds stand for the one height that remains before it is in force. */
#define is_source_blocked (is_pending[0] && !is_committed)
#define is_target_blocked(number) false
bool is_committed;
#else
#define is_source_blocked (is_pending[0] || is_pending[TARGETS - 1])
#ifdef IGNORE_OTHER_TARGET
#define is_target_blocked(number) false
#else
#define is_target_blocked(number) (TARGETS > 1 && is_pending[TARGETS - 1 - number])
#endif
#endif

#define is_spare_running(number) (is_spare_confirmed[number] && !is_spare_dead[number])
#ifdef STATEMENT_OMITS_EARLIER_RECOVERY
#define are_spares_dead true
#else
#define are_spares_dead (!is_spare_running(0) && !is_spare_running(1))
#endif
#ifdef STATEMENT_OMITS_TARGET
#define may_confirm_loss are_spares_dead
#else
#define may_confirm_loss (is_target_dead && are_spares_dead)
#endif
bool has_returned_to_source;

#ifdef OMITTED_REPLICA
#define is_listed(index) (index != 2)
#else
#define is_listed(index) true
#endif

proctype source_replica(byte self; byte first; byte second) {
end:
	do
	:: d_step { !is_source_dead && source[self].is_member && source[first].is_member && source[self].mark < round && source[first].mark < round ->
		source[self].mark = round;
		source[first].mark = round;
		sign_vote()
	}
	/* Restore from a backup that has no retirement. */
	:: d_step { restart_source(self); clear_retirement(retirement[self]) }
	/* Restart, or restore from a backup that has one. */
	:: d_step { backup[self].target != 0 -> restart_source(self); copy_retirement(retirement[self], backup[self]) }
	:: d_step { is_listed(self) && !source[self].is_member && retirement[self].target == 0 && source[first].is_member && source[second].is_member ->
		source[self].is_member = true;
		source[self].mark = get_maximum(source[first].mark, source[second].mark);
		source[self].nonce_round = 0;
		source[self].is_attested = false
	}
	:: d_step { is_listed(self) && !source[self].is_member && retirement[self].target == 0 && (!is_source_blocked || has_statement[self]) -> is_asked = true; source[self].is_attested = true }
	:: d_step { source[self].is_attested && retirement[self].target == 0 -> complete_halt_proof(source[self]) }
#ifdef LOST_TARGET
	/* The statement withdraws the retirement, and draws a new nonce. */
	:: d_step { may_confirm_loss && !source[self].is_member ->
		has_statement[self] = true;
		has_returned_to_source = true;
		clear_retirement(retirement[self]);
#ifndef STATEMENT_KEEPS_NONCE
		reset_process(source[self])
#endif
	}
#endif
	od
}

#define bundle handover[self]
#define count_progress(value) ((bundle.progress[0] == value) + (bundle.progress[1] == value) + (bundle.progress[2] == value))
#if defined(MINORITY_RETIREMENT) || defined(SINGLE_REPLICA)
#define MAJORITY 1
#else
#define MAJORITY 2
#endif

/* First pass: the replica stops signing for good, and the command lists its process. */
#define may_retire(index) (!bundle.is_confirming && bundle.progress[index] == NOT_LISTED && count_progress(NOT_LISTED) > 3 - MAJORITY && (retirement[index].target == 0 || retirement[index].target == self + 1))
inline retire(index) {
	has_statement[index] = false;
	if
	:: retirement[index].target == 0 ->
		retirement[index].target = self + 1;
		retirement[index].is_member = source[index].is_member;
		retirement[index].mark = source[index].mark
	:: else
	fi;
	if
	:: backup[index].target == 0 ->
#ifdef TRUST_STORED_RETIREMENT
		copy_retirement(backup[index], retirement[index])
#else
		/* A later process reports a stored retirement as that of a fenced replica. */
		backup[index].target = self + 1
#endif
	:: else
	fi;
	reset_process(source[index]);
	source[index].nonce_round = 0;
	bundle.progress[index] = LISTED
}

/* Second pass: each listed process confirms, which shows that all of them were retired at one instant. */
#define may_confirm(index) (bundle.is_confirming && bundle.progress[index] == LISTED)
inline confirm(index) {
	bundle.progress[index] = CONFIRMED;
	bundle.is_incomplete = bundle.is_incomplete || !retirement[index].is_member;
	bundle.mark = get_maximum(bundle.mark, retirement[index].mark)
}

inline clear_bundle() {
	bundle.progress[0] = NOT_LISTED; bundle.progress[1] = NOT_LISTED; bundle.progress[2] = NOT_LISTED;
	bundle.is_confirming = false; bundle.is_after_stored = false; bundle.is_incomplete = false; bundle.mark = 0
}

#define may_supplement(index) (is_active[self] && bundle.progress[index] == NOT_LISTED && source[index].mark > target[self].mark)
inline supplement(index) {
	target[self].mark = source[index].mark;
#ifdef SUPPLEMENT_UNFENCES
	target[self].is_member = target[self].is_member || source[index].is_member;
#endif
	reset_process(source[index])
}

#ifdef NO_ACTIVATION
#define is_bundle_active true
#elif defined(NO_CONTEST_CHECK)
#define is_bundle_active is_stored_alone[self]
#else
#define is_bundle_active (is_uncontested[self] || bundle.is_after_stored)
#endif
#ifdef NO_INCARNATION_IN_BUNDLE
#define is_listed_process true
#else
#define is_listed_process (!is_replaced[self])
#endif
#ifdef TRUST_FENCED_RETIREMENT
#define is_bundle_complete true
#else
#define is_bundle_complete (!bundle.is_incomplete)
#endif

proctype migration(byte self) {
end:
	do
	:: d_step { !is_pending[self] -> is_pending[self] = true; is_stored_alone[self] = !is_target_blocked(self); is_uncontested[self] = is_stored_alone[self] && !is_asked }
	:: d_step { may_retire(0) -> retire(0) }
#ifndef SINGLE_REPLICA
	:: d_step { may_retire(1) -> retire(1) }
	:: d_step { may_retire(2) -> retire(2) }
#endif
	:: d_step { !bundle.is_confirming && count_progress(NOT_LISTED) == 3 - MAJORITY -> bundle.is_confirming = true; bundle.is_after_stored = is_stored_alone[self] }
	:: d_step { may_confirm(0) -> confirm(0) }
	:: d_step { may_confirm(1) -> confirm(1) }
	:: d_step { may_confirm(2) -> confirm(2) }
	/* The command is interrupted and repeated. */
	:: d_step { count_progress(CONFIRMED) < MAJORITY -> clear_bundle() }
	/* A rolled-back target has lost the claim, and the repeated command has the source sign another. It lists
	 * the target's current process, and attesters treat both as one. */
	:: d_step { is_replaced[self] && !is_active[self] ->
		is_replaced[self] = false;
		clear_bundle();
#ifndef RETIREMENT_SERVES_SECOND_CLAIM
		retirement[0].is_member = false; retirement[1].is_member = false; retirement[2].is_member = false
#endif
	}
	/* The target imports the bundle, and again after each restore. */
	:: d_step { count_progress(CONFIRMED) == MAJORITY && is_bundle_active && !is_active[self] ->
		is_active[self] = true;
		target[self].mark = bundle.mark;
		target[self].is_member = is_bundle_complete && is_listed_process;
#ifndef NO_NONCE_RENEWAL
		target[self].nonce_round = round
#endif
	}
#ifndef SINGLE_REPLICA
	/* The third replica retires at any later time. Its record supplements the handover, and unfences nothing. */
	:: d_step { may_supplement(0) -> supplement(0) }
	:: d_step { may_supplement(1) -> supplement(1) }
	:: d_step { may_supplement(2) -> supplement(2) }
#endif
	:: d_step { reset_process(target[self]); is_replaced[self] = true; is_active[self] = false }
	:: d_step { is_active[self] && !target[self].is_member && !is_target_blocked(self) -> complete_halt_proof(target[self]) }
	:: d_step { !is_target_dead && target[self].is_member && target[self].mark < round ->
#ifdef PROBE_TARGET_SIGNS_AT_ONCE
		assert(round > 1);
#endif
		target[self].mark = round;
		sign_vote()
	}
	od
}

/* A spare needs no statement about the source if the handover is active, and the key has not returned there since. */
#ifdef STATEMENT_OMITS_SOURCE
#define is_source_excluded true
#else
#define is_source_excluded (is_source_dead || is_active[0] && !has_returned_to_source)
#endif
proctype recovery(byte self) {
end:
	do
	:: d_step { self == 0 -> is_source_dead = true }
	:: d_step { self == 0 -> is_target_dead = true }
	:: d_step { self == 0 && is_spare_confirmed[self] -> is_spare_dead[self] = true; reset_process(spare[self]) }
	:: d_step { (self == 0 || is_spare_confirmed[0]) && !is_spare_confirmed[self] && may_confirm_loss && is_source_excluded ->
		is_spare_confirmed[self] = true;
		reset_process(spare[self]);
		complete_halt_proof(spare[self])
	}
	:: d_step { is_spare_running(self) && spare[self].mark < round -> spare[self].mark = round; sign_vote() }
	od
}

init {
	atomic {
#ifdef LOST_TARGET
		run recovery(0); run recovery(1);
#endif
#ifdef SINGLE_REPLICA
		source[0].is_member = true;
		run source_replica(0, 0, 0);
#else
		for (cursor : 0 .. 2) {
			source[cursor].is_member = is_listed(cursor)
		}
		run source_replica(0, 1, 2); run source_replica(1, 2, 0); run source_replica(2, 0, 1);
#endif
		run migration(0);
#if TARGETS > 1
		run migration(1)
#endif
	}
	do
	:: d_step { round < LAST_ROUND -> round++; is_signed = false }
#ifdef FORGET_COMMITTED_CLAIM
	:: d_step { is_active[0] -> is_committed = true }
#endif
	od
}
