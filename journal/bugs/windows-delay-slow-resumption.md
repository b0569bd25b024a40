# A bare quorum on slow links resumes after over 30 s

**Found by:** CI, in one of three runs of `liveness/bare-quorum-slow-links.json` with [round windows](../decisions/round-windows.md#costs). It is open.

**Symptom:** the first commit came 31.2 s after the return, and the second 22 s later. Ten further runs took 20.4 to 28.3 s. Virtual time had shown 30.7 s in one of 34 runs, and 30.2 in one of ten before the windows.

**Cause:** the signers restarted in round 2, so they skipped their way to round 9, at about 2 s a round. The next height, in which their claims were not yet in force, ended in round 8.

**Why the windows stay:** without them a clone can sign twice, which is worse. Not tried: one skip signature for a whole window, which would remove most of those rounds.

**Test:** `TestSmallScenariosPass` still runs the unchanged scenario, whose verdict is then a failure. A single gap of under 40 s is its expected failure, and anything else fails the test.
