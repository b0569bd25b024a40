/*
 * Three designs that Haltsafe does not use, beside its own, under the same faults (counterexamples 15 to 17).
 *
 * Three replicas decide one slot; replicas 0 and 1 hold the key. Without RAFT, RESERVATION or
 * LOAD_ON_FIRST_USE the design is that of internal/signer/replication, reduced to what these schedules need:
 * replication.pml has the peer proof. One of these defines selects the schedule:
 *
 *   FREEZE    Any one replica stops at any moment. One vote is requested, and must be signed before a timeout fires.
 *   FAILURE   The same, but timeouts fire. The chain is halted, so the vote of this height must still be signed.
 *   ROLLBACK  Two conflicting votes are requested, and the disks of replicas 1 and 2 roll back.
 *   RACE      Two conflicting votes are requested, and nothing fails.
 *
 * No schedule may release both votes. With CHECK_DURABILITY a released vote must be durable on a majority.
 */

#define NOBODY 3
#define KEY_HOLDERS 2
#if defined(FREEZE) || defined(FAILURE)
#define VOTES 1
#else
#define VOTES 2
#endif

/* Sets of votes are bit masks. */
#define has(votes, vote) (((votes) >> (vote)) & 1)
byte accepted[3], durable[3];
byte released;
byte stopped = NOBODY;
bool is_fenced[3];

#define is_running(index) (stopped != index && !is_fenced[index])
#define is_durable_on_majority(vote) (has(durable[0], vote) + has(durable[1], vote) + has(durable[2], vote) >= 2)
#ifdef FREEZE
#define may_time_out false
#else
#define may_time_out true
#endif

inline release(vote) {
#ifdef CHECK_DURABILITY
	assert(is_durable_on_majority(vote));
#endif
	released = released | 1 << vote;
	assert(released != 3)
}

#if defined(RAFT)
/* A log of one entry. A leader appends in its term, and a candidate needs a log as recent as its voter's. */
#define LAST_TERM 3
byte term[3] = 1, entry_term[3];
bool is_leader[3] = { true, false, false };

#define may_elect(voter) (voter != self && is_running(voter) && term[voter] <= term[self] && entry_term[voter] <= entry_term[self])
inline elect(voter) {
	term[self]++;
	term[voter] = term[self];
	is_leader[self] = true;
	is_leader[voter] = false;
	entry_term[self] = (durable[self] != 0 -> term[self] : 0)
}
#define may_replicate(follower) (follower != self && is_running(follower) && term[follower] <= term[self] && !has(released, vote))
inline replicate(follower) {
	term[follower] = term[self];
	is_leader[follower] = false;
	durable[follower] = durable[self];
	entry_term[follower] = term[self];
	release(vote)
}
/* With one replica stopped, a timeout fires only while the others have no leader. */
#define has_leader ((is_leader[0] && is_running(0)) || (is_leader[1] && is_running(1)))
#define may_campaign (may_time_out && is_running(self) && self < KEY_HOLDERS && term[self] < LAST_TERM && (VOTES == 2 || !has_leader))
#define is_leading (is_running(self) && is_leader[self])

proctype handle_vote(byte self; byte vote) {
end:
	do
	:: d_step { is_leading && durable[self] == 0 -> durable[self] = 1 << vote; entry_term[self] = term[self] }
	:: d_step { is_leading && has(durable[self], vote) && may_replicate(1 - self) -> replicate(1 - self) }
	:: d_step { is_leading && has(durable[self], vote) && may_replicate(2) -> replicate(2) }
	:: d_step { may_campaign && may_elect(1 - self) -> elect(1 - self) }
	:: d_step { may_campaign && may_elect(2) -> elect(2) }
	od
}

/* A Raft replica trusts its disk. */
inline roll_back(index) {
	durable[index] = 0; entry_term[index] = 0; term[index] = 1; is_leader[index] = false
}

#elif defined(RESERVATION)
/* A key holder makes a range of heights durable on a majority, and then signs them from memory. Nobody else
 * can know what it has signed, so a timeout lets another holder reserve only the heights above that range. */
byte owner = NOBODY;

proctype handle_vote(byte self; byte vote) {
end:
	do
	:: d_step { is_running(self) && self < KEY_HOLDERS && owner == NOBODY -> owner = self }
	:: d_step { is_running(self) && owner == self && accepted[self] == 0 -> accepted[self] = 1 << vote; release(vote) }
	od
}

#else
#define holds_vote(index) (is_running(index) && has(durable[index], vote))

proctype handle_vote(byte self; byte vote) {
#ifdef LOAD_ON_FIRST_USE
	/* A request that finds no state in memory reads the disk, and then checks against what it has read. */
	byte loaded;
	d_step { is_running(self) -> loaded = accepted[self] }
#define is_slot_open (loaded == 0 && !has(accepted[self], vote))
#else
#define is_slot_open (accepted[self] == 0)
#endif
end:
	do
	:: d_step { is_running(self) && is_slot_open -> accepted[self] = accepted[self] | 1 << vote }
	:: d_step { is_running(self) && has(accepted[self] & ~durable[self], vote) -> durable[self] = durable[self] | 1 << vote }
	:: d_step { self < KEY_HOLDERS && !has(released, vote) && holds_vote(self) && (holds_vote(1 - self) || holds_vote(2)) -> release(vote) }
	/* The peer proof. */
	:: d_step { is_fenced[self] && is_running((self + 1) % 3) && is_running((self + 2) % 3) ->
		is_fenced[self] = false;
		/* Bit 2 is no vote: it only closes the slot. */
		accepted[self] = (accepted[(self + 1) % 3] | accepted[(self + 2) % 3] -> 4 : 0)
	}
	od
}

inline roll_back(index) {
	accepted[index] = 0; durable[index] = 0; is_fenced[index] = true
}
#endif

init {
	byte index, vote;
	atomic {
		for (index : 0 .. 2) {
			for (vote : 0 .. VOTES - 1) {
				run handle_vote(index, vote)
			}
		}
	}
#if defined(FREEZE) || defined(FAILURE)
	atomic { select(index : 0 .. 2); stopped = index }
	timeout;
	assert(released != 0)
#elif defined(ROLLBACK)
	d_step { roll_back(1) }
	d_step { roll_back(2) }
#elif !defined(RACE)
#error "define FREEZE, FAILURE, ROLLBACK or RACE"
#endif
}
