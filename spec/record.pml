/*
 * What a majority read of three replicas shows (internal/signer/replication: custody.go, membership.go,
 * repair.go; internal/signer/session/attester.go). A handover inherits its state from a majority in the same way.
 *
 * The other models treat a cluster as one process that is continuous, intact or restored. The properties:
 *
 *   - A majority that is continuous holds every vote that the key has signed. So does one that is intact,
 *     unless a replica has been rolled back silently.
 *   - After rollbacks of only one replica, an intact majority exists once all three replicas have exchanged
 *     their records, whatever signatures the network shows.
 *
 * With OMITTED_REPLICA the claim lists no machine for replica 2.
 */

#define RESTORED 1
#define INTACT 2
#define CONTINUOUS 3
#define NOBODY 3
#define LAST_VOTE 3
#ifndef ROLLBACKS
#define ROLLBACKS 1
#endif

/* A set of votes is a bit mask, so one that is numerically below a vote's bit has a lower mark. */
#define get_bit(vote) (1 << (vote - 1))
#define covers(history, vote) ((history) >= get_bit(vote))

typedef Log {
	byte history;
	bool is_restored;
	byte missing /* the position of a signature that a majority lacked, or 0 */
}
Log logs[3];
/* One backup is kept. Any replica can also return to its first log. */
Log backup, first_log;
byte backup_index = NOBODY;
bool is_member[3], is_continuous[3];
byte signed_votes;

byte rollback_count, rolled_back_replicas;
bool has_silent_rollback, is_healed;

#ifdef OMITTED_REPLICA
#define is_listed(index) (index != 2)
#else
#define is_listed(index) true
#endif
#ifdef OMITTED_DOES_NOT_ATTEST
#define may_attest(index) is_listed(index)
#else
#define may_attest(index) true
#endif
#define get_state(index) (is_continuous[index] -> CONTINUOUS : (logs[index].is_restored || logs[index].missing != 0 || !may_attest(index) -> RESTORED : INTACT))
#ifdef BEST_STATE_OF_MAJORITY
#define has_state(first, second, least) (get_state(first) >= least || get_state(second) >= least)
#else
#define has_state(first, second, least) (get_state(first) >= least && get_state(second) >= least)
#endif

inline copy_log(to, from) {
	to.history = from.history; to.is_restored = from.is_restored; to.missing = from.missing
}

inline restart() {
	is_member[self] = false;
	is_continuous[self] = false
}

inline roll_back(is_visible) {
	restart();
	if
	:: backup_index == self -> copy_log(logs[self], backup); copy_log(backup, first_log); backup_index = NOBODY
	:: else -> copy_log(logs[self], first_log)
	fi;
	logs[self].is_restored = logs[self].is_restored || is_visible;
	has_silent_rollback = has_silent_rollback || !is_visible;
	rolled_back_replicas = rolled_back_replicas | (1 << self);
	rollback_count++
}

#define may_accept(index, vote) (!is_healed && is_member[index] && !covers(logs[index].history, vote))
/* Burns keep a key from signing a slot again, and haltproof.pml checks them. */
#define may_sign(vote) (may_accept(self, vote) && may_accept(first, vote) && !covers(signed_votes, vote))
inline sign(vote) {
	logs[self].history = logs[self].history | get_bit(vote);
	logs[first].history = logs[first].history | get_bit(vote);
	signed_votes = signed_votes | get_bit(vote)
}

#define pair_history (logs[self].history | logs[first].history)
#define lacks_signature(vote) ((signed_votes & get_bit(vote)) && !covers(pair_history, vote) && has_state(self, first, INTACT))
inline note_missing(vote) {
	logs[self].missing = vote;
	logs[first].missing = vote
}

#define may_adopt_missing(peer) (logs[peer].missing > logs[self].missing && !covers(logs[self].history, logs[peer].missing))
#ifdef NO_REPAIR
#define may_repair(peer) false
#else
#ifdef NO_MUTUAL_REPAIR
#define complements(peer) (logs[peer].missing == 0)
#else
#define complements(peer) (logs[peer].missing == 0 || (logs[peer].missing < logs[self].missing && covers(logs[self].history, logs[peer].missing)))
#endif
#define may_repair(peer) (logs[self].missing != 0 && !logs[peer].is_restored && complements(peer) && covers(logs[peer].history, logs[self].missing))
#endif
inline repair(peer) {
	logs[self].history = logs[self].history | logs[peer].history;
	logs[self].missing = 0
}

inline complete_peer_proof() {
	is_member[self] = true;
	logs[self].history = logs[self].history | logs[first].history | logs[second].history;
#ifdef PEER_PROOF_TRUSTS_PEERS
	is_continuous[self] = is_continuous[first] || is_continuous[second];
	logs[self].is_restored = false
#else
	is_continuous[self] = is_continuous[first] && is_continuous[second];
	logs[self].is_restored = logs[self].is_restored && (logs[first].is_restored || logs[second].is_restored)
#endif
}

#define is_trusted (has_state(self, first, CONTINUOUS) || (has_state(self, first, INTACT) && !has_silent_rollback))

proctype replica(byte self; byte first; byte second) {
	bool is_incomplete;
end:
	do
	:: d_step { may_sign(1) -> sign(1) }
	:: d_step { may_sign(2) -> sign(2) }
	/* A vote that reaches no majority. */
	:: d_step { may_accept(self, LAST_VOTE) -> logs[self].history = logs[self].history | get_bit(LAST_VOTE) }
	:: d_step { !is_healed && rollback_count < ROLLBACKS && backup_index == NOBODY -> copy_log(backup, logs[self]); backup_index = self }
	:: d_step { !is_healed -> restart() }
	:: d_step { !is_healed && rollback_count < ROLLBACKS -> roll_back(true) }
	:: d_step { !is_healed && rollback_count < ROLLBACKS -> roll_back(false) }
	:: d_step { is_listed(self) && !is_member[self] && is_member[first] && is_member[second] -> complete_peer_proof() }
	/* A halt proof. */
	:: d_step { !is_healed && is_listed(self) && !is_member[self] -> is_member[self] = true }
	:: d_step { lacks_signature(1) -> note_missing(1) }
	:: d_step { lacks_signature(2) -> note_missing(2) }
	:: d_step { may_adopt_missing(first) -> logs[self].missing = logs[first].missing }
	:: d_step { may_adopt_missing(second) -> logs[self].missing = logs[second].missing }
	:: d_step { may_repair(first) -> repair(first) }
	:: d_step { may_repair(second) -> repair(second) }
	:: d_step { is_trusted && (signed_votes & ~pair_history) -> is_incomplete = true; assert(!is_incomplete) }
	od
}

init {
	byte index;
	bool is_stalled;
	atomic {
		for (index : 0 .. 2) {
			is_member[index] = is_listed(index);
			is_continuous[index] = is_listed(index)
		}
		run replica(0, 1, 2); run replica(1, 2, 0); run replica(2, 0, 1)
	}
	d_step { (rolled_back_replicas & (rolled_back_replicas - 1)) == 0 -> is_healed = true; copy_log(backup, first_log); backup_index = NOBODY }
	timeout;
	is_stalled = !has_state(0, 1, INTACT) && !has_state(0, 2, INTACT) && !has_state(1, 2, INTACT);
	assert(!is_stalled)
}
