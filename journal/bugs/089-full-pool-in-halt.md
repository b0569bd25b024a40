# In a halt, a full pool refused higher fees and kept its gap quota

**Found by.** A model that wrote none of the code, testing halts with full mempools.

**Symptom.** A fee of 1,000,000 got "mempool is full" from a pool at fee 2. Filled gaps still used the quota.

**Cause.** The eviction queue and the gap usage were renewed only by a block.

**Fix.** Each insertion and removal updates both.

**Test.** `TestHigherFeesKeepEvictingWithoutABlock`, `TestClosedGapReleasesItsQuotaWithoutABlock`.

**Rejected.** Rebuilding the queue at each refusal, which sorts 100,000 entries under the mutex.
