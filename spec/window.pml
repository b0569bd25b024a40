/*
 * Grants for windows of rounds. It follows internal/signer/safety/grant.go and grantstore.go, and treats a cluster as
 * one process.
 *
 * The rounds of a height form windows. Window 0 belongs to the processes that a claim has unfenced. In any other, a
 * process signs only with grants of over 2/3, and an attester grants each window to one process. A skip needs no
 * grant, so windows open whoever holds them. Process 0 is the original. Process 1 is its clone, process 2 its restart,
 * and both have halt proofs. No message between them ever arrives.
 *
 * An attester keeps its grants in its log. Of the four, a liar grants everything, as does one that runs 0.4.0. A cloned
 * one has a log for each side, and a restored one can lose any grant.
 */

/* All windows of one height, and the first two of the next. */
#define WINDOWS 3
#define SLOTS (WINDOWS + 2)
#define NOBODY 0
#define CLOSED 9
#ifndef RESTARTS
#define RESTARTS 2
#endif
/* Bit masks of attesters. */
#ifndef LIARS
#define LIARS 8
#endif
#ifndef CLONED
#define CLONED 0
#endif
#ifndef RESTORED
#define RESTORED 0
#endif
#define has(mask, index) (((mask) >> (index)) & 1)
#define is_quorum(mask) (has(mask, 0) + has(mask, 1) + has(mask, 2) + has(mask, 3) >= 3)

/* A slot is a window of a height. All up to open_slot have opened, and only that one is still granted. */
byte open_slot;
/* By attester, the process plus one that has its grant of open_slot. The last four are the memories of clones. */
byte grantee[8];
byte grants[3];
/* By process, the slots whose grants it has completed, and by slot, the process plus one that has signed. */
byte held_slots[3], signer[SLOTS];
bool is_running[3] = false;
byte restart_count;
bool has_split, is_stalled;

#define memory(attester, process) grantee[attester + 4 * (has(CLONED, attester) && process == 1)]
#define may_grant(attester, process) (has(LIARS, attester) || memory(attester, process) == NOBODY)
#define is_first_window(slot) ((slot) % WINDOWS == 0)

#if defined(ORIGINAL_NEEDS_NO_GRANT)
#define may_sign(process, slot) (process == 0 || has(held_slots[process], slot))
#elif defined(LATER_HEIGHTS_OPEN)
#define may_sign(process, slot) (is_first_window(slot) && (process == 0 || slot > 0) || has(held_slots[process], slot))
#else
#define may_sign(process, slot) (is_first_window(slot) && process == 0 || has(held_slots[process], slot))
#endif

inline request_grant(attester, process) {
	if
	:: may_grant(attester, process) ->
		memory(attester, process) = process + 1;
		grants[process] = grants[process] | 1 << attester
	:: else
	fi;
	held_slots[process] = held_slots[process] | is_quorum(grants[process]) << open_slot
}

inline open_next_slot() {
	has_split = has_split || grants[0] != 0 && grants[1] != 0 && !is_quorum(grants[0]) && !is_quorum(grants[1]);
	open_slot++;
	for (index : 0 .. 7) { grantee[index] = NOBODY };
	for (index : 0 .. 2) { grants[index] = 0 };
	index = 0
}

init {
	byte attester, process, slot, index;
	is_running[0] = true;
	is_running[1] = true;
	do
	:: atomic {
		select(process : 0 .. 2);
		select(attester : 0 .. 3);
		if
		:: is_running[process] && !is_first_window(open_slot) -> request_grant(attester, process)
		:: else
		fi;
		process = 0; attester = 0
	}
	/* A process may sign in any window that has opened, long after the next. */
	:: atomic {
		select(process : 0 .. 2);
		select(slot : 0 .. open_slot);
		if
		:: is_running[process] && may_sign(process, slot) ->
#ifdef PROBE_CLONE_SIGNS_AFTER_SPLIT
			assert(process != 1 || !has_split);
#endif
			assert(signer[slot] == NOBODY || signer[slot] == process + 1);
			signer[slot] = process + 1
		:: else
		fi;
		process = 0; slot = 0
	}
	:: atomic { restart_count < RESTARTS ->
		restart_count++;
		select(attester : 0 .. 3);
#ifdef RESTART_CLOSES_WINDOW
		/* Not built: the attester trusts no log, and grants no window that can have opened. */
		grantee[attester] = CLOSED;
#else
		grantee[attester] = (has(RESTORED, attester) -> NOBODY : grantee[attester]);
#endif
		attester = 0
	}
	:: d_step { is_running[0] -> is_running[0] = false; is_running[2] = true }
	:: d_step { open_slot < WINDOWS -> open_next_slot() }
	:: break
	od;
	/* The faults end: the clone stops, and the liar is silent. The key must get the next window that needs grants. */
	atomic {
		process = (is_running[0] -> 0 : 2);
#ifndef SKIP_NEEDS_GRANT
		open_next_slot();
		if
		:: is_first_window(open_slot) -> open_next_slot()
		:: else
		fi;
#endif
		for (attester : 0 .. 3) {
			if
			:: !has(LIARS, attester) -> request_grant(attester, process)
			:: else
			fi
		};
		is_stalled = !has(held_slots[process], open_slot);
		assert(!is_stalled)
	}
}
