# The test of commands under faults took an old frame for a repaired link

**Found by:** CI, in `TestEveryCommandKeepsItsRulesUnderFaults/site_cut/replace`, and then in 1 of 160 runs.

**Symptom:** After the repair, the test saw every replica hear its peers. The repeated command then said that `a` does not hear `b`.

**Cause:** The test. A peer counts as heard for a second after its last frame. After a cut of just under a second, that still held, and it expired before the new connection. With such cuts forced, 8 of 160 runs failed.

**Fix:** The test checks the peers only a second after the repair. Its assertions are unchanged, and 409 of 409 runs passed on busy cores.
