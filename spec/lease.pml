/*
 * The lease of a stock key (internal/signer/lease/terms.go, observation.go and resume.go).
 *
 * Copies of the signer start with an empty record, and all run at once. Their nodes may be paused or restored, so
 * each can ask for any height that the chain has reached. What a copy may sign is then a function of the commits, and
 * the model checks all heights after each block. A commit holds any one of the key's possible precommits, or none.
 * Nodes are honest: all non-nil precommits of a round name one block.
 */

#define COPIES 3
#define LENGTH 3
#define HEIGHTS 15
#define ABSENT 0

byte tip;
/* The tag in each canonical commit. */
byte commits[HEIGHTS + 1];
/* Copy 1 was generated at this height, and has a first lease after it. */
byte generated;

#ifdef STORED_TAG
#define get_tag(copy) 1
#else
#define get_tag(copy) copy
#endif

#ifdef SHORT_ABSENCE
#define FIRST_ABSENT(height) (height - LENGTH)
#else
#define FIRST_ABSENT(height) (height - LENGTH - 1)
#endif

byte earlier, height, copy;
bool is_leased, is_absent, is_nil_height, may_prevote, may_precommit_nil, may_precommit_block;

inline decide_votes(copy, height) {
	is_leased = false;
	is_absent = FIRST_ABSENT(height) > 0;
	for (earlier : 1 .. height - 1) {
		is_leased = is_leased || earlier >= height - LENGTH && commits[earlier] == get_tag(copy);
#ifndef ANY_COMMIT
		is_absent = is_absent && (earlier < FIRST_ABSENT(height) || earlier > height - 2 || commits[earlier] == ABSENT);
#endif
	}
#ifdef UNFENCE_AFTER_ABSENCE
	is_leased = is_leased || is_absent;
#endif
	may_prevote = is_leased || copy == 1 && height > generated && height <= generated + LENGTH;
	may_precommit_nil = may_prevote;
#ifndef NO_CLAIM_FLOOR
	is_absent = is_absent && height >= generated + LENGTH + 2;
#endif
#ifndef CLAIM_AT_ANY_HEIGHT
	is_absent = is_absent && height % 2 == 0;
#endif
	/* A height is for nil claims or for block claims. The first claim of an absence is for a block. */
	is_nil_height = is_absent && height % 4 == 0 && FIRST_ABSENT(height) > 2 &&
		commits[FIRST_ABSENT(height) - 1] == ABSENT && commits[FIRST_ABSENT(height) - 2] == ABSENT;
	may_precommit_block = may_prevote || is_absent && !is_nil_height;
#ifdef CLAIM_NIL
	is_nil_height = is_absent;
#endif
#ifdef PROBE_NIL_CLAIM
	assert(!is_nil_height);
#endif
	may_precommit_nil = may_precommit_nil || is_nil_height
}

byte prevoter_count, precommitter_count;
bool has_nil, has_block, is_double_vote;

inline check_height() {
	prevoter_count = 0;
	precommitter_count = 0;
	has_nil = false;
	has_block = false;
	for (copy : 1 .. COPIES) {
		decide_votes(copy, height);
		prevoter_count = prevoter_count + may_prevote;
		precommitter_count = precommitter_count + (may_precommit_block || may_precommit_nil);
		has_block = has_block || may_precommit_block;
		has_nil = has_nil || may_precommit_nil;
#ifdef PROBE_THIRD_COPY_SIGNS
		assert(!(copy == COPIES && may_prevote));
#endif
	}
	is_double_vote = prevoter_count > 1 || precommitter_count > 1 && has_nil && has_block;
	assert(!is_double_vote)
}

#ifndef HALT
active proctype run_chain() {
	select (generated : 0 .. 3);
	tip = generated;
	do
	:: tip < HEIGHTS ->
		atomic {
			height = tip + 1;
			check_height();
			select (copy : ABSENT .. COPIES);
			decide_votes(copy, height);
			commits[height] = (copy != ABSENT && (may_precommit_block || may_precommit_nil) -> get_tag(copy) : ABSENT);
			tip++
		}
	:: else -> break
	od
}
#else
/*
 * Two rounds of one height on a chain that needs the key. The signer and its node are restored at any moment. A stock
 * chain has no skip, so the node asks for a slot only once the network has the key's vote in the one before.
 */
#define SLOTS 4
#define NO_VOTE 0
active proctype resume_chain() {
	byte votes[SLOTS], vote, mark, node_slot, shown_count, restore_count;
	bool is_fenced, is_stalled;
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
	:: restore_count < 2 -> restore_count++; is_fenced = true; mark = 0; node_slot = 0
#ifdef VOTE_NOT_SHOWN
	:: is_fenced ->
#else
	:: is_fenced && (shown_count == SLOTS || votes[shown_count] == NO_VOTE) ->
#endif
#if defined(BURN_ROUNDS)
		mark = shown_count / 2 * 2 + 4;
#elif !defined(RESUME_FROM_HEIGHT)
		mark = shown_count;
#endif
		is_fenced = false
	:: else -> break
	od;
	is_stalled = shown_count < SLOTS;
	assert(!is_stalled)
}
#endif
