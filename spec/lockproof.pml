/*
 * The lock proof, with Tendermint's rounds at one height (internal/signer/proof/lock.go; internal/signer/safety).
 *
 * The property is the one that excludes a fork: if a block gets a quorum of precommits in some round, no
 * other block gets a polka in a later one. Every honest signer follows the rules.
 * haltproof.pml shows that no key votes twice in a slot, so at most one block can get a polka in a round.
 * That block is chosen when the round opens, and a vote for any other has the effect of a nil vote.
 */

#include "thresholds.pml"
#define MAX_ROUNDS 4
#ifndef ROUNDS
#define ROUNDS 3
#endif
/* The sets of validators that are Byzantine, and that may be rolled back visibly or silently. */
#ifndef BYZANTINE
#define BYZANTINE 0
#endif
#ifndef VISIBLE
#define VISIBLE 0
#endif
#ifndef SILENT
#define SILENT 0
#endif
/* Those that restart. The ones that are in neither set above keep their record. */
#ifndef RESTARTING
#define RESTARTING (VISIBLE | SILENT)
#endif

/* Rounds start at 1 here, so that 0 is no round. */
#define get_prevote_slot(round) (2 * (round) - 1)
#define get_precommit_slot(round) (2 * (round))

byte last_round = 1;
byte closers = BYZANTINE; /* those that have precommitted or skipped last_round */
bit block[MAX_ROUNDS + 1];
byte prevoters[MAX_ROUNDS + 1] = BYZANTINE;
byte precommitters[MAX_ROUNDS + 1] = BYZANTINE;

byte mark[VALIDATORS];
byte lock_round[VALIDATORS];
byte burned_round[VALIDATORS];
bool is_lock_unknown[VALIDATORS];
byte restarted;
byte continuous_mark[VALIDATORS]; /* the last precommit slot before the first restart that a lock proof can use */
hidden byte is_forked, cursor, attesters, continuous_attesters, counted_total, counted_intact, counted_continuous;

#define has_polka(round) has_quorum(POWERS, prevoters[round])

/* A validator that is ever rolled back may give the most helpful attestation at any time, but not as
 * continuous. The arguments are the sets of those whose true record supports the proof. */
inline count_attesters(intact, continuous) {
	counted_continuous = BYZANTINE | (continuous);
	counted_intact = counted_continuous | SILENT | ((intact) & ~VISIBLE);
	counted_total = counted_intact | VISIBLE;
	apply_thresholds(POWERS, counted_total, counted_intact, counted_continuous)
}

inline raise_mark(slot) {
	mark[self] = get_maximum(mark[self], slot);
	if
	:: !has(restarted, self) -> continuous_mark[self] = (mark[self] >= get_precommit_slot(ROUNDS - 2) -> get_precommit_slot(ROUNDS - 2) : mark[self] & ~1)
	:: else
	fi;
	closers = closers | (slot == get_precommit_slot(last_round)) << self
}

#define has_polka_for(round, polka_round) (polka_round <= round && polka_round >= lock_round[self] && block[polka_round] == block[round] && has_polka(polka_round))
#define is_allowed_by_lock(round) (lock_round[self] == 0 || block[lock_round[self]] == block[round] || has_polka_for(round, 1) || has_polka_for(round, 2) || has_polka_for(round, 3))
#define may_prevote (!has_polka(round) && mark[self] < get_prevote_slot(round) && round > burned_round[self] && !is_lock_unknown[self] && is_allowed_by_lock(round))
#ifdef UNVERIFIED_POLKA
#define is_polka_proven true
#else
#define is_polka_proven has_polka(round)
#endif
#define may_precommit (round < ROUNDS && mark[self] < get_precommit_slot(round) && round > burned_round[self] && is_polka_proven)

#define may_skip (round < ROUNDS && (mark[self] < get_precommit_slot(round) || (round == last_round && !has(closers, self))))

#define is_committed(round) has_quorum(POWERS, precommitters[round])
#define contradicts(later, earlier) (later <= ROUNDS && has_polka(later) && is_committed(earlier) && block[later] != block[earlier])

inline check_commits() {
	is_forked = contradicts(2, 1) || contradicts(3, 1) || contradicts(3, 2) || contradicts(4, 1) || contradicts(4, 2) || contradicts(4, 3);
	assert(!is_forked)
}

inline prevote_block() {
	raise_mark(get_prevote_slot(round));
	prevoters[round] = prevoters[round] | 1 << self;
	prevoters[round] = (has_polka(round) -> EVERYBODY : prevoters[round]);
#ifdef PROBE_RESTORED_KEY_PREVOTES
	assert(!(has(VISIBLE, self) && has(restarted, self) && is_committed(1)));
#endif
	check_commits()
}

inline precommit_block() {
	raise_mark(get_precommit_slot(round));
	lock_round[self] = get_maximum(lock_round[self], round);
	precommitters[round] = precommitters[round] | 1 << self;
	check_commits()
}

/* Marks only rise, so attestations at the moment of a restart support every halt proof that later ones do.
 * The restart and the proof, at round, are therefore one step. */
#define is_at_or_below_round(validator) (mark[validator] <= get_precommit_slot(round))
#define get_lagging select_validators(is_at_or_below_round)

inline restart() {
	restarted = restarted | 1 << self;
	if
	:: has(VISIBLE | SILENT, self) ->
		/* Its attestations no longer depend on the mark, and the burn closes these slots anyway. */
		mark[self] = get_precommit_slot(round + 1);
		lock_round[self] = 0;
		burned_round[self] = 0
	:: else
	fi;
	burned_round[self] = get_maximum(burned_round[self], round + 1);
#ifdef TRUST_INTACT_LOCK
	is_lock_unknown[self] = has(VISIBLE, self)
#else
	is_lock_unknown[self] = true
#endif
}

inline prove_halt() {
	attesters = get_lagging;
	count_attesters(attesters, attesters & ~restarted & ~(1 << self));
	if
	:: meets_threshold -> restart()
	:: else
	fi
}

/* An attestation for a lock proof can be of any age. The weakest is from the moment at which its author
 * passed the proven round, and has the last lock up to that round. It counts if that is at most polka_round. */
#define proven_round (burned_round[self] - 1)
#ifdef NO_LOW_MARK
#define is_past_round(attested_mark) true
#else
#define is_past_round(attested_mark) (attested_mark >= get_precommit_slot(proven_round))
#endif
#define is_past_when_intact(validator) is_past_round(mark[validator])
#define is_past_when_continuous(validator) is_past_round(continuous_mark[validator])

inline prove_lock(polka_round) {
	attesters = EVERYBODY;
	for (cursor : polka_round + 1 .. proven_round) {
		attesters = attesters & ~precommitters[cursor]
	}
	continuous_attesters = attesters & select_validators(is_past_when_continuous);
	attesters = attesters & select_validators(is_past_when_intact);
	count_attesters(attesters, continuous_attesters);
	if
	:: meets_threshold ->
		is_lock_unknown[self] = false;
#ifndef NO_LOCK_ADOPTION
		lock_round[self] = get_maximum(lock_round[self], polka_round)
#endif
	:: else
	fi
}

/* The steps of one validator in one round. */
proctype validator_round(byte self; byte round) {
end:
	do
	:: d_step { round <= last_round && may_prevote -> prevote_block() }
	:: d_step { round <= last_round && may_precommit -> precommit_block() }
	/* A nil precommit or a skip. */
	:: d_step { round <= last_round && may_skip -> raise_mark(get_precommit_slot(round)) }
	:: d_step { round <= last_round && has(RESTARTING, self) && round + 1 < ROUNDS -> prove_halt() }
	:: d_step { is_lock_unknown[self] && has_polka(round) -> prove_lock(round) }
	:: d_step { is_lock_unknown[self] && round == 1 -> prove_lock(0) }
	od
}

inline open_round(chosen) {
	last_round++;
	block[last_round] = chosen;
	closers = BYZANTINE
}

init {
	byte validator, round;
	atomic {
		assert(is_in_fault_model(POWERS, BYZANTINE, SILENT, VISIBLE | SILENT));
		for (validator : 0 .. VALIDATORS - 1) {
			for (round : 1 .. ROUNDS) {
				if
				:: !has(BYZANTINE, validator) -> run validator_round(validator, round)
				:: else
				fi
			}
		}
	}
end:
	do
	:: d_step { last_round < ROUNDS && has_quorum(POWERS, closers) -> open_round(0) }
	:: d_step { last_round < ROUNDS && has_quorum(POWERS, closers) -> open_round(1) }
	od
}
