/*
 * One slot of a stock key through peer proofs and resumes (internal/signer/lease/boundary.go,
 * safety/privval_votes.go and replication/stock.go).
 *
 * The key holders' nodes ask for different votes. Replicas crash at any moment, and one of them may lose its log each
 * time. The slot must get at most one signature, and the logs of any majority must determine a vote that is safe to
 * sign, because a stock chain cannot skip the slot.
 */

#define WITNESS 2
#define EPOCHS 3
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
byte memory[3], disk[3];
/* The votes in each replica's messages of this epoch. They can arrive until its successor has a peer proof. */
byte forwarded[3], acknowledged[3];
/* Bit n is set if a resume of this epoch has planned vote n. */
byte plans;
byte best;
bool is_stalled;

inline choose_vote(absent) {
#define FIRST memory[(absent == 0 -> 1 : 0)]
#define SECOND memory[(absent == WITNESS -> 1 : WITNESS)]
	best = (get_ballot(SECOND) > get_ballot(FIRST) -> SECOND : FIRST);
	is_stalled = get_ballot(best) != ISSUED && (get_vote(FIRST) == CLOSED || get_vote(SECOND) == CLOSED ||
		FIRST != SECOND && get_ballot(FIRST) == get_ballot(SECOND) && absent != WITNESS);
	assert(!is_stalled)
}

inline accept_vote(ballot, vote) {
	memory[self] = make_record(ballot, vote);
	has_entry[self] = true;
	forwarded[self] = (self == WITNESS -> NONE : vote)
}

#define NEXT ((self + 1) % 3)
#define THIRD ((self + 2) % 3)
#define OWN_VOTE get_vote(memory[self])
#define is_issued (get_ballot(memory[self]) == ISSUED)
#define is_slot_open (is_member[self] && !has_entry[self] && !is_issued && OWN_VOTE != CLOSED)
#ifdef RELEASE_BEFORE_ISSUE_IS_LOGGED
#define is_issue_logged true
#else
#define is_issue_logged (acknowledged[0] == OWN_VOTE || get_ballot(disk[self]) % 2 == 1)
#endif
#ifdef WITNESS_APPLIES_BOUNDARY
#define applies_boundary true
#else
#define applies_boundary (self != WITNESS)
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

/* In a d_step, the first option that is enabled applies. */
inline join_epoch() {
	choose_vote(self);
#ifndef PEERS_OVERRULE_OWN_LOG
	if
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
	:: d_step { self != WITNESS && is_slot_open && is_resumed[self] -> accept_vote(OWN_BALLOT, self + 1) }
	:: accept_forwarded(NEXT)
	:: accept_forwarded(THIRD)
	:: apply_boundary(NONE)
	:: apply_boundary(1)
	:: apply_boundary(2)
	:: d_step { is_member[self] ->
		disk[self] = memory[self];
		acknowledged[self] = (has_entry[self] || is_issued -> OWN_VOTE : NONE);
		is_log_lost = is_log_lost && !(self == lossy && is_log_repaired);
		is_log_repaired = is_log_repaired && is_log_lost
	}
	:: d_step { self != WITNESS && has_entry[self] && acknowledged[self] == OWN_VOTE &&
			(acknowledged[NEXT] == OWN_VOTE || acknowledged[THIRD] == OWN_VOTE) ->
		memory[self] = make_record(ISSUED, OWN_VOTE)
	}
	:: d_step { is_issued && is_issue_logged -> released = released | OWN_VOTE; assert(released != 3) }
	:: atomic {
		is_member[self] = false;
		is_resumed[self] = false;
		has_entry[self] = false;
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
	:: d_step { epoch < EPOCHS && !is_member[0] && !is_member[1] && !is_member[WITNESS] ->
		epoch++;
		plans = 0;
		is_member[NEXT] = true;
		is_member[THIRD] = true;
		forwarded[0] = NONE; forwarded[1] = NONE;
		acknowledged[0] = NONE; acknowledged[1] = NONE; acknowledged[WITNESS] = NONE
	}
	/* A resume reads the logs of the other two. */
	:: d_step { epoch > 1 && !is_resumed[NEXT] && !is_resumed[THIRD] && (!is_log_lost || self == lossy) ->
		choose_vote(self);
		plans = plans | 1 << get_vote(best);
		best = NONE
	}
	od
}

init {
	select (lossy : 0 .. 2);
	atomic { run run_replica(0); run run_replica(1); run run_replica(WITNESS) }
}
