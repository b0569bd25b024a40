/*
 * A handover while the validator set changes (internal/signer/safety/storagequorum.go).
 *
 * Each height has one of three validator sets, whose quorums are disjoint. A set is modelled by the honest attester that
 * any two of its quorums share. The source has retired at RETIRED_HEIGHT, and can be restored from before that at any
 * time. The property is that source and target can never both sign the current height.
 */

#define RETIRED_HEIGHT 2
#define LAST_HEIGHT 7

byte height = RETIRED_HEIGHT;
byte previous_set, current_set, next_set;
bool is_stored[3];
byte asked_height[3]; /* of the source's last request before the storage */

bool is_source_member, is_source_dead;
bool is_active;
byte receipt_height; /* of the first storage proof */
byte covered_height = RETIRED_HEIGHT;
bool is_known_storer[3]; /* in the target's memory */

#ifdef NO_DISTANCE_LIMIT
#define is_renewable true
#elif defined(DISTANCE_OF_THREE)
#define is_renewable (height <= covered_height + 3)
#else
#define is_renewable (height <= covered_height + 2)
#endif

#ifdef RENEWAL_IGNORES_REQUESTS
#define has_no_later_request(set) true
#else
#define has_no_later_request(set) (asked_height[set] <= covered_height)
#endif

#ifdef LATE_STORAGE_IS_UNCONTESTED
#define includes_retired_set true
#elif defined(NO_PREVIOUS_SET)
#define includes_retired_set (height <= RETIRED_HEIGHT + 1)
#else
#define includes_retired_set (height == RETIRED_HEIGHT || height == RETIRED_HEIGHT + 1 && (previous_set == current_set || previous_set == next_set))
#endif

#ifdef NO_COVERAGE_CHECK
#define can_target_sign is_active
#else
#define can_target_sign (is_active && (height <= covered_height || is_source_dead))
#endif

inline choose_set(set) {
	if
	:: set = 0
	:: set = 1
	:: set = 2
	fi
}

inline raise_value(value, minimum) {
	value = (value > minimum -> value : minimum)
}

inline prove_halt(proof_height, first_set, second_set) {
	raise_value(asked_height[first_set], proof_height);
	raise_value(asked_height[second_set], proof_height);
	is_source_member = true
}

init {
	choose_set(current_set);
	choose_set(next_set);
end:
	do
	:: atomic { height < LAST_HEIGHT -> height++; previous_set = current_set; current_set = next_set; choose_set(next_set) }
	:: d_step { !is_source_dead && !is_stored[current_set] && !is_stored[next_set] -> prove_halt(height, current_set, next_set) }
	/* The attesters may be one height behind the retirement. */
	:: d_step { !is_source_dead && height == RETIRED_HEIGHT && !is_stored[previous_set] && !is_stored[current_set] ->
		prove_halt(height - 1, previous_set, current_set)
	}
	/* A storage proof. */
	:: d_step {
		is_stored[current_set] = true; is_stored[next_set] = true;
		receipt_height = (receipt_height == 0 -> height : receipt_height);
		is_active = is_active || includes_retired_set && asked_height[current_set] == 0 && asked_height[next_set] == 0;
		if
		:: is_active && is_renewable && has_no_later_request(current_set) && has_no_later_request(next_set) ->
			is_known_storer[current_set] = true; is_known_storer[next_set] = true;
			raise_value(covered_height, height + 1)
		:: else
		fi
	}
	/* The source confirms its retirement against a receipt. */
	:: d_step { receipt_height > 0 && !is_active -> is_source_member = false; is_active = true }
	/* The same after a restore, which has lost the height of the first retirement. */
	:: d_step { receipt_height > 0 && !is_active ->
		is_source_member = false; is_active = true;
#ifdef RECEIPT_WITHOUT_HEIGHT
		covered_height = height
#else
		covered_height = receipt_height
#endif
	}
	/* The target verifies the height. It may skip any. */
	:: d_step { is_active && (height == covered_height + 1 && current_set == previous_set || is_renewable && is_known_storer[current_set]) ->
		raise_value(covered_height, height)
	}
	/* The target restarts. */
	:: d_step { is_known_storer[0] = false; is_known_storer[1] = false; is_known_storer[2] = false }
	/* A true statement of the operator. */
	:: d_step { is_source_dead = true; is_source_member = false }
	:: assert(!(is_source_member && can_target_sign))
#ifdef PROBE_TARGET_SIGNS_IN_OTHER_SET
	:: can_target_sign && !is_source_dead && height == LAST_HEIGHT -> assert(current_set == previous_set)
#endif
	od
}
