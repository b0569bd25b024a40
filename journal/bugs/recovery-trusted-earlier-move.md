# A recovery took an earlier move of a stock key for its own

**Found by:** a model that wrote none of the code, checking [the fix of unrecorded returns](unrecorded-return-of-stock-key.md).

**Symptom:** A key migrated from A to B, was recovered to A, and was recovered to B from a backup of A's home made after the migration.
`key export` then wrote height 32 for a key that had signed 206. In one of three runs, the key file signed a prevote again.

**Cause:** A source home that showed a move to the target made the recovery count as a repetition, so B kept its former lease unchecked.

**Fix:** That exception is gone. Every recovery from another cluster ends a lease that no RPC confirms. Exempting only the records of
recoveries would have left the same fault for a backup made after one.

**Test:** `test/stock` `TestReturnToFormerCluster/EarlierMoveDoesNotKeepLease`.

**Cost:** While no RPC answers, a recovery now also [ends the lease](repeated-recovery-ends-lease.md) of a key whose recovery or
migration to that target has finished.
