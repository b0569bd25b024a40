# Accepted transactions were lost with their origin

**Found by:** models that wrote none of the code, with real processes (POOL-3 to POOL-6, POOL-10, POOL-11, POOL-14, record-4, limits-1, and K24 from the records).

**Symptom:** An origin failed for good, and between 3 and 700 of its accepted transactions never committed, although no other node had crashed. The others had stopped in order during a block or with full lanes,
restarted one at a time, fallen behind, restored a snapshot, or lowered an entry's price. In a halt, a validator with full lanes also accepted no fee.

**Cause:** The copy that permitted the acceptance was in a queue, a receiver or a pool, each of which may discard it.

**Fix:** [Backups](../decisions/backups.md). `data/stream-peers` is now also read if up to two blocks followed the stop.

**Tests:** `TestBackupOutlastsTheOriginsDiskAndACrashOfEveryNode`, those in `backup_test.go` of `pool` and `lane`, `TestOrderlyStopKeepsTheTransactionsOfOtherOrigins`, `TestHighFeePassesLanesThatAHaltHasFilled`.
