/*
 * The lock of a stock key, whose requests carry no proof of lock (internal/signer/safety/lease/lock.go and
 * replication/stock_lock.go).
 *
 * Four validators have equal power. One is Byzantine and casts every vote, so two of the other three are a quorum.
 * Validator 0 is the key, with nodes 0 and 1. Those may reconnect at any moment, with or without their data, and
 * follow the lock rule of CometBFT v0.38 while they have it. No two blocks may be committed.
 */

#define ROUNDS 3
#define NONE 0
#define NIL 3
#define validator (node < 2 -> 0 : node - 1)
#define has_quorum(votes, round, value) \
	((votes[3 * round] == value) + (votes[3 * round + 1] == value) + (votes[3 * round + 2] == value) >= 2)
#define is_committed(block) \
	(has_quorum(precommits, 0, block) || has_quorum(precommits, 1, block) || has_quorum(precommits, 2, block))
/* A lock is a round and a block, or zero. */
#define make_lock(round, block) ((round + 1) * 4 + block)
#define get_block(lock) (lock % 4)
#define get_round(lock) (lock / 4 - 1)

byte prevotes[3 * ROUNDS], precommits[3 * ROUNDS];
/* The next open slot of each validator: twice the round, plus one for the precommit. */
byte marks[3];
byte node_locks[4], key_lock;
/* The last request to precommit a block on each node's present connection. */
byte connection_locks[2];
bool has_reconnected, is_forked;

#ifdef NO_LOCK_RULE
#define is_exempt(round) true
#else
#define is_exempt(round) (get_round(key_lock) <= get_round(connection_locks[node]) && get_round(connection_locks[node]) < round)
#endif

#define has_other_polka(round, value) (get_block(node_locks[node]) != value && has_quorum(prevotes, round, value))
#define is_unlocked_in(polka_round, round) (get_round(node_locks[node]) < polka_round && polka_round <= round && \
	(has_other_polka(polka_round, 1) || has_other_polka(polka_round, 2) || has_other_polka(polka_round, NIL)))

inline request_prevote(round, value) {
	/* By symmetry, a polka of round 0 is not for block 2. Any other prevote there is as good as none. */
	d_step { (round > 0 || value == 1) && marks[validator] <= 2 * round && get_round(node_locks[node]) < round &&
			(node_locks[node] == NONE || get_block(node_locks[node]) == value ||
			is_unlocked_in(1, round) || is_unlocked_in(2, round)) ->
		marks[validator] = 2 * round + 1;
		prevotes[3 * round + validator] = (node < 2 && key_lock != NONE && !is_exempt(round) -> get_block(key_lock) : value);
#ifdef PROBE_RESTARTED_NODE_UNLOCKS
		assert(!has_reconnected || node != 0 || key_lock == NONE || prevotes[3 * round] == get_block(key_lock))
#endif
	}
}

/* The node locks, and its request counts, even if the slot is closed. */
inline request_precommit(round, block) {
	d_step { has_quorum(prevotes, round, block) && get_round(node_locks[node]) < round &&
			(node < 2 || marks[validator] <= 2 * round + 1) ->
		node_locks[node] = make_lock(round, block);
		if
		:: node < 2 -> connection_locks[node] = (node_locks[node] > connection_locks[node] -> node_locks[node] : connection_locks[node])
		:: else
		fi;
		if
		:: marks[validator] <= 2 * round + 1 ->
			marks[validator] = 2 * round + 2;
			precommits[3 * round + validator] = block;
			key_lock = (node < 2 -> node_locks[node] : key_lock);
			has_reconnected = has_reconnected && node >= 2
#ifdef LATE_PRECOMMIT_COUNTS
		/* One replica has recorded it, and a peer proof, a resume or a migration completes it below the mark. */
		:: node < 2 && marks[0] > 2 * round + 2 && precommits[3 * round] == NONE ->
			precommits[3 * round] = block;
			key_lock = (node_locks[node] > key_lock -> node_locks[node] : key_lock)
#endif
		:: else
		fi;
		is_forked = is_committed(1) && is_committed(2);
		assert(!is_forked)
	}
}

inline run_round(round) {
	if
	:: request_prevote(round, 1)
	:: request_prevote(round, 2)
	:: request_prevote(round, NIL)
	:: request_precommit(round, 1)
	:: request_precommit(round, 2)
	fi
}

proctype run_node(byte node) {
end:
	do
	:: run_round(0)
	:: run_round(1)
	:: run_round(2)
	/* A new connection. A node without its data may ask for anything, which includes all that one with its data does. */
	:: d_step { node < 2 ->
		node_locks[node] = NONE;
#ifndef EXEMPTION_OUTLASTS_CONNECTION
		connection_locks[node] = NONE;
#endif
#ifdef PROBE_RESTARTED_NODE_UNLOCKS
		has_reconnected = has_reconnected || node == 0
#endif
	}
	od
}

init {
	atomic { run run_node(0); run run_node(1); run run_node(2); run run_node(3) }
}
