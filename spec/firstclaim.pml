/*
 * Pending first claims (internal/signer/protocol/firstclaim.go; internal/signer/proof: challenge.go, halt.go).
 *
 * Two copies of a cluster hold a key that has no claim. Each has two key-holding replicas, on machines of its
 * own, which may or may not have met. The property is that no two copies sign at one height. haltproof.pml shows
 * that one copy does not sign twice. Attester 3 is Byzantine. With SINGLE_COPY it is silent instead, and the
 * property is that both replicas are unfenced in the end.
 */

#include "thresholds.pml"
#define HONEST_ATTESTERS 3
#define HEIGHTS 4
#ifdef SINGLE_COPY
#define BYZANTINE 0
#else
#define BYZANTINE 8
#endif

/* Copies are 1 and 2. A target has two bits per replica index: the copy whose machine it names, or 0. */
#define get_machine(target, index) (((target) >> (2 * (index))) & 3)
#define agrees_at(first, second, index) (get_machine(first, index) == 0 || get_machine(second, index) == 0 || get_machine(first, index) == get_machine(second, index))
#if defined(NO_MERGE)
#define is_compatible(first, second) (first == 0 || first == second)
#elif defined(NO_MACHINE_IN_CLAIM)
#define is_compatible(first, second) true
#else
#define is_compatible(first, second) (agrees_at(first, second, 0) && agrees_at(first, second, 1))
#endif

byte stored[HONEST_ATTESTERS];

byte height = 1;
byte committed_copy, effective_height;
byte observed_height, observed_signer = 255;

/* By copy and replica index: the attesters that have stored a claim that lists the replica's machine. */
byte attesters[6] = BYZANTINE;
#ifdef NO_FIRST_CLAIM
#define is_unfenced(copy) true
#else
#define is_unfenced(copy) (has_quorum(POWERS, attesters[2 * copy]) && has_quorum(POWERS, attesters[2 * copy + 1]))
#endif

#ifdef LAST_CLAIM_WINS
#define get_stored(target) (is_compatible(stored[self], target) -> stored[self] : 0)
#else
#define get_stored(target) stored[self]
#endif
#define is_new_at(target, index) (get_machine(target, index) != 0 && !has(attesters[2 * copy + index], self))
#define may_store(target) (is_compatible(get_stored(target), target) && (is_new_at(target, 0) || is_new_at(target, 1)))

inline store(target) {
	stored[self] = get_stored(target) | target;
	attesters[2 * copy] = attesters[2 * copy] | (get_machine(target, 0) != 0) << self;
	attesters[2 * copy + 1] = attesters[2 * copy + 1] | (get_machine(target, 1) != 0) << self
}

/* Each replica's claim names its own machine, and both machines once they have met. */
proctype attester(byte self; byte copy) {
end:
	do
	:: d_step { may_store(copy) -> store(copy) }
	:: d_step { may_store((4 * copy)) -> store((4 * copy)) }
	:: d_step { may_store((5 * copy)) -> store((5 * copy)) }
	od
}

#define is_claim_in_force (committed_copy != 0 && observed_height >= effective_height)
#ifdef CLAIM_VERIFIED_ONCE
#define may_sign(copy) (is_unfenced(copy) || (is_claim_in_force && committed_copy == copy))
#else
#define may_sign(copy) (is_claim_in_force -> committed_copy == copy : is_unfenced(copy))
#endif

proctype cluster(byte copy) {
	atomic { run attester(0, copy); run attester(1, copy); run attester(2, copy) }
end:
	do
	:: d_step { committed_copy == 0 -> committed_copy = copy; effective_height = height + 2 }
	:: d_step { height >= observed_height && observed_signer != copy && may_sign(copy) ->
#ifdef PROBE_PENDING_CLAIM_SIGNS
		assert(committed_copy != 0);
#endif
		assert(observed_signer == 255);
		observed_signer = copy
	}
	:: d_step { height < HEIGHTS -> height++ }
	od
}

init {
	bool is_stalled;
	select(observed_height : 1 .. HEIGHTS);
	run cluster(1);
#ifdef SINGLE_COPY
	timeout;
	is_stalled = !is_unfenced(1);
	assert(!is_stalled)
#else
	run cluster(2)
#endif
}
