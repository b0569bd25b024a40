# A bare quorum on slow links resumes after over 30 s

**Found by:** CI, in one of three runs of `liveness/bare-quorum-slow-links.json` with [round windows](../decisions/round-windows.md#costs). It is narrowed, and open.

**Symptom:** the first commit came 31.2 s after the return, and the second 22 s later. Ten further runs took 20.4 to 28.3 s. Virtual time had shown 30.7 s in one of 34 runs, and 30.2 in one of ten before the windows.

**Cause:** the signers restarted in round 2, so they skipped their way to round 9, at about 2 s a round. The next height, in which their claims were not yet in force, ended in round 8.

**Narrowed:** with [shorter windows](../decisions/window-ranges.md), a restart in a stalled height skips at most three rounds, as one in round 0 does, and keeps the next height's windows.
In the seed that shows it, the first commit went from 26.8 to 18.6 s, and the second from 21.7 to 13.2 s. `TestRestartInStalledHeightCostsThreeRounds` guards that.

**Left:** the ordinary resumption of this scenario has little margin, and had little before the windows. It took 21.7 to 28.0 s in 18 virtual runs, and 19.6 to 29.3 s in 13 real runs on busy cores, with a median of 22.2 s.
One skip for a whole window was examined, and is either unsafe for signers of 0.4.0 or can fence them for good. The decision has the timeline and the other options.

**Test:** `TestSmallScenariosPass` still runs the unchanged scenario, whose verdict is then a failure. A single gap of under 40 s is its expected failure, and anything else fails the test.
