/*
 * The veto (internal/signer/safety/halt.go; internal/signer/session/recovery/veto.go).
 *
 * Process 1 is a clone of process 0 with the same identity, and starts at any time. Process 0 is fenced, or a
 * member under the claim of H+1, or under those of both H and H+1. The property is that they never both sign at
 * one height. The fault model assumes that a challenge and its veto arrive before the rounds that the halt proof
 * has burned end. They may arrive after the proof itself.
 */

#define FENCED 0
#define CLAIMED_NEXT 1
#define CLAIMED 2
#define RESUMED 3
#define other (1 - self)

byte membership[2];
bool is_running[2], has_asked[2], is_vetoed[2], is_burned[2];
/* By requester: its challenge is on the way to the other process, or a veto is on the way back. */
bool is_challenge_in_flight[2], is_veto_in_flight[2];
/* A fenced process answers the challenge of its clone with its own request. */
bool is_request_in_flight[2];
/* The node of process 0 need not see the halt. */
bool sees_live_chain;
/* The claim in force lists process 0, whose node lags. */
bool has_unseen_claim;
byte higher_nonce_owner;
byte observed_signer = 255;

#ifdef ONLY_CURRENT_MEMBER_VETOES
#define is_member(process) (membership[process] >= CLAIMED)
#else
#define is_member(process) (membership[process] != FENCED)
#endif

#ifdef NO_VETO_FOR_UNSEEN_CLAIM
#define is_listed(process) is_member(process)
#else
#define is_listed(process) (is_member(process) || (process == 0 && has_unseen_claim))
#endif

#if defined(NO_VETO)
#define vetoes(process) false
#elif defined(FENCED_DOES_NOT_VETO)
#define vetoes(process) is_listed(process)
#else
#define vetoes(process) (is_listed(process) || (!is_vetoed[process] && higher_nonce_owner == process))
#endif

#ifdef NO_VETO_ON_LIVE_CHAIN
#define reads_challenges(process) (process == 1 || !sees_live_chain)
#else
#define reads_challenges(process) true
#endif

#ifdef VETO_AFTER_BURNED_ROUNDS
#define may_end_burn true
#else
#define may_end_burn (!is_challenge_in_flight[self] && !is_request_in_flight[self] && !is_veto_in_flight[self])
#endif

proctype replica(byte self) {
	is_running[self] = true;
end:
	do
	:: d_step { membership[self] < CLAIMED && !has_asked[self] ->
		has_asked[self] = true;
		is_challenge_in_flight[self] = is_running[other]
	}
	:: d_step { is_challenge_in_flight[other] ->
		is_challenge_in_flight[other] = false;
		is_veto_in_flight[other] = is_veto_in_flight[other] || reads_challenges(self) && vetoes(self);
#ifndef NO_COUNTER_REQUEST
		is_request_in_flight[self] = membership[self] < CLAIMED
#endif
	}
	:: d_step { is_request_in_flight[other] ->
		is_request_in_flight[other] = false;
		is_veto_in_flight[other] = is_veto_in_flight[other] || vetoes(self)
	}
	:: d_step { membership[self] < CLAIMED && has_asked[self] && !is_vetoed[self] ->
		membership[self] = (membership[self] == FENCED -> RESUMED : CLAIMED);
		is_burned[self] = true
	}
	:: d_step { is_veto_in_flight[self] ->
		is_veto_in_flight[self] = false;
		is_vetoed[self] = true;
#ifndef VETO_DOES_NOT_REFENCE
		membership[self] = (membership[self] == RESUMED -> FENCED : membership[self])
#endif
	}
	:: d_step { self == 0 && has_unseen_claim -> has_unseen_claim = false; membership[0] = CLAIMED }
	:: d_step { is_burned[self] && may_end_burn -> is_burned[self] = false }
	:: d_step { membership[self] != FENCED && !is_burned[self] && observed_signer != self ->
#ifdef PROBE_CLONE_SIGNS
		assert(self != 1 || !is_vetoed[0]);
#endif
		assert(observed_signer == 255);
		observed_signer = self
	}
	od
}

init {
	byte initial_membership;
	select(initial_membership : FENCED .. CLAIMED);
	select(higher_nonce_owner : 0 .. 1);
	if
	:: sees_live_chain = initial_membership == CLAIMED
	:: has_unseen_claim = initial_membership == FENCED
	:: skip
	fi;
	atomic { membership[0] = initial_membership; is_running[0] = true; run replica(0); run replica(1) }
}
