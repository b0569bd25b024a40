# An election never ended if most precommits were late

**Found by:** a model that wrote none of the code, testing the fix of bug 34.

**Symptom:** With 70% of the precommits late, the key had no lease after 500 blocks and 42 committed votes. Another
model saw 131 blocks on a healthy chain, where the key's missed proposals caused the gaps.

**Cause:** Only the last 24 votes were kept, and the first after each gap does not count. The kind also changed after
seven heights without a vote, which caused more gaps.

**Fix:** 60 votes are kept, and the kind changes after nine heights.

**Test:** `signer/lease` `TestElectionEndsIfMostPrecommitsAreLate`.

**Cost:** 20 votes must still be committed. The table has the median and the 99th percentile of 300 simulated elections,
in blocks.

| The kind changes | 15% late | 70% late | 75% nil | 60% nil, 20% late |
|---|---|---|---|---|
| After seven heights | 81, 114 | 441, 730 | 106, 192 | 176, 281 |
| After nine | 81, 104 | 336, 566 | 100, 170 | 173, 284 |
| Only after a gap | 80, 100 | 270, 475 | 109, 249 | 192, 330 |
