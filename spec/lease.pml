/*
 * The lease of a stock key (internal/signer/safety/lease/election.go, observation.go and resume.go).
 *
 * Copies of the signer start with an empty record, and all run at once. Their nodes may be paused or restored, so
 * each can ask for any height that the chain has reached. What a copy may sign is then a function of the commits, and
 * the model checks all heights after each block. A commit holds any one of the key's possible precommits, or none.
 * Nodes are honest: all non-nil precommits of a round name one block.
 *
 * Every copy may cast every election vote here, which includes the code's rule. Two copies' heights differ within any
 * VOTES votes, which holds in the code but for one case in a million.
 */

#define COPIES 3
#define LENGTH 3
#define HEIGHTS 18
#define PERIOD (COPIES + 1)
#define VOTES 2
#define INCUMBENCY (LENGTH + (VOTES - 1) * PERIOD)
#define ABSENT 0
#define ELECTION (COPIES + 1)

byte tip;
/* The tag in each canonical commit, or ELECTION. */
byte commits[HEIGHTS + 1];
/* Copy 1 was generated at this height, and has a first lease after it. */
byte generated;
/* The key is a validator above this height. */
byte joined;

#ifdef STORED_TAG
#define get_tag(copy) 1
#else
#define get_tag(copy) copy
#endif

#ifdef SHORT_ABSENCE
#define FIRST_ABSENT(height) (height - LENGTH + 1)
#else
#define FIRST_ABSENT(height) (height - LENGTH - 1)
#endif

#ifdef LEASE_FROM_NEXT_HEIGHT
#define LEASE_DELAY 1
#else
#define LEASE_DELAY 2
#endif

byte earlier, height, copy, vote_count, first_lease_end;
bool is_leased, is_absent, is_incumbent, may_sign_tagged, may_elect_nil, may_elect_block;

inline decide_votes(copy, height) {
	first_lease_end = (joined > generated -> joined : generated) + LENGTH;
	is_leased = copy == 1 && height > generated && height <= first_lease_end;
	is_incumbent = false;
	vote_count = 0;
#ifdef ABSENT_BEFORE_JOIN
	is_absent = FIRST_ABSENT(height) > 0;
#else
	is_absent = FIRST_ABSENT(height) > joined;
#endif
	for (earlier : 1 .. height - LEASE_DELAY) {
		is_leased = is_leased || earlier >= height - LENGTH && commits[earlier] == get_tag(copy)
	}
	for (earlier : 1 .. height - 2) {
#ifdef INCUMBENT_FOR_GOOD
		is_incumbent = is_incumbent || commits[earlier] == get_tag(copy);
#else
		is_incumbent = is_incumbent || earlier >= height - INCUMBENCY && commits[earlier] == get_tag(copy);
#endif
		vote_count = (commits[earlier] == ABSENT -> vote_count :
			(commits[earlier] == ELECTION && earlier % PERIOD == copy -> vote_count + 1 : 0));
#ifndef ANY_COMMIT
		is_absent = is_absent &&
			(earlier < FIRST_ABSENT(height) || commits[earlier] == ABSENT || commits[earlier] == ELECTION);
#endif
	}
#ifdef UNFENCE_AFTER_ABSENCE
	is_leased = is_leased || is_absent;
#endif
#ifdef INCUMBENT_KEEPS_LEASE
	/* Even if no commit shows another copy. */
	for (earlier : 1 .. height - 1) {
		is_incumbent = is_incumbent && (commits[earlier] == ABSENT || commits[earlier] == get_tag(copy))
	}
	is_leased = is_leased || is_incumbent;
#endif
#ifndef NO_CLAIM_FLOOR
	is_absent = is_absent && height >= generated + LENGTH + 2;
#endif
#ifdef NO_ELECTION
	vote_count = VOTES;
#endif
	may_sign_tagged = is_absent && (is_incumbent || vote_count >= VOTES);
#ifndef CLAIM_AT_ANY_HEIGHT
	may_sign_tagged = may_sign_tagged && height % PERIOD == 0;
#endif
	may_sign_tagged = height > joined && (may_sign_tagged || is_leased);
	/* The chain decides whether a height's election vote is nil. Its parity stands for that rule. */
	is_absent = is_absent && height > joined && height % PERIOD != 0;
	may_elect_block = is_absent && height % 2 == 1;
#ifdef CLAIM_NIL
	may_elect_nil = is_absent;
#else
	may_elect_nil = is_absent && !may_elect_block;
#endif
#ifdef PROBE_NIL_CLAIM
	assert(!may_elect_nil)
#endif
}

byte message_count, tagged_copy;
bool is_double_vote;

inline check_height() {
	message_count = 0;
	tagged_copy = 0;
	for (copy : 1 .. COPIES) {
		decide_votes(copy, height);
		message_count = message_count + may_sign_tagged;
		tagged_copy = (may_sign_tagged -> copy : tagged_copy);
#ifdef PROBE_THIRD_COPY_SIGNS
		assert(!(copy == COPIES && is_leased));
#endif
	}
	/* The election votes of all copies are one message. */
	is_double_vote = message_count + may_elect_block + may_elect_nil > 1;
	assert(!is_double_vote)
}

#ifndef HALT
active proctype run_chain() {
	select (generated : 0 .. 3);
	select (joined : 0 .. 1);
	joined = 6 * joined;
	tip = generated;
	do
	:: tip < HEIGHTS ->
		atomic {
			height = tip + 1;
			check_height();
			if
			:: tagged_copy > 0 -> commits[height] = get_tag(tagged_copy)
			:: may_elect_block || may_elect_nil -> commits[height] = ELECTION
			:: skip
			fi;
			tip++
		}
	:: else -> break
	od
}
#else
/*
 * Two rounds of one height on a chain that needs the key. The signer and its node restart or are restored at any
 * moment. A stock
 * chain has no skip, so the node asks for a slot only once the network has the key's vote in the one before.
 */
#define SLOTS 4
#define NO_VOTE 0
active proctype resume_chain() {
	byte votes[SLOTS], vote, mark, node_slot, shown_count, restore_count;
	bool is_fenced, is_log_lost, is_stalled;
	do
	:: !is_fenced && node_slot < SLOTS && node_slot <= shown_count ->
		if
		:: node_slot >= mark ->
			select (vote : 1 .. 2);
			is_double_vote = votes[node_slot] != NO_VOTE && votes[node_slot] != vote;
			assert(!is_double_vote);
			votes[node_slot] = vote;
			mark = node_slot + 1
		:: else
		fi;
		node_slot++
	:: shown_count < SLOTS && votes[shown_count] != NO_VOTE -> shown_count++
	:: restore_count < 2 -> restore_count++; is_fenced = true; node_slot = 0
	:: restore_count < 2 -> restore_count++; is_fenced = true; node_slot = 0; mark = 0; is_log_lost = true
#ifdef RESUME_ON_LOST_LOG
	:: is_fenced ->
#else
	:: is_fenced && !is_log_lost ->
#endif
#ifdef BURN_ROUNDS
		mark = shown_count / 2 * 2 + 4;
#else
		mark = (shown_count > mark -> shown_count : mark);
#endif
		is_fenced = false
	:: else -> break
	od;
	is_stalled = shown_count < SLOTS && !is_log_lost;
	assert(!is_stalled)
}
#endif
