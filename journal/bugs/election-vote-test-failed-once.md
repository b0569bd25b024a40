# The test of the first election vote failed once (open)

**Found by:** one run of all of `test/stock` on three saturated cores, shortly before commit `62aabf3e`.

**Symptom:** `TestFirstNilElectionVoteMatchesEarlierRelease` failed after 3.3 s. An output filter discarded its message.

**Attempt:** 202 further runs passed, 150 of them six at a time beside other tests. The cause is unknown, and the test is unchanged.
