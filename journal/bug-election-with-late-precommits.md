# An election never ended if most precommits were late

**Found by:** a model that wrote none of the code, testing the fix of bug 34.

**Symptom:** With 70% of the precommits late, the key had no lease after 500 blocks and 42 committed votes.

Another model saw 131 blocks on a healthy chain, where the key's missed proposals caused the gaps.

**Cause:** Only the last 24 votes were kept, and the first after each gap does not count. The kind also changed after
seven heights without a vote, which caused more gaps.

**Fix:** 60 votes are kept, and the kind changes only after a gap.

**Test:** `signer/lease` `TestElectionEndsIfMostPrecommitsAreLate`.

**Cost:** 20 votes must still be committed. At that loss, 200 simulated elections took a median of 275 blocks, and two
took over 500.
