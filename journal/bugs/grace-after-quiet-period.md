# With 10 s blocks, a restart of the signers alone halts the chain for 32 s

**Found by:** a model that tested on real processes, with one of four validators down.

**Cause:** running nodes collect nothing for the quiet period of 16 s, and the grace period then took as long. The two overlap only if the nodes restart too.

**Fix:** the grace period lasts at most 9 s, since the absent validators that it waits for need no block interval to speak. The reproduction took 26.0 s.

**Undone:** counting it from when a quorum became reachable saved about 1 s on slow links, and did not help here, since a fenced key is not reachable on a live chain.
On every chain it shortened the wait for a slow attester that could reveal a rollback, which that second does not justify.

**Cost:** safety inside the fault model does not depend on the grace period. Beyond it, a validator that could reveal a rollback has 9 s to return where it had up to 16, on chains with intervals above 3 s.

**Test:** `TestSlowChainResumesInTimeIfOnlySignersRestart`.
