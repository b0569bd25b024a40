/*
 * The halt proof (internal/signer/proof: halt.go, attesters.go; internal/signer/safety).
 *
 * The property is that validator 0 never votes twice in one round. Its signer follows every rule. The
 * others vote in any round that has been opened, fenced or not, which includes all that the rules allow.
 * replication.pml shows that a cluster acts as one process. The proof is made at height H, and the
 * chain can be anywhere up to round 1 of H+1.
 */

#include "thresholds.pml"
#ifndef NEXT_POWERS
#define NEXT_POWERS POWERS
#endif

/* Positions 1 to 3 are rounds 0 to 2 of H. A mark of 0 is below H. */
#define NEXT_HEIGHT 4
#define LAST_POSITION 5

/* The faults so far. migrating validators have a claim in force from H+1 that names another cluster. */
byte byzantine, rolled_back, silent, migrating;

byte highest[VALIDATORS]; /* the highest position that the key has ever signed */
byte mark[VALIDATORS];
byte state[VALIDATORS] = CONTINUOUS;

/* The round invariant. A key may skip any round below its mark, so it counts for each of them. */
#define has_signed(validator, position) (has(byzantine, validator) || highest[validator] >= position)
#define get_signers(position) (has_signed(0, position) | has_signed(1, position) << 1 | has_signed(2, position) << 2 | has_signed(3, position) << 3)
#define may_open(position) (position == 1 || (position == LAST_POSITION -> has_quorum(NEXT_POWERS, get_signers(NEXT_HEIGHT)) : has_quorum(POWERS, get_signers((position == NEXT_HEIGHT -> 1 : position - 1)))))

/* Validator 0. Rounds are independent, so each run watches one. */
byte observed_position;
bool has_voted;
bool is_member = true;
byte burned_position; /* the last burned round of H, or 0 */
byte proof_position;  /* the round of the proof in progress, or 0 */
/* The attestations to its nonce, in the validator sets of H and H+1. */
byte total[2], intact[2], continuous[2];

/* The process that validator 0's signer was copied from, if that still runs. */
#define NO_ORIGINAL 0
#define OTHER_IDENTITY 1
#define SAME_IDENTITY 2
byte original, original_mark;

#if defined(NO_BURN_OF_NEXT_HEIGHT)
#define is_burned(position) (position <= burned_position)
#else
#define is_burned(position) (position <= burned_position || (burned_position > 0 && position == NEXT_HEIGHT))
#endif
#ifdef NO_BURN_OF_NEXT_ROUND
#define get_last_burned(position) position
#else
#define get_last_burned(position) (position + 1)
#endif

inline sign(validator, position) {
	highest[validator] = get_maximum(highest[validator], position);
	/* The target of a migration signs H+1, and the source does not learn of it. Another key that has been
	 * rolled back keeps its lowest mark, with which it helps every proof. */
	mark[validator] = ((has(migrating, validator) && position >= NEXT_HEIGHT) || (validator != 0 && state[validator] != CONTINUOUS) -> mark[validator] : get_maximum(mark[validator], position))
}

inline vote_in_observed_round() {
	assert(!has_voted);
	has_voted = true
}

inline clear_attestations() {
	total[0] = 0; intact[0] = 0; continuous[0] = 0;
	total[1] = 0; intact[1] = 0; continuous[1] = 0
}

inline restart(validator, next_state) {
	state[validator] = next_state;
	if
	:: validator == 0 ->
		is_member = false;
#ifndef NO_NONCE
		proof_position = 0;
		clear_attestations()
#endif
	:: else
	fi
}

/* The oldest backup is the worst: it helps every proof that a later one would. */
inline roll_back(validator, next_state) {
	rolled_back = rolled_back | 1 << validator;
	silent = silent | (next_state == INTACT) << validator;
	mark[validator] = 0;
	burned_position = (validator == 0 -> 0 : burned_position);
	restart(validator, next_state)
}

#define NO_CUSTODY 0
#ifdef COUNT_WITHOUT_CUSTODY
#define get_counted_state(attested) get_maximum(attested, RESTORED)
#else
#define get_counted_state(attested) attested
#endif
/* A clone with the same identity is in the fault model only while the attesters see commits. */
#ifdef NO_QUIET_PERIOD
#define get_best_state(validator) CONTINUOUS
#else
#define get_best_state(validator) (original == SAME_IDENTITY && !has(byzantine, validator) -> RESTORED : CONTINUOUS)
#endif

inline count_attestation(validator, offset, attested) {
	total[offset] = total[offset] | (get_counted_state(attested) >= RESTORED) << validator;
	intact[offset] = intact[offset] | (attested >= INTACT && get_best_state(validator) >= INTACT) << validator;
	continuous[offset] = continuous[offset] | (attested == CONTINUOUS && get_best_state(validator) == CONTINUOUS) << validator
}

inline attest(validator, current_state, next_state) {
	count_attestation(validator, 0, current_state);
#ifdef ONE_STATE_PER_KEY
	count_attestation(validator, 1, current_state)
#else
	count_attestation(validator, 1, next_state)
#endif
}

#define allows_rollback(powers, validator, next_state) is_in_fault_model(powers, byzantine, silent | (next_state == INTACT) << validator, rolled_back | 1 << validator)
#define may_roll_back(validator, next_state) ((validator == 0 || state[validator] == CONTINUOUS) && allows_rollback(POWERS, validator, next_state) && allows_rollback(NEXT_POWERS, validator, next_state))
#ifdef RESTORED_IS_VOLATILE
#define get_restarted_state(validator) INTACT
#else
#define get_restarted_state(validator) (state[validator] == RESTORED -> RESTORED : INTACT)
#endif
/* A step that only raises a mark or lowers a state disables attestations and enables nothing, so these
 * guards leave it out: a signature that opens no round up to the observed one, or a plain restart or second rollback of another key. */
#define leads_to_observed(position) (position < observed_position && (observed_position < NEXT_HEIGHT || position == 1 || position == NEXT_HEIGHT))
#define may_skip(position) (position > highest[self] && leads_to_observed(position) && may_open(position) && (self != 0 || is_member))
#define may_restart (self == 0 || state[self] == RESTORED)

proctype honest_validator(byte self) {
end:
	do
	:: d_step { may_skip(1) -> sign(self, 1) }
	:: d_step { may_skip(2) -> sign(self, 2) }
	:: d_step { may_skip(4) -> sign(self, 4) }
	:: d_step { may_restart -> restart(self, get_restarted_state(self)) }
	:: d_step { may_roll_back(self, RESTORED) -> roll_back(self, RESTORED) }
	:: d_step { may_roll_back(self, INTACT) -> roll_back(self, INTACT) }
	:: d_step { proof_position > 0 && mark[self] <= proof_position -> attest(self, state[self], (has(migrating, self) -> NO_CUSTODY : state[self])) }
	/* The target of the committed migration. */
	:: d_step { proof_position > 0 && has(migrating, self) && highest[self] < NEXT_HEIGHT -> attest(self, NO_CUSTODY, CONTINUOUS) }
	/* A cluster that has only imported the key, a former source, or a clone on another machine. */
	:: d_step { proof_position > 0 -> attest(self, NO_CUSTODY, NO_CUSTODY) }
	od
}

#ifdef UNPROVEN_STEP
/* A node gets one round signed beyond those that it can prove. */
#define may_request(position) (may_open(position) || (position != NEXT_HEIGHT && may_open((position - 1))))
#else
#define may_request(position) may_open(position)
#endif
#ifdef NO_IDENTITY_CHECK
#define is_listed true
#else
#define is_listed (original != OTHER_IDENTITY)
#endif

inline begin_proof(position) {
	proof_position = position;
	total[0] = byzantine; intact[0] = byzantine; continuous[0] = byzantine;
	total[1] = byzantine; intact[1] = byzantine; continuous[1] = byzantine
}

proctype requester() {
end:
	do
	/* A proof at round 2 would burn all that the model has of H. */
	:: d_step { !is_member && proof_position == 0 -> begin_proof(1) }
	:: d_step { !is_member && proof_position == 0 && may_open(2) -> begin_proof(2) }
	:: d_step { is_listed && proof_position > 0 ->
		apply_thresholds(POWERS, total[0], intact[0], continuous[0]);
#ifndef ONE_VALIDATOR_SET
		if
		:: meets_threshold -> apply_thresholds(NEXT_POWERS, total[1], intact[1], continuous[1])
		:: else
		fi;
#endif
		if
		:: meets_threshold ->
#ifdef PROBE_ENTRY_BESIDE_ABSENT_KEY
			assert(total[0] == EVERYBODY);
#endif
			is_member = true;
			burned_position = get_maximum(burned_position, get_last_burned(proof_position));
#ifndef NO_NONCE
			proof_position = 0;
			clear_attestations()
#endif
		:: else
		fi
	}
	:: d_step { is_member && may_request(observed_position) && mark[0] < observed_position && !is_burned(observed_position) ->
#ifdef PROBE_RESTORED_KEY_VOTES
		assert(state[0] != RESTORED);
#endif
		vote_in_observed_round();
		sign(0, observed_position)
	}
#ifdef CLONES
	:: d_step { original == NO_ORIGINAL && state[0] == CONTINUOUS && may_roll_back(0, INTACT) -> original = OTHER_IDENTITY; original_mark = mark[0]; roll_back(0, INTACT) }
	:: d_step { original == NO_ORIGINAL && state[0] == CONTINUOUS && may_roll_back(0, INTACT) -> original = SAME_IDENTITY; original_mark = mark[0]; roll_back(0, INTACT) }
	:: d_step { original != NO_ORIGINAL && may_open(observed_position) && original_mark < observed_position ->
		vote_in_observed_round();
		original_mark = observed_position;
		highest[0] = get_maximum(highest[0], observed_position)
	}
#endif
	od
}

init {
	byte validator;
	atomic {
		select(observed_position : 1 .. LAST_POSITION);
#ifdef BYZANTINE
		byzantine = 1 << BYZANTINE;
		assert(is_below_third(POWERS, byzantine) && is_below_third(NEXT_POWERS, byzantine));
#endif
#ifdef MIGRATING
		migrating = 1 << MIGRATING;
#endif
		for (validator : 0 .. VALIDATORS - 1) {
			if
			:: !has(byzantine, validator) -> run honest_validator(validator)
			:: else
			fi
		}
		run requester()
	}
}
