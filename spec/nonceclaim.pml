/*
 * The nonce claim and the incumbent's claim of a CometBFT key, beside earlier releases (internal/signer/safety/lease:
 * election.go, nonce_claim.go, incumbency.go and resume.go).
 *
 * The chain is unbounded: the state has the last commits, and counters. A copy's node may ask for any height that the
 * chain has reached, so each height is checked with all earlier commits known. A commit holds any one of the key's
 * possible precommits, or none. No copy ever stops for another's precommit, because it may skip that commit.
 *
 * Copy 0 runs 0.4.0. The last copy starts on 0.3.0, and may upgrade one replica at a time, or never. Another copy runs
 * 0.2.0. Any copy restarts at any time, and the chain may halt for a resume. lease.pml shows that an election has one
 * winner, and that a resume signs no slot of the halted height again.
 *
 * Of two precommits for one slot, only this pair is allowed, as in 0.3.0: the claim of 0.2.0, and a precommit that
 * follows LENGTH commits without the key at an even height. Both have the same kind, so they are no double vote.
 */

#ifndef COPIES
#define COPIES 2
#endif
#define LENGTH 4
#define WINDOW (LENGTH + 2)
#define INCUMBENCY 16
#define VOTES 2
#define NOBODY 255

/* The key's entry in a commit. OLDEST is a precommit of 0.2.0, and the two ENDED entries are those of an ended epoch. */
#define ABSENT 0
#define VOTE 1
#define OLDEST 2
#define ENDED_TAG 3
#define ENDED_CLAIM 4
#define TAG(copy) (5 + 2 * (copy))
#define CLAIM(copy) (6 + 2 * (copy))

#define ON_030 0
#define MIXED 1
#define ON_040 2

/* commits[distance] lies distance heights below the next one. */
byte commits[WINDOW + 1];
bool is_odd, is_claim_height;
byte release[COPIES];
/*
 * These cover the commits up to distance 2. tag_distance leads to the last tagged precommit or claim, which vote_count
 * votes follow. incumbent_distance is zero for no incumbent, and tenure is the number of heights of the present lease.
 */
byte tag_distance, vote_count, last_tag, elected = NOBODY;
byte incumbent_distance[COPIES], tenure[COPIES];
/* The last resume has given resumed a lease of resumed_count more heights, and all copies a floor. */
byte resumed = NOBODY, resumed_count, floor_count;
bool is_stated;

hidden byte copy, distance, signers, messages, own_messages, entry;
hidden byte is_absent, has_vote, has_early_vote, has_covering_vote, is_leased, is_incumbent, has_won;
byte options;

/* What a copy may sign. A TAGGED message differs between copies. */
#define LEASED 1
#define TAGGED_CLAIM 2
#define ELECTION_VOTE 4
#define NONCE_CLAIM 8

#define is_untagged(distance) (commits[distance] <= VOTE)

#ifdef SHARED_NONCE
#define is_own_claim(copy, distance) (commits[distance] >= ENDED_CLAIM && commits[distance] % 2 == 0)
#else
#define is_own_claim(copy, distance) (commits[distance] == CLAIM(copy))
#endif
#ifdef IGNORE_PREVIOUS_COMMIT
#define is_clear_before(distance) true
#else
#define is_clear_before(distance) is_untagged(distance + 1)
#endif
#ifdef IGNORE_NEXT_COMMIT
#define is_clear_after(distance) true
#else
#define is_clear_after(distance) is_untagged(distance - 1)
#endif

inline decide_lease(copy) {
	is_leased = resumed == copy && resumed_count > 0;
	for (distance : 2 .. LENGTH) {
		is_leased = is_leased || commits[distance] == TAG(copy) ||
			distance >= 3 && is_own_claim(copy, distance) && is_clear_before(distance) && is_clear_after(distance)
	}
}

inline read_commits() {
	is_absent = floor_count == 0;
	has_vote = false; has_early_vote = false; has_covering_vote = false;
	for (distance : 2 .. LENGTH + 1) {
		is_absent = is_absent && is_untagged(distance);
		has_vote = has_vote || commits[distance] == VOTE;
		has_early_vote = has_early_vote || distance >= 3 && commits[distance] == VOTE;
		has_covering_vote = has_covering_vote || distance <= LENGTH && commits[distance] == VOTE
	}
}

#if defined(ANY_ODD_HEIGHT)
#define is_nonce_claim_height is_odd
#elif defined(EVEN_HEIGHT)
#define is_nonce_claim_height (!is_odd)
#else
#define is_nonce_claim_height (is_odd && commits[WINDOW] != ABSENT)
#endif
#ifdef CLAIM_IN_MIXED_CLUSTER
#define shortens_election(copy) (release[copy] != ON_030)
#else
#define shortens_election(copy) (release[copy] == ON_040)
#endif
#if defined(INCUMBENT_IGNORES_VOTES)
#define is_unrivalled(copy) (last_tag == TAG(copy))
#elif defined(INCUMBENT_SKIPS_COMMITS)
#define is_unrivalled(copy) (vote_count < VOTES)
#else
#define is_unrivalled(copy) (last_tag == TAG(copy) && incumbent_distance[copy] == tag_distance && vote_count < VOTES)
#endif
/* Release 0.3.0 lacks this rule, and is itself unsafe beside 0.2.0. So only WITHOUT_020 has all of its claims. */
#ifdef ODD_CLAIM_AT_END_OF_VOTE
#define excludes_oldest(copy) true
#elif defined(WITHOUT_020)
#define excludes_oldest(copy) (!is_odd || has_covering_vote || release[copy] != ON_040)
#else
#define excludes_oldest(copy) (!is_odd || has_covering_vote)
#endif

inline decide_incumbency(copy) {
	is_incumbent = incumbent_distance[copy] > 0 &&
		(incumbent_distance[copy] <= INCUMBENCY || release[copy] != ON_030 && is_unrivalled(copy))
}

/* Every copy may cast every election vote here, which includes the rule of each release. */
inline decide_messages(copy) {
	decide_lease(copy);
	decide_incumbency(copy);
	own_messages = 0;
	if
	:: is_leased -> own_messages = LEASED
	:: !is_leased && is_absent ->
		if
		:: is_odd && !has_early_vote
		:: else -> own_messages = (!is_claim_height -> ELECTION_VOTE :
			((is_incumbent || elected == copy) && excludes_oldest(copy) -> TAGGED_CLAIM : 0))
		fi;
		if
		:: shortens_election(copy) && !has_vote && is_nonce_claim_height -> own_messages = NONCE_CLAIM
		:: else
		fi
	:: else
	fi
}

/* Release 0.2.0 takes an election vote for a precommit, and has a lease from the height after its own. */
inline decide_oldest_messages() {
	own_messages = (!is_odd && is_absent && !has_vote -> TAGGED_CLAIM : 0);
#ifndef WITHOUT_020
	for (distance : 1 .. LENGTH) {
		own_messages = (commits[distance] == OLDEST -> LEASED : own_messages)
	}
#else
	own_messages = 0
#endif
}

bool is_double_signature, is_double_vote;

/* Sets a bit of options for each entry that the next commit may have. */
inline check_height() {
	read_commits();
	signers = 0; messages = 0; options = 0;
	for (copy : 0 .. COPIES - 1) {
		decide_messages(copy);
		signers = signers + (own_messages != 0);
		messages = messages | own_messages;
		options = options | (own_messages & (LEASED | TAGGED_CLAIM) -> 1 << (2 + 2 * copy) : 0) |
			(own_messages == NONCE_CLAIM -> 1 << (3 + 2 * copy) : 0) | (own_messages == ELECTION_VOTE);
#ifdef PROBE_NONCE_CLAIM_WINS
		assert(!(is_leased && commits[3] == CLAIM(copy)));
#endif
#ifdef PROBE_LATE_INCUMBENT_CLAIMS
		assert(!(own_messages == TAGGED_CLAIM && elected != copy && incumbent_distance[copy] > INCUMBENCY));
#endif
	}
	is_double_signature = signers > 1 && messages != ELECTION_VOTE && messages != NONCE_CLAIM;
	assert(!is_double_signature);
	decide_oldest_messages();
	is_double_vote = own_messages == LEASED && messages != 0 || own_messages != 0 && (messages & LEASED) != 0;
	assert(!is_double_vote);
	options = options | (own_messages != 0) << 1
}

#define increment(counter, limit) counter = (counter < limit -> counter + 1 : counter)

#ifdef WINNER_IS_INCUMBENT
#define has_tenure(copy) true
#else
#define has_tenure(copy) (release[copy] != ON_040 || tenure[copy] > INCUMBENCY)
#endif

/* Whether the precommit at distance 1 makes its copy the incumbent. */
bool confers_incumbency;

inline append_commit(next_entry) {
	entry = next_entry;
	/* The commit at distance 1 becomes known to the decisions of the next height. */
	increment(tag_distance, INCUMBENCY + 1);
	for (copy : 0 .. COPIES - 1) {
		decide_lease(copy);
		decide_incumbency(copy);
		tenure[copy] = (is_leased -> tenure[copy] : 0);
		if
		:: is_leased && !is_incumbent -> increment(tenure[copy], INCUMBENCY + 1)
		:: else
		fi;
		if
		:: entry == TAG(copy) -> has_won = is_incumbent || elected == copy || has_tenure(copy) ||
			is_stated && resumed == copy && resumed_count > 0
		:: else
		fi;
		if
		:: commits[1] == TAG(copy) && confers_incumbency -> incumbent_distance[copy] = 2
		:: !(commits[1] == TAG(copy) && confers_incumbency) && incumbent_distance[copy] > 0 ->
			increment(incumbent_distance[copy], INCUMBENCY + 1)
		:: else
		fi;
		/* A later precommit ends an incumbency that has outlasted INCUMBENCY. */
#ifndef INCUMBENT_SKIPS_COMMITS
		if
		:: incumbent_distance[copy] > INCUMBENCY && (!is_untagged(1) || incumbent_distance[copy] != tag_distance) ->
			incumbent_distance[copy] = 0
		:: else
		fi
#endif
	}
	if
	:: commits[1] == VOTE -> increment(vote_count, VOTES)
	:: !is_untagged(1) -> tag_distance = 2; vote_count = 0; last_tag = commits[1]; elected = NOBODY
	:: else
	fi;
	confers_incumbency = entry >= TAG(0) && entry % 2 == 1 && has_won;
	for (distance : 0 .. WINDOW - 2) {
		commits[WINDOW - distance] = commits[WINDOW - distance - 1]
	}
	commits[1] = entry;
	/* Only its presence matters. */
	commits[WINDOW] = commits[WINDOW] != ABSENT;
	is_odd = !is_odd;
	resumed_count = (resumed_count > 0 -> resumed_count - 1 : 0);
	floor_count = (floor_count > 0 -> floor_count - 1 : 0);
	resumed = (resumed_count > 0 -> resumed : NOBODY);
	is_stated = is_stated && resumed_count > 0;
	options = 0
}

#define rename_entry(variable, copy) variable = (variable == TAG(copy) -> ENDED_TAG : (variable == CLAIM(copy) -> ENDED_CLAIM : variable))

inline end_epoch(ended) {
	for (distance : 1 .. WINDOW) {
		rename_entry(commits[distance], ended)
	}
	rename_entry(last_tag, ended);
	incumbent_distance[ended] = 0;
	tenure[ended] = 0;
	elected = (elected == ended -> NOBODY : elected);
	resumed_count = (resumed == ended -> 0 : resumed_count)
}

/* The operator truly states that no other copy runs. One that starts later has the floor. */
inline resume_by_operator(chosen) {
	for (copy : 0 .. COPIES - 1) {
		if
		:: copy != chosen -> end_epoch(copy)
		:: else
		fi
	}
	for (distance : 1 .. WINDOW) {
		commits[distance] = (commits[distance] == OLDEST -> ENDED_TAG : commits[distance])
	}
	resumed = chosen; resumed_count = LENGTH; is_stated = true;
#ifndef NO_CLAIM_FLOOR
	floor_count = LENGTH + 1
#endif
}

/* Other copies may run. A cluster that has restarted gets the rest of the lease from its own last tagged precommit. */
#ifdef REFERENCE_ACCEPTS_CLAIM
#define is_own_lease(copy) (last_tag == TAG(copy) || last_tag >= CLAIM(0) && last_tag % 2 == 0)
#else
#define is_own_lease(copy) (last_tag == TAG(copy))
#endif
#define may_resume_by_reference(copy) (is_own_lease(copy) && tag_distance <= LENGTH && resumed_count == 0)

inline resume_by_reference(chosen) {
	end_epoch(chosen);
	resumed = chosen; resumed_count = LENGTH + 1 - tag_distance; is_stated = false
}

#define LAST (COPIES - 1)
#define has_option(bit) ((options >> (bit)) & 1)

active proctype run_chain() {
	byte chosen;
	d_step {
		for (copy : 0 .. LAST - 1) {
			release[copy] = ON_040
		}
		for (distance : 1 .. WINDOW) {
			commits[distance] = ENDED_TAG
		}
		tag_distance = 2
	}
	do
	:: atomic {
		select (chosen : 0 .. LAST);
		if
		:: skip
		:: d_step { end_epoch(chosen) }
		:: d_step { resume_by_operator(chosen) }
		:: d_step { may_resume_by_reference(chosen) -> resume_by_reference(chosen) }
		:: release[chosen] < ON_040 -> release[chosen]++
		:: elected == NOBODY && vote_count >= VOTES && tag_distance > INCUMBENCY -> elected = chosen
		fi;
		d_step { check_height() }
		if
		:: chosen = ABSENT
		:: has_option(0) -> chosen = VOTE
		:: has_option(1) -> chosen = OLDEST
		:: has_option(2) -> chosen = TAG(0)
		:: has_option(3) -> chosen = CLAIM(0)
		:: has_option(4) -> chosen = TAG(1)
		:: has_option(5) -> chosen = CLAIM(1)
		:: has_option(6) -> chosen = TAG(2)
		:: has_option(7) -> chosen = CLAIM(2)
		fi;
		d_step { append_commit(chosen); chosen = 0 }
		/* No two claim heights are adjacent. */
		if
		:: is_claim_height = false
		:: !is_claim_height -> is_claim_height = true
		fi
	}
	od
}
