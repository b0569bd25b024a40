/*
 * One attester's memory of grants, which window.pml takes as given. It follows internal/signer/safety/grantstore.go and
 * the refusals of internal/signer/protocol/grant.go.
 *
 * Two processes request ranges of windows at any height, in any order, so a request may also come late. The attester
 * retains the last windows of the last heights, and closes what it drops. Its answer names only the highest window of
 * the range that it refuses, and the requester counts the windows above that one.
 */

#define HEIGHTS 3
#define WINDOWS 3
#define STORED_HEIGHTS 2
#define STORED_WINDOWS 2
#define NOBODY 0
#define at(height, window) ((height) * WINDOWS + (window))

/* The process plus one that the attester has stored, and the one that has counted its answer. */
byte stored[HEIGHTS * WINDOWS], counted[HEIGHTS * WINDOWS];
byte highest_height, highest_window[HEIGHTS];

#define is_height_dropped(height) ((height) + STORED_HEIGHTS <= highest_height)
#define is_window_dropped(height, window) ((window) + STORED_WINDOWS <= highest_window[height])
#define is_dropped(height, window) (is_height_dropped(height) || is_window_dropped(height, window))

inline store_grant(height, window, process) {
	highest_height = (height > highest_height -> height : highest_height);
	highest_window[height] = (window > highest_window[height] -> window : highest_window[height]);
	stored[at(height, window)] = (stored[at(height, window)] == NOBODY -> process + 1 : stored[at(height, window)])
}

#if defined(DROPPED_WINDOW_IS_OPEN)
#define is_held(height, window, process) \
	(!is_height_dropped(height) && (is_window_dropped(height, window) || stored[at(height, window)] == process + 1))
#elif defined(DROPPED_HEIGHT_IS_OPEN)
#define is_held(height, window, process) \
	(is_height_dropped(height) || !is_window_dropped(height, window) && stored[at(height, window)] == process + 1)
#else
#define is_held(height, window, process) (!is_dropped(height, window) && stored[at(height, window)] == process + 1)
#endif

#ifdef REFUSAL_OF_ONE_WINDOW
#define is_refused(window) ((window) + 1 == refusal_end)
#else
#define is_refused(window) ((window) < refusal_end)
#endif

init {
	byte process, height, first, last, window, refusal_end;
	do
	:: atomic {
		select(process : 0 .. 1);
		select(height : 0 .. HEIGHTS - 1);
		select(first : 0 .. WINDOWS - 1);
		select(last : first .. first + STORED_WINDOWS - 1);
		last = (last < WINDOWS -> last : first);
		for (window : first .. last) { store_grant(height, window, process) };
		for (window : first .. last) { refusal_end = (is_held(height, window, process) -> refusal_end : window + 1) };
		for (window : first .. last) {
			if
			:: !is_refused(window) ->
#ifdef PROBE_RANGE_OUTLASTS_REFUSAL
				assert(refusal_end == 0);
#endif
				assert(counted[at(height, window)] == NOBODY || counted[at(height, window)] == process + 1);
				counted[at(height, window)] = process + 1
			:: else
			fi
		};
		/* The contents of dropped windows are never read again. */
		for (window : 0 .. HEIGHTS * WINDOWS - 1) {
			stored[window] = (is_dropped(window / WINDOWS, window % WINDOWS) -> NOBODY : stored[window])
		};
		process = 0; height = 0; first = 0; last = 0; window = 0; refusal_end = 0
	}
	:: break
	od
}
