# A halt test failed for lack of status samples

**Found by:** CI, on a host with twelve runnable threads a core.

**Symptom:** `TestPromisesHoldThroughHalts` failed once with "no node reported halt 1". It had 141 status answers, instead of about 1,600.

**Cause:** Probably the recorder: each status request waited for a balance and all new blocks, for up to 3 s of a 4 s window. The failure was not reproduced.

**Fix:** Statuses have their own loop. The faults, windows and checks are unchanged.

**Test:** `TestPromisesHoldThroughHalts`.
