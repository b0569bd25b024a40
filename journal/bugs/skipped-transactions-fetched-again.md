# After a reordered block, every node fetched the next ones

**Found by:** a model, by bisecting a loss of pace in `small-offenders.json` to `ae19923b`. No release had it.

**Symptom:** 0.68 to 0.73 blocks/s in virtual time, against 0.92. Honest blocks after those of a reordering proposer took up to 5 s. We first suspected the timeouts, and then the lanes' rate.

**Cause:** A recipe named no batch whose transactions had all been in committed blocks. But a transaction that precedes its predecessor is skipped, and proposed again.

**Fix:** Such batches stay nameable until they expire. Two seeds then made 0.88 and 0.90 blocks/s, against 0.73 and 0.80 (one run each).

**Test:** `TestNameTransactionsThatACommittedBlockHasSkipped`.
