/*
 * The memory of one attester with three replicas (internal/signer/safety: attesterstate.go, attestation.go, carry.go).
 *
 * handover.pml assumes an attester that orders a source's asks against a target's claim. This model checks
 * that a cluster does so, although each challenge reaches any subset of its replicas, one replica
 * is restored, replicas are replaced or added, and the attester's own key migrates, in a halt or on a live chain. The properties:
 *
 *   - The source and the target never both count the attester, the target as uncontested.
 *   - Once the target has counted it as storing the claim, no challenge that starts later counts for the source.
 */

#define READS 2
#define NOBODY 3

/* What a replica holds of the claim. It is contested if an ask came first. */
#define NO_CLAIM 0
#define UNCONTESTED 1
#define CONTESTED 2
#define NO_REPLY 3

/* A challenge is a set of these. */
#define ASK 1
#define CLAIM 2

#define get_maximum(a, b) ((a) > (b) -> (a) : (b))

typedef Memory {
	bool is_asked;
	byte claim
}
Memory replicas[3];
hidden Memory merged;
byte restored_index = NOBODY;
bool has_migrated, has_migrated_live;
/* A replica is leaving once it has signed the claim of a live migration, whose target holds carried_claim. */
bool is_leaving[3];
byte carried_claim;
/* A claim admits a replaced or added replica without a peer proof. This is the bit mask of the peers whose pending
 * claims it has not received. */
byte awaited_peers[3];
bool has_new_replica;
#ifdef GROWTH
#define is_running(index) (index == 0 || has_new_replica)
#else
#define is_running(index) true
#endif

typedef Read {
	byte challenge;
	bool is_after_stored;
	byte claims[3] = NO_REPLY;
	bool is_from_leaving[3];
	bool is_from_awaiting[3];
	bool is_after_restore[3] /* whether the reply's table has the restored replica's new incarnation */
}
Read reads[READS];

bool has_helped_source, is_stored, is_uncontested;
hidden byte cursor, reported;

inline store_claim(memory, received) {
	memory.claim = (memory.claim == NO_CLAIM && memory.is_asked -> CONTESTED : get_maximum(memory.claim, received))
}

/* Adds the whole memory of another replica. */
inline merge_memory(other) {
	if
	:: other.claim != NO_CLAIM -> store_claim(merged, other.claim)
#ifndef MERGE_IGNORES_EARLIER_ASK
	/* The other replica may have attested to that ask before the claim reached a majority. */
	:: other.claim == NO_CLAIM && other.is_asked && merged.claim != NO_CLAIM -> merged.claim = CONTESTED
#endif
	:: else
	fi;
	merged.is_asked = merged.is_asked || other.is_asked
}

inline merge_pair(first, second) {
	merged.is_asked = false;
	merged.claim = NO_CLAIM;
	merge_memory(replicas[first]);
	merge_memory(replicas[second])
}

inline end_read(ended) {
	ended.challenge = 0;
	ended.is_after_stored = false;
	for (cursor : 0 .. 2) {
		ended.claims[cursor] = NO_REPLY;
		ended.is_from_leaving[cursor] = false;
		ended.is_from_awaiting[cursor] = false;
		ended.is_after_restore[cursor] = false
	}
}

#define read reads[self]

inline reply(index) {
	if
	:: read.challenge & CLAIM -> store_claim(replicas[index], UNCONTESTED)
	:: else
	fi;
	replicas[index].is_asked = replicas[index].is_asked || (read.challenge & ASK);
	read.claims[index] = replicas[index].claim;
#ifndef LEAVING_REPLICA_STORES
	read.is_from_leaving[index] = is_leaving[index] && replicas[index].claim != NO_CLAIM;
#endif
#ifndef AWAITING_REPLICA_COUNTS
	read.is_from_awaiting[index] = awaited_peers[index] != 0;
#endif
	read.is_after_restore[index] = restored_index != NOBODY
}

#ifdef NO_TABLE_CHECK
#define name_each_other(first, second) true
#else
#define name_each_other(first, second) (read.is_after_restore[first] == read.is_after_restore[second] || restored_index == 3 - first - second)
#endif
#define may_attest(first, second) (read.claims[first] != NO_REPLY && read.claims[second] != NO_REPLY && name_each_other(first, second))
#ifdef STORED_ON_ONE_REPLICA
#define is_on_majority(first, second) (reported != NO_CLAIM)
#else
#define is_on_majority(first, second) (read.claims[first] != NO_CLAIM && read.claims[second] != NO_CLAIM)
#endif

/* The reply of the third replica can only keep either side from counting the attestation. A majority with a replica that
 * awaits a peer attests as restored. That completes no proof beside the third of the power that has not stored the claim. */
inline attest(first, second) {
	reported = get_maximum(read.claims[first], read.claims[second]);
	if
	:: reported == NO_CLAIM && (read.challenge & ASK) && !read.is_from_awaiting[first] && !read.is_from_awaiting[second] ->
#ifdef PROBE_NEW_REPLICA_COUNTS
		assert(!has_new_replica || first + second == 3);
#endif
		assert(!read.is_after_stored);
		has_helped_source = true
	:: is_on_majority(first, second) && !read.is_from_leaving[first] && !read.is_from_leaving[second] ->
		is_stored = true;
		is_uncontested = is_uncontested || (reported == UNCONTESTED && !has_migrated_live && !has_new_replica)
	:: else
	fi;
#ifdef PROBE_UNCONTESTED_AFTER_RESTORE
	assert(!(is_uncontested && restored_index != NOBODY));
#endif
	assert(!(has_helped_source && is_uncontested));
	end_read(read);
	skip
}

/* A read that is never completed stands for a lost one. Its writes stay. */
proctype reader(byte self) {
end:
	do
	:: d_step { read.challenge == 0 -> read.challenge = ASK; read.is_after_stored = is_stored }
	:: d_step { read.challenge == 0 -> read.challenge = CLAIM }
	:: d_step { read.challenge == 0 -> read.challenge = ASK | CLAIM }
	:: d_step { read.challenge != 0 && read.claims[0] == NO_REPLY -> reply(0) }
	:: d_step { read.challenge != 0 && read.claims[1] == NO_REPLY && is_running(1) -> reply(1) }
	:: d_step { read.challenge != 0 && read.claims[2] == NO_REPLY && is_running(2) -> reply(2) }
	:: d_step { !is_running(1) && may_attest(0, 0) -> attest(0, 0) }
	:: d_step { may_attest(0, 1) -> attest(0, 1) }
	:: d_step { may_attest(0, 2) -> attest(0, 2) }
	:: d_step { may_attest(1, 2) -> attest(1, 2) }
	:: d_step { read.challenge != 0 -> end_read(read); skip }
	od
}

inline adopt_merged(index) {
	replicas[index].is_asked = merged.is_asked;
	replicas[index].claim = merged.claim
}

/* first and second are the two replicas whose memories are merged, in that order. */
proctype merger(byte first; byte second) {
end:
	do
	/* The third replica is wiped, and rejoins by peer proof. Indexes are symmetric, so it is replica 0. */
	:: d_step { restored_index == NOBODY && first + second == 3 -> restored_index = 0; merge_pair(first, second); adopt_merged(restored_index) }
	/* The two retire, and hand over to a new cluster. A retired replica's replies count for nothing. */
	:: d_step { !has_migrated && reads[0].challenge == 0 && reads[1].challenge == 0 ->
		has_migrated = true;
		merge_pair(first, second);
#ifdef HANDOVER_WITHOUT_MEMORY
		merged.is_asked = false;
		merged.claim = NO_CLAIM;
#endif
		adopt_merged(0); adopt_merged(1); adopt_merged(2)
	}
	od
}

#ifdef LIVE_WITHOUT_MEMORY
#define is_carried(index) true
#elif defined(AWAITING_REPLICA_MIGRATES)
#define is_carried(index) (replicas[index].claim == NO_CLAIM || carried_claim != NO_CLAIM)
#else
#define is_carried(index) (awaited_peers[index] == 0 && (replicas[index].claim == NO_CLAIM || carried_claim != NO_CLAIM))
#endif

/* The target gets the pending claims, but not the asks, which continue until its claim is in force. */
proctype live_migration(byte index) {
end:
	do
	:: d_step { !has_migrated -> carried_claim = get_maximum(carried_claim, replicas[index].claim) }
	:: d_step { !has_migrated && is_carried(index) -> is_leaving[index] = true }
	/* A halt has interrupted the migration, and a node hands the key over, so that the target can store claims. */
	:: d_step { is_leaving[index] && is_leaving[(index + 1) % 3] && reads[0].challenge == 0 ->
		has_migrated = true;
		merge_pair(index, (index + 1) % 3);
		for (cursor : 0 .. 2) {
			adopt_merged(cursor);
			awaited_peers[cursor] = 0;
			is_leaving[cursor] = false
		}
		carried_claim = NO_CLAIM
	}
	:: d_step { is_leaving[0] + is_leaving[1] + is_leaving[2] >= 2 && reads[0].challenge == 0 && reads[1].challenge == 0 ->
		has_migrated = true;
#ifndef LATER_CUSTODIAN_IS_UNCONTESTED
		has_migrated_live = true;
#endif
		for (cursor : 0 .. 2) {
			replicas[cursor].is_asked = false;
			replicas[cursor].claim = carried_claim;
			awaited_peers[cursor] = 0;
			is_leaving[cursor] = false
		}
		carried_claim = NO_CLAIM
	}
	od
}

/* The former replica is revoked before its successor connects, which ends the reads that it has begun. A peer
 * stores the challenge of its own read before it asks the others. */
inline start_empty_replica(index) {
	end_read(reads[0]);
	has_new_replica = true;
	replicas[index].is_asked = false;
	replicas[index].claim = NO_CLAIM;
	awaited_peers[index] = 7 - (1 << index)
}

#ifdef ONE_PEER_SUFFICES
#define get_received_mask(sender) 7
#else
#define get_received_mask(sender) (1 << sender)
#endif
inline receive_claims(receiver, sender) {
	awaited_peers[receiver] = awaited_peers[receiver] & ~get_received_mask(sender);
	if
	:: replicas[sender].claim != NO_CLAIM -> store_claim(replicas[receiver], replicas[sender].claim)
	:: else
	fi
}

/* To replace a replica while another awaits it is to lose the logs of a majority. */
#define may_replace (awaited_peers[0] + awaited_peers[1] + awaited_peers[2] + is_leaving[0] + is_leaving[1] + is_leaving[2] == 0)
proctype new_replica(byte index) {
end:
	do
#ifdef GROWTH
	:: d_step { !has_new_replica -> start_empty_replica(1); start_empty_replica(2) }
#else
	:: d_step { may_replace && (index == 0 || has_new_replica) -> start_empty_replica(index) }
#endif
	:: d_step { has_new_replica -> receive_claims(index, (index + 1) % 3) }
	:: d_step { has_new_replica -> receive_claims(index, (index + 2) % 3) }
	od
}

init {
	atomic {
#if defined(REPLACEMENT) || defined(GROWTH)
		run new_replica(0); run new_replica(1); run new_replica(2);
#endif
#ifdef LIVE_MIGRATION
		run reader(0); run live_migration(0); run live_migration(1); run live_migration(2)
#elif defined(REPLACEMENT) || defined(GROWTH)
		run reader(0)
#else
		run reader(0); run reader(1);
		run merger(0, 1); run merger(1, 0); run merger(0, 2); run merger(2, 0); run merger(1, 2); run merger(2, 1)
#endif
	}
}
