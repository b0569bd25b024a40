/*
 * Vetoes between clusters (internal/signer/safety: replacement.go, halt.go; internal/signer/session/recovery/veto.go).
 *
 * Cluster 0 holds the claim in force, and was stated to be dead. It may be running, or start again at any time.
 * Clusters 1 and 2 replace it, and their index is their tag. The property is that at most one of the three signs at a
 * height. As in veto.pml, a request and its vetoes arrive before the rounds that the halt proof has burned end.
 */

#define CLUSTERS 3
#define LOST 0

#define STOPPED 0
#define FENCED 1
#define RESUMED 2
#define CLAIMED 3
#define VETOED 4

#define NO_VETO 0
#define BY_FENCED_REPLACEMENT 1
#define BY_MEMBER_OR_LISTED_KEY 2

byte phase[CLUSTERS];
bool is_burned[CLUSTERS];
/* By requester and responder. A counter-request carries the requester's nonce, and gets no counter-request itself. */
#define get_link(requester, responder) (CLUSTERS * (requester) + (responder))
bool is_challenge_in_flight[9], is_request_in_flight[9];
byte veto_in_flight[9];
byte observed_signer = 255;

#define is_idle(link) (!is_challenge_in_flight[link] && !is_request_in_flight[link] && veto_in_flight[link] == NO_VETO)
#define are_requests_answered (is_idle(get_link(self, first)) && is_idle(get_link(self, second)))

#if defined(ONLY_REPLACEMENT_OBEYS)
#define must_obey(veto, author) (self != LOST && (veto == BY_MEMBER_OR_LISTED_KEY || author > self))
#elif defined(LOST_IGNORES_FENCED_REPLACEMENT)
#define must_obey(veto, author) (veto == BY_MEMBER_OR_LISTED_KEY || (self != LOST && author > self))
#elif defined(NO_TAG_ORDER)
#define must_obey(veto, author) (veto == BY_MEMBER_OR_LISTED_KEY || self == LOST)
#elif defined(MEMBER_IGNORES_FENCED_REPLACEMENT)
#define must_obey(veto, author) (veto == BY_MEMBER_OR_LISTED_KEY || (phase[self] == FENCED && author > self))
#else
#define must_obey(veto, author) (veto == BY_MEMBER_OR_LISTED_KEY || self == LOST || author > self)
#endif

inline answer_request(requester) {
	if
	:: phase[self] == RESUMED || phase[self] == CLAIMED || (self == LOST && phase[self] == FENCED && has_higher_nonce[requester]) ->
		veto_in_flight[get_link(requester, self)] = BY_MEMBER_OR_LISTED_KEY
	:: self != LOST && phase[self] == FENCED && veto_in_flight[get_link(requester, self)] == NO_VETO ->
		veto_in_flight[get_link(requester, self)] = BY_FENCED_REPLACEMENT
	:: else
	fi
}

inline receive_challenge(requester) {
	is_challenge_in_flight[get_link(requester, self)] = false;
	answer_request(requester);
#ifndef NO_COUNTER_REQUEST
	is_request_in_flight[get_link(self, requester)] = phase[self] == FENCED
#endif
}

inline receive_request(requester) {
	is_request_in_flight[get_link(requester, self)] = false;
	answer_request(requester)
}

inline receive_veto(author) {
	phase[self] = (must_obey(veto_in_flight[get_link(self, author)], author) -> VETOED : phase[self]);
	veto_in_flight[get_link(self, author)] = NO_VETO
}

/* By replacement: the lost cluster has drawn the higher nonce. */
bool has_higher_nonce[CLUSTERS];

proctype cluster(byte self, first, second) {
end:
	do
	:: d_step { phase[self] == STOPPED ->
		phase[self] = FENCED;
		is_challenge_in_flight[get_link(self, first)] = phase[first] != STOPPED;
		is_challenge_in_flight[get_link(self, second)] = phase[second] != STOPPED
	}
	:: d_step { is_challenge_in_flight[get_link(first, self)] -> receive_challenge(first) }
	:: d_step { is_challenge_in_flight[get_link(second, self)] -> receive_challenge(second) }
	:: d_step { is_request_in_flight[get_link(first, self)] -> receive_request(first) }
	:: d_step { is_request_in_flight[get_link(second, self)] -> receive_request(second) }
	:: d_step { veto_in_flight[get_link(self, first)] != NO_VETO -> receive_veto(first) }
	:: d_step { veto_in_flight[get_link(self, second)] != NO_VETO -> receive_veto(second) }
	:: d_step { phase[self] == FENCED -> phase[self] = RESUMED; is_burned[self] = true }
	:: d_step { is_burned[self] && are_requests_answered -> is_burned[self] = false }
	:: d_step { (phase[self] == RESUMED || phase[self] == CLAIMED) && !is_burned[self] && observed_signer != self ->
#ifdef PROBE_LOWER_TAG_SIGNS
		assert(self != 1 || phase[LOST] != VETOED || phase[2] != VETOED);
#endif
		assert(observed_signer == 255);
		observed_signer = self
	}
	od
}

init {
	byte choices;
	select(choices : 0 .. 7);
	atomic {
		phase[LOST] = (choices & 1 -> CLAIMED : STOPPED);
		has_higher_nonce[1] = choices >> 1 & 1;
		has_higher_nonce[2] = choices >> 2;
		run cluster(0, 1, 2); run cluster(1, 0, 2); run cluster(2, 0, 1)
	}
}
