/*
 * Growth from one replica to three (internal/signer/safety: custody.go, halt.go; internal/signer/protocol/firstclaim.go).
 *
 * A replica takes the size of its cluster from its registry, and replica 0 can return to the one from before the
 * growth at any time. The operator confirms whatever a status asks. The property is that all majorities that can sign
 * under one claim intersect: replica 0 is never a majority by itself while replicas 1 and 2 are one.
 */

#define NONE 0
#define LAST_SEQUENCE 3

/* The number of members of the claim in force, and of the first claim that the attesters have stored. */
byte claim_size = NONE, first_claim_size = NONE;
byte sequence;
byte count[3] = 3;
bool is_member[3];

#ifdef NO_SIZE_CHECK
#define is_outdated(index) false
#else
#define is_outdated(index) (claim_size > count[index])
#endif
#ifdef NO_INDEX_CHECK
#define is_excluded(index) false
#else
#define is_excluded(index) (index > claim_size)
#endif
#ifdef NO_SIZE_IN_FIRST_CLAIM
#define is_compatible(index) true
#else
#define is_compatible(index) (first_claim_size == NONE || first_claim_size == count[index])
#endif

proctype replica(byte self) {
end:
	do
	:: d_step { is_member[self] = false }
	/* Halt proofs. */
	:: d_step { claim_size == NONE && is_compatible(self) -> first_claim_size = count[self]; is_member[self] = true }
	:: d_step { claim_size != NONE && !is_outdated(self) && !is_excluded(self) -> is_member[self] = true }
	/* The next claim takes effect, and lists the replicas that have this one's registry. */
	:: d_step { sequence < LAST_SEQUENCE && !is_outdated(self) ->
		sequence++;
		claim_size = count[self];
		is_member[0] = count[0] == claim_size;
		is_member[1] = count[1] == claim_size;
		is_member[2] = count[2] == claim_size
	}
	od
}

init {
	bool are_disjoint;
	atomic { count[0] = 1; run replica(0); run replica(1); run replica(2) }
end:
	do
	:: d_step { count[0] = 4 - count[0]; is_member[0] = false }
	:: d_step {
#ifdef PROBE_GROWN_CLUSTER_SIGNS
		assert(!(claim_size == 1 && count[0] == 3 && is_member[0] && is_member[1]));
#endif
		are_disjoint = count[0] == 1 && is_member[0] && is_member[1] && is_member[2];
		assert(!are_disjoint)
	}
	od
}
