# Many keys on a thin link never resume a halted chain

**Found by:** a model that tested on real processes, and wrote none of the code. It is narrowed, and open.

**Symptom:** with 60 or 100 keys and replica links of 5 Mbit/s, no block committed within 59 s of the replicas' restart, and none within 184 s in a longer run.

**Cause:** three repetitions ignored whether the last one had been answered, and together exceeded the link.

| Traffic | Before | Now |
|---|---|---|
| A challenge makes both key holders read each key from a majority, which takes 1.3 s for 100 keys | Every 400 ms. Answers came after the collector had dropped their attempt | The node spaces challenges while two are unanswered, and a collector keeps 16 attempts instead of 4 |
| A fenced replica repeats its Joins, 2 KB with the reply, for each key and peer | Every 250 ms for up to 64 keys, which is 1 MB/s | After five times the latency of the last reply |
| A node polls each key's record every 2 s | It named up to 64 known votes | Those of two heights |

**Result,** as the time to the first commit in virtual time: 13 s with 60 keys at 5 Mbit/s, 24 to 25 s with 100, and 16 to 23 s with 200 at 10 Mbit/s. Eighteen real runs with 100 keys on busy cores took 19.5 to 49.0 s, and eleven of them over 30.

**What failed:** a limit on challenges by the measured latency began only with the first answer, 7 s late. Limiting challenges alone changed nothing, since the Joins filled the link.
Longer intervals between hellos gained nothing beyond noise, and were dropped. Not tried: a Join without the claims that its receiver has, which are most of its bytes.

**Tests:** `TestSlowReplicaOfManyKeysGetsOnlyChallengesThatItCanAnswer` and `TestJoinsRepeatAtEveryHeartbeatOnlyIfRepliesAreFast`. `test/known/thin_signer_link_in_halt.py` is an expected failure for a gap of 30 to 50 s.
