/*
 * Accept, release and the peer proof within the group of one claim
 * (internal/signer/safety: record.go, vote.go, membership.go).
 *
 * Processes 0 to 2 are the members that the claim lists. Each further process starts fenced, with
 * an empty disk, at any replica index and at any time. No process is ever forced to stop, so a
 * further process stands for a restart, a restore and a clone alike. A process's number is its
 * incarnation. Nodes send either of two conflicting votes to any process.
 */

#ifndef RESTARTS
#define RESTARTS 2
#endif
#define PROCESSES (3 + RESTARTS)

/* Vote 0 is a precommit for X in round 0. Vote 1 is another precommit in that slot or, with
 * LOCK_CONFLICT, a prevote for Y in round 1 with no proof of lock. */
#ifdef LOCK_CONFLICT
#define get_position(vote) (1 + vote)
#else
#define get_position(vote) 1
#endif

/* Sets of votes are bit masks. A record's mark and lock follow from the votes that it has seen. */
#define has(votes, vote) ((votes >> vote) & 1)
#define get_mark(votes) (has(votes, 1) -> get_position(1) : (has(votes, 0) -> get_position(0) : 0))
#ifdef NO_LOCK_RULE
#define violates_lock(votes, vote) false
#else
#define violates_lock(votes, vote) (vote == 1 && has(votes, 0))
#endif
#ifdef NO_MARK
#define is_above_mark(votes, vote) true
#else
#define is_above_mark(votes, vote) (get_position(vote) > get_mark(votes))
#endif

typedef Reply {
	bool is_present;
	byte sender;
	byte third; /* the sender's table entry for the replica that is neither it nor the joiner */
	byte history
}

typedef Process {
	byte index;
	bool is_member;
	byte history;  /* votes that raised the mark and the lock, merged ones included */
	byte accepted;
	byte durable;
	byte table[3];
	Reply replies[3];
	/* Acknowledgements addressed to this process, by sender. They stay in the network for ever. */
	byte acknowledged[PROCESSES]
#ifdef NO_ACKNOWLEDGEMENT_DROP
	; byte counted
#endif
}

Process processes[PROCESSES];
byte released;
hidden byte sender_cursor, receiver_cursor, vote_set;

#define self processes[_pid]
#define is_registered(holder, process) (processes[holder].table[processes[process].index] == process)

#ifdef NO_RECEIVER_INCARNATION
#define is_addressed(sender, receiver) true
#else
#define is_addressed(sender, receiver) is_registered(sender, receiver)
#endif
#ifdef NO_SENDER_INCARNATION
#define is_counted(sender, receiver) true
#else
#define is_counted(sender, receiver) is_registered(receiver, sender)
#endif

#ifdef MERGE_ONLY_DURABLE
#define get_shared_history(peer) (processes[peer].history & ~(processes[peer].accepted & ~processes[peer].durable))
#else
#define get_shared_history(peer) processes[peer].history
#endif

#define get_held_votes(process, offset) \
	processes[process].acknowledged[processes[process].table[(processes[process].index + offset) % 3]]
#define get_closed_votes(votes) ((is_above_mark(votes, 0) -> 0 : 1) | (is_above_mark(votes, 1) -> 0 : 2))
/* In a closed slot a member releases what its peers hold. A vote that a key holder calls issued is released already. */
#ifdef CLOSED_SLOT_ON_ONE_PEER
#define get_peer_votes(process) (get_held_votes(process, 1) | get_held_votes(process, 2))
#else
#define get_peer_votes(process) (get_held_votes(process, 1) & get_held_votes(process, 2))
#endif

/* Sends every acknowledgement and releases every signature that the rules allow. Doing so at once
 * loses no behavior, because neither ever disables another step. */
inline acknowledge_and_release() {
	for (sender_cursor : 0 .. PROCESSES - 1) {
		for (receiver_cursor : 0 .. PROCESSES - 1) {
			if
			:: processes[sender_cursor].index != processes[receiver_cursor].index ->
				vote_set = processes[receiver_cursor].acknowledged[sender_cursor];
				vote_set = vote_set | (is_addressed(sender_cursor, receiver_cursor) -> processes[sender_cursor].durable : 0);
				processes[receiver_cursor].acknowledged[sender_cursor] = vote_set;
				vote_set = (processes[receiver_cursor].is_member && is_counted(sender_cursor, receiver_cursor) -> vote_set : 0);
#ifdef NO_ACKNOWLEDGEMENT_DROP
				/* A replica counts an acknowledgement only for a vote that it has accepted. */
				vote_set = (vote_set & processes[receiver_cursor].accepted) | processes[receiver_cursor].counted;
				processes[receiver_cursor].counted = vote_set;
#endif
				released = released | (vote_set & processes[receiver_cursor].durable)
			:: else
			fi
		}
	}
	for (receiver_cursor : 0 .. PROCESSES - 1) {
		vote_set = get_peer_votes(receiver_cursor) & get_closed_votes(get_shared_history(receiver_cursor));
		released = released | (processes[receiver_cursor].is_member -> vote_set : 0)
	}
	assert(released != 3)
}

#define may_accept(vote) (self.is_member && !has(self.accepted, vote) && is_above_mark(self.history, vote) && !violates_lock(self.history, vote))

inline accept_vote(vote) {
	self.accepted = self.accepted | (1 << vote);
	self.history = self.history | (1 << vote);
	acknowledge_and_release()
}

#ifdef NO_INCARNATION_ORDER
#define may_register(peer) true
#else
#define may_register(peer) (_pid >= processes[peer].table[self.index])
#endif
#define may_join(peer) (peer < PROCESSES && _pid >= 3 && processes[peer].is_member && processes[peer].index != self.index && may_register(peer))
#define reply_of(peer) self.replies[processes[peer].index]

/* The peer registers this incarnation and replies in one step. The reply may be used arbitrarily late. */
inline join_peer(peer) {
	processes[peer].table[self.index] = _pid;
	if
	:: !self.is_member ->
		reply_of(peer).is_present = true;
		reply_of(peer).sender = peer;
		reply_of(peer).third = processes[peer].table[3 - self.index - processes[peer].index];
		reply_of(peer).history = get_shared_history(peer)
	:: else
	fi;
	acknowledge_and_release()
}

#define first self.replies[(self.index + 1) % 3]
#define second self.replies[(self.index + 2) % 3]
#ifdef NO_TABLE_CROSS_CHECK
#define name_each_other true
#else
#define name_each_other (first.third == second.sender && second.third == first.sender)
#endif

inline clear_reply(reply) {
	reply.is_present = false; reply.sender = 0; reply.third = 0; reply.history = 0
}

inline complete_peer_proof() {
	self.table[(self.index + 1) % 3] = first.sender;
	self.table[(self.index + 2) % 3] = second.sender;
	self.history = first.history | second.history;
#ifdef MERGE_ADOPTS_VOTES
	self.accepted = self.history;
#endif
	self.is_member = true;
	clear_reply(first);
	clear_reply(second);
	acknowledge_and_release()
}

byte started_count;

active [PROCESSES] proctype replica() {
	atomic {
		started_count == _pid;
		if
		:: _pid < 3 -> self.index = _pid
		:: _pid >= 3 -> self.index = 0
		/* Replica indexes are symmetric, so a process need not skip an unused one. */
		:: _pid >= 4 -> self.index = 1
		:: _pid >= 5 -> self.index = 2
		fi;
		self.table[1] = 1;
		self.table[2] = 2;
		self.table[self.index] = _pid;
		self.is_member = _pid < 3;
		started_count++
	}
	started_count == PROCESSES;
end:
	do
	:: d_step { may_accept(0) -> accept_vote(0); skip }
	:: d_step { may_accept(1) -> accept_vote(1); skip }
	:: d_step { self.durable != self.accepted -> self.durable = self.accepted; acknowledge_and_release(); skip }
	:: d_step { may_join(0) -> join_peer(0); skip }
	:: d_step { may_join(1) -> join_peer(1); skip }
	:: d_step { may_join(2) -> join_peer(2); skip }
	:: d_step { may_join(3) -> join_peer(3); skip }
	:: d_step { may_join(4) -> join_peer(4); skip }
#if RESTARTS > 2
	:: d_step { may_join(5) -> join_peer(5); skip }
#endif
	:: d_step { !self.is_member && first.is_present && second.is_present && name_each_other -> complete_peer_proof(); skip }
#ifdef TRUST_DISK
	/* The restored disk has the claim's table, and peers cannot tell the process from its predecessor. */
	:: d_step { !self.is_member ->
		self.is_member = true;
		processes[(self.index + 1) % 3].table[self.index] = _pid;
		processes[(self.index + 2) % 3].table[self.index] = _pid
	}
#endif
#ifdef PROBE_REJOINED_RELEASE
	:: assert(_pid < 3 || (self.durable & released) == 0 || processes[3].durable == 0 || processes[4].durable == 0)
#endif
	od
}
