/*
 * One slot of a stock key through peer proofs and resumes (internal/signer/safety/lease/boundary.go,
 * safety/privval_votes.go and replication/stock.go).
 *
 * The key holders' nodes ask for different votes. Replicas crash at any moment, and one of them may lose its log each
 * time. The slot must get at most one signature, and the logs of any majority must determine a vote that is safe to
 * sign, because a stock chain cannot skip the slot.
 *
 * With THREE_HOLDERS there is no witness, and the nodes of two key holders ask for votes. A tie then closes the slot, so
 * the logs must determine only a vote that a replica which keeps its log has released.
 */

#ifdef THREE_HOLDERS
#define HAS_WITNESS false
#else
#define HAS_WITNESS true
#endif
#define is_witness (HAS_WITNESS && self == 2)
#ifndef EPOCHS
#define EPOCHS 3
#endif
#define ISSUED 15
#define NONE 0
/* The high-water mark has passed the slot, and the vote is unknown. */
#define CLOSED 3
/* A record is a ballot and a vote. */
#define make_record(ballot, vote) ((ballot) * 4 + (vote))
#define get_vote(record) ((record) % 4)
#define get_ballot(record) ((record) / 4)

#ifdef NO_EPOCH_NUMBER
#define OWN_BALLOT 2
#else
#define OWN_BALLOT (2 * epoch)
#endif
#ifdef NO_REPLICATED_BALLOT
#define REPLICATED 0
#else
#define REPLICATED 1
#endif

byte epoch = 1, lossy, released;
bool is_member[3] = true, is_resumed[3] = true;
/* A lost log counts again after a peer proof and a write. */
bool is_log_lost, is_log_repaired;
/* has_entry means that the process has accepted its record's vote in this epoch. */
bool has_entry[3];
/* A peer proof has found a tie. */
bool is_undecided[3];
byte memory[3], disk[3];
/* The votes in each replica's messages of this epoch. They can arrive until its successor has a peer proof. */
byte forwarded[3], acknowledged[3];
/* Bit n is set if a resume of this epoch has planned vote n. */
byte plans;
byte best;
bool is_stalled, is_released_by_survivor;

/* A closed slot may stand for a tie with a higher ballot. */
#ifdef REPLICATED_VOTE_OPENS_SLOT
#define may_be_outranked (get_ballot(best) % 2 == 0)
#else
#define may_be_outranked (get_ballot(best) != ISSUED)
#endif

inline choose_vote(absent) {
#define FIRST memory[(absent == 0 -> 1 : 0)]
#define SECOND memory[(absent == 2 -> 1 : 2)]
	best = (get_ballot(SECOND) > get_ballot(FIRST) -> SECOND : FIRST);
	if
	:: may_be_outranked &&
			(get_vote(FIRST) == CLOSED || get_vote(SECOND) == CLOSED ||
			FIRST != SECOND && get_ballot(FIRST) == get_ballot(SECOND) && !(HAS_WITNESS && absent == 2)) ->
		best = CLOSED;
		is_stalled = HAS_WITNESS
	:: else
	fi;
	assert(!is_stalled)
}

#define COUNT_LOGS(test) (test(0) + test(1) + test(2))
#define is_intact(index) (!is_log_lost || lossy != index)
#define is_rival(index) (get_ballot(memory[index]) == get_ballot(best) && memory[index] != best)
#define is_unused(index) (memory[index] == NONE && is_intact(index))
#define is_unknown(index) (memory[index] == CLOSED)
#ifdef LOST_LOG_IS_UNUSED
#define hides_vote(index) is_unknown(index)
#else
#define hides_vote(index) (is_unknown(index) || memory[index] == NONE && !is_intact(index))
#endif

inline choose_vote_of_all_logs() {
	best = (get_ballot(memory[1]) > get_ballot(memory[0]) -> memory[1] : memory[0]);
	best = (get_ballot(memory[2]) > get_ballot(best) -> memory[2] : best);
	if
	:: get_ballot(best) == 0 && COUNT_LOGS(is_unknown) > 0 || may_be_outranked && COUNT_LOGS(hides_vote) > 1 ||
			get_ballot(best) % 2 == 0 && COUNT_LOGS(is_rival) > 0 && COUNT_LOGS(is_unused) == 0 ->
		best = CLOSED;
		is_stalled = is_released_by_survivor
	:: else
	fi;
	assert(!is_stalled)
}

inline accept_vote(ballot, vote) {
	memory[self] = make_record(ballot, vote);
	has_entry[self] = true;
	forwarded[self] = (is_witness -> NONE : vote)
}

#define NEXT ((self + 1) % 3)
#define THIRD ((self + 2) % 3)
#define OWN_VOTE get_vote(memory[self])
#define is_issued (get_ballot(memory[self]) == ISSUED)
#define is_slot_open (is_member[self] && !has_entry[self] && !is_issued && OWN_VOTE != CLOSED && !is_undecided[self])
#ifdef RELEASE_BEFORE_ISSUE_IS_LOGGED
#define is_issue_logged true
#elif defined(THREE_HOLDERS) && !defined(FIRST_HOLDER_SUFFICES)
#define is_issue_logged (acknowledged[NEXT] == OWN_VOTE && acknowledged[THIRD] == OWN_VOTE || get_ballot(disk[self]) == ISSUED)
#else
#define is_issue_logged (acknowledged[0] == OWN_VOTE || get_ballot(disk[self]) % 2 == 1)
#endif
#ifdef WITNESS_APPLIES_BOUNDARY
#define applies_boundary true
#else
#define applies_boundary (!is_witness)
#endif

inline apply_boundary(vote) {
	d_step { is_member[self] && plans & 1 << vote ->
		is_resumed[self] = true;
		if
		:: vote != NONE && is_slot_open && applies_boundary -> accept_vote(OWN_BALLOT, vote)
		:: else
		fi
	}
}

inline accept_forwarded(sender) {
	d_step { is_slot_open && is_resumed[self] && forwarded[sender] != NONE ->
		accept_vote(OWN_BALLOT + REPLICATED, forwarded[sender])
	}
}

inline release_vote(vote) {
	released = released | vote;
	is_released_by_survivor = is_released_by_survivor || !HAS_WITNESS && self != lossy;
	assert(released != 3)
}

/* A query shows that both peers hold a vote, or that a key holder has issued it. */
inline adopt_winner(sender) {
	d_step { !is_witness && is_member[self] && !is_issued && acknowledged[sender] != NONE &&
			(has_entry[self] -> OWN_VOTE != acknowledged[sender] : OWN_VOTE != NONE) &&
			(acknowledged[3 - self - sender] == acknowledged[sender] ||
			memory[sender] == make_record(ISSUED, acknowledged[sender])) ->
#ifdef WINNER_IS_NOT_LOGGED
		release_vote(acknowledged[sender])
#else
		accept_vote(OWN_BALLOT + REPLICATED, acknowledged[sender])
#endif
	}
}

/* In a d_step, the first option that is enabled applies. */
inline join_epoch() {
	choose_vote(self);
	best = (memory[self] == CLOSED && (HAS_WITNESS -> get_ballot(best) % 2 == 0 : may_be_outranked) &&
		COUNT_LOGS(hides_vote) > 1 -> CLOSED : best);
#ifndef PEERS_OVERRULE_OWN_LOG
	if
	:: best == CLOSED && get_ballot(memory[self]) <= OWN_BALLOT
	:: get_ballot(memory[self]) < OWN_BALLOT && get_ballot(memory[self]) >= get_ballot(best) -> best = NONE
	:: get_ballot(memory[self]) > OWN_BALLOT && get_ballot(memory[self]) > get_ballot(best) -> best = memory[self]
	:: else
	fi;
#endif
	is_log_repaired = is_log_repaired || is_log_lost && self == lossy;
	is_member[self] = true;
	is_resumed[self] = epoch == 1;
	forwarded[self] = NONE;
	acknowledged[self] = NONE;
	if
	:: is_issued
	:: best == CLOSED -> is_undecided[self] = true; memory[self] = (memory[self] == NONE -> CLOSED : memory[self])
#ifndef OWN_VOTE_STAYS_DROPPED
	:: get_ballot(memory[self]) == OWN_BALLOT && get_ballot(best) < OWN_BALLOT -> accept_vote(OWN_BALLOT, OWN_VOTE)
#endif
	:: best == NONE
#ifdef PEER_PROOF_WITHOUT_VOTES
	:: else -> memory[self] = CLOSED
#else
	:: get_ballot(best) < OWN_BALLOT -> memory[self] = best | make_record(REPLICATED, NONE)
	:: else -> accept_vote(OWN_BALLOT + REPLICATED, get_vote(best))
#endif
	fi
}

proctype run_replica(byte self) {
end:
	do
	:: d_step { self != 2 && is_slot_open && is_resumed[self] -> accept_vote(OWN_BALLOT, self + 1) }
	:: accept_forwarded(NEXT)
	:: accept_forwarded(THIRD)
	:: adopt_winner(NEXT)
	:: adopt_winner(THIRD)
	:: apply_boundary(NONE)
	:: apply_boundary(1)
	:: apply_boundary(2)
	:: d_step { is_member[self] ->
		disk[self] = memory[self];
		acknowledged[self] = (has_entry[self] || is_issued -> OWN_VOTE : NONE);
		is_log_lost = is_log_lost && !(self == lossy && is_log_repaired);
		is_log_repaired = is_log_repaired && is_log_lost
	}
	:: d_step { !is_witness && has_entry[self] && acknowledged[self] == OWN_VOTE &&
			(acknowledged[NEXT] == OWN_VOTE || acknowledged[THIRD] == OWN_VOTE) ->
		memory[self] = make_record(ISSUED, OWN_VOTE)
	}
	:: d_step { is_issued && is_issue_logged -> release_vote(OWN_VOTE) }
	:: atomic {
		is_member[self] = false;
		is_resumed[self] = false;
		has_entry[self] = false;
		is_undecided[self] = false;
		is_log_repaired = is_log_repaired && self != lossy;
		if
		:: self == lossy -> disk[self] = NONE; is_log_lost = true
		:: skip
		fi;
		memory[self] = disk[self]
	}
	:: d_step { !is_member[self] && is_member[NEXT] && is_member[THIRD] ->
		join_epoch();
		best = NONE
	}
	/* The other two found an epoch. */
	:: d_step { epoch < EPOCHS && !is_member[0] && !is_member[1] && !is_member[2] ->
		epoch++;
		plans = 0;
		is_member[NEXT] = true;
		is_member[THIRD] = true;
		forwarded[0] = NONE; forwarded[1] = NONE; forwarded[2] = NONE;
		acknowledged[0] = NONE; acknowledged[1] = NONE; acknowledged[2] = NONE
	}
	/* A resume reads the logs of the other two. */
	:: d_step { epoch > 1 && !is_resumed[NEXT] && !is_resumed[THIRD] && (!is_log_lost || self == lossy) ->
		choose_vote(self);
		plans = plans | 1 << get_vote(best);
		best = NONE
	}
#ifdef THREE_HOLDERS
	:: d_step { epoch > 1 && !is_resumed[0] && !is_resumed[1] && !is_resumed[2] ->
		choose_vote_of_all_logs();
		plans = plans | 1 << get_vote(best);
		best = NONE
	}
#endif
#ifdef SUCCESSIVE_LOSSES
	:: d_step { !is_log_lost && self != lossy -> lossy = self; is_released_by_survivor = false }
#endif
	od
}

init {
	select (lossy : 0 .. 2);
	atomic { run run_replica(0); run run_replica(1); run run_replica(2) }
}
