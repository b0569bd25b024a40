# Sequences that alternated between origins committed three in 16 blocks

**Found by:** the author of the [resends](../decisions/resends.md#open-problems), a model, by reasoning.

**Symptom:** With an external application, a client spreads 600 sequences over three nodes, and a restarted proposer gets each node's stream as a whole. In a unit test without resends, 24 committed at once, and then 3 in every 16 blocks.

**Cause:** Each retry checked all refused transactions in the order of the pool, in which only one of each stream could pass. After 8 such rounds, the others had used up their prompt retries.

**Fix:** Once a refused transaction passes, the pool checks only the first refused one of each stream, in rounds, while any passes. Those failures do not count as refusals. All 600 then commit in one block, with 1,198 checks.

**What remains:** A stream whose first refused transaction never passes takes no part in those rounds. A transaction with 8 refusals still waits up to 16 blocks, or for a resend, before it starts them.

**Test:** `TestSequencesThatAlternateBetweenOriginsCommitTogether`.
