# A snapshot test could miss its trigger

**Found by:** CI, on a loaded host.

**Symptom:** `TestValidatorOfHaltedChainReplacesStalledSnapshot` failed once, because the node synced without trying the stalled snapshot. 240 repetitions passed.

**Cause:** Nothing ordered the two offers. The first poll probably reached only the peer with the working snapshot.

**Fix:** That peer lists its snapshot only after the other has refused a chunk. The assertions are unchanged.

**Test:** The same. It now includes the 10 s until a second poll.
