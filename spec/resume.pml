/*
 * Resuming after a power loss (internal/signer/session: recovery, readback.go;
 * internal/consensus/signer.go).
 *
 * The validators run rounds of one height that commit nothing. At some moment every node loses its
 * memory, any signers restart or are restored, and any validators stay down, as long as the others
 * meet a threshold. From then on every message arrives. The property is that the others do not deadlock:
 * when no step is left, they have closed the last round, and each is unfenced and knows its lock. Every step
 * makes progress, so no run is infinite.
 */

#include "thresholds.pml"
/* Rounds start at 1 here. The power loss is in round 1 or 2. */
#define ROUNDS 3
#define get_prevote_slot(round) (2 * (round) - 1)
#define get_precommit_slot(round) (2 * (round))

byte running = EVERYBODY;
bool has_lost_power;
/* The round that the nodes have reached, and by round the authors of the votes before the power loss, and of
 * the precommits and skips that the nodes know. */
byte round = 1;
byte voters[ROUNDS + 1], closers[ROUNDS + 1];

byte mark[VALIDATORS];
byte state[VALIDATORS] = CONTINUOUS;
bool is_fenced[VALIDATORS];
byte burned_round[VALIDATORS];
bool is_lock_unknown[VALIDATORS];

#ifdef FENCED_KEYS_DO_NOT_ATTEST
#define may_attest(validator) (has(running, validator) && !is_fenced[validator])
#else
#define may_attest(validator) has(running, validator)
#endif
#ifdef ATTEST_BURNS
#define get_attested_mark(validator) get_maximum(mark[validator], get_precommit_slot(burned_round[validator]))
#else
#define get_attested_mark(validator) mark[validator]
#endif
#define is_intact(validator) (state[validator] >= INTACT)
#define is_continuous(validator) (state[validator] == CONTINUOUS)
/* Bit n is set if the attesters with the mask n meet a threshold. The states do not change after the power loss. */
int sufficient_sets;
#define meets_thresholds(attesters) has(sufficient_sets, attesters)
#define supports_halt_proof(validator) (may_attest(validator) && get_attested_mark(validator) <= get_precommit_slot(round))
#define supports_lock_proof(validator) (may_attest(validator) && mark[validator] >= get_precommit_slot(burned_round[self] - 1))

#define may_sign (has(running, self) && !is_fenced[self])
#define may_vote(slot) (may_sign && mark[self] < slot && round > burned_round[self])
#ifdef NO_SKIP
#define may_skip false
#else
#define may_skip (may_sign && !has(closers[round], self))
#endif

inline sign(slot) {
	mark[self] = get_maximum(mark[self], slot);
	voters[round] = voters[round] | !has_lost_power << self;
	closers[round] = closers[round] | (slot == get_precommit_slot(round)) << self
}

proctype validator(byte self) {
end:
	do
	:: d_step { !has_lost_power && may_vote(get_prevote_slot(round)) -> sign(get_prevote_slot(round)) }
	:: d_step { may_vote(get_precommit_slot(round)) || may_skip -> sign(get_precommit_slot(round)) }
	:: d_step { has(running, self) && is_fenced[self] && meets_thresholds(select_validators(supports_halt_proof)) ->
		is_fenced[self] = false;
		burned_round[self] = round + 1;
		is_lock_unknown[self] = true
	}
	:: d_step { is_lock_unknown[self] && meets_thresholds(select_validators(supports_lock_proof)) -> is_lock_unknown[self] = false }
	od
}

/* The nodes read back the votes and the round certificates that the running signers still hold. */
inline read_back() {
	kept = running & select_validators(is_intact);
	round = 1;
	for (cursor : 1 .. ROUNDS) {
		voters[cursor] = voters[cursor] & kept;
		closers[cursor] = closers[cursor] & kept;
		round = (exceeds_third(POWERS, voters[cursor]) -> cursor : round);
#ifndef NO_ROUND_CERTIFICATE
		round = (voters[cursor] != 0 -> cursor : round);
#endif
		voters[cursor] = 0
	}
	for (cursor : 1 .. round - 1) {
		closers[cursor] = 0
	}
}

#define is_recovered(validator) (!has(running, validator) || (!is_fenced[validator] && !is_lock_unknown[validator]))
#define has_resumed (select_validators(is_recovered) == EVERYBODY && round == ROUNDS && has_quorum(POWERS, closers[ROUNDS]))

active proctype network() {
end:
	do
	:: d_step { round < (has_lost_power -> ROUNDS : 2) && has_quorum(POWERS, closers[round]) ->
		closers[round] = (has_lost_power -> 0 : closers[round]);
		round++
	}
	od
}

init {
	byte index, cursor, kept;
	bool is_stalled;
	atomic { run validator(0); run validator(1); run validator(2); run validator(3) }
	atomic {
		has_lost_power = true;
		for (index : 0 .. VALIDATORS - 1) {
			if
			:: skip
			:: is_fenced[index] = true; state[index] = INTACT
			:: is_fenced[index] = true; state[index] = RESTORED; mark[index] = 0
			:: running = running & ~(1 << index); mark[index] = 0
			fi
		}
		skip;
		d_step {
			read_back();
			for (cursor : 1 .. EVERYBODY) {
				kept = cursor & select_validators(is_intact);
				index = cursor & select_validators(is_continuous);
				apply_thresholds(POWERS, cursor, kept, index);
				sufficient_sets = sufficient_sets | meets_threshold << cursor
			}
			kept = 0
		}
		skip;
		/* A run outside the fault model ends here. */
		if
		:: !meets_thresholds(running) -> running = 0; goto end
		:: else
		fi
	}
	timeout;
	is_stalled = !has_resumed;
	assert(!is_stalled);
#ifdef PROBE_RESTORED_THIRD_RESUMES
	assert(!exceeds_third(POWERS, EVERYBODY & ~select_validators(is_intact)));
#endif
end:
	skip
}
