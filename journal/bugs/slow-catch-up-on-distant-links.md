# A catch-up over distant links was barely faster than the chain

**Found by:** the [record of clients](../decisions/record-runs.md#seeds-41000-to-41033), once, in seed 41033 on `49c7ca9c`. That run had an external application, pruning, 1 s blocks and one-way delays of 10 to 120 ms.

**Symptom:** A validator's node was down for 13 s, and then took 13.7 s for 23 blocks. It refused 7 submissions after the 12 s that the checker allows. The clients lagged by at most 0.024 s.
Its log also has 3 blocks in 9.9 s and 14 in 8.9 s, during other faults, and 15 blocks in 1.1 s.

**Cause:** Not examined.

**Fix:** None was tried.

**Test:** None. It has not been reproduced.
