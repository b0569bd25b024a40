# A holder kept the only copy for up to 26 blocks, or until it expired

**Found by:** a model that checked clients' records. One rerun of its seed 9015 [lost five accepted transactions](unrepeated-record-violations.md#with-backups-of-transactions), with their origin's disk and, 14 blocks later, three more.

**Symptom:** Every node crashes, and an origin loses its log. The chain resumes, and the transaction stays on one disk for over ten blocks. A script that deletes the holder's backups 8 blocks after the restart lost it.
That is a second disk, so the promise held, but a live chain should restore the redundancy sooner.

**Cause:** The holder treated a lost origin like a live one.

| Case | Its wait |
|---|---|
| Its pool lacks the transaction | 7 blocks. With an external application, 4 more had to pass over it |
| Only the holder kept running, so its pool has it | 12 to 22 blocks, like any other node |
| A faulty node keeps delivering it behind an entry that the proposers lack | Without end, since each delivery restarted the timeout. This was reasoned in [resends](../decisions/resends.md) |

**Fix:** A record is *orphaned* once its origin no longer asks for it, and the holder then resends it on a schedule of its own, which no delivery postpones. [The design](../../docs/design/pool.md#backups) has the rule.

| Option | Result |
|---|---|
| Restore every record after 3 blocks | Not built. Under overload a live origin's entries wait for 2 s, so holders would add repeats to full lanes |
| Wait until the origin reports a new start | Not built. It rarely selects the same holder again, and may never return |
| Orphaned after 3 s of blocks in every case | With blocks of 200 ms it gained nothing: 16 blocks. A restart needs no such wait, since it is no missed probe |
| That for a silent origin, and 3 blocks after a restart of either node | Chosen |

Four validators and an origin ran as real processes, with an external application and blocks of 200 ms. The count starts at the last block before the crash.

| Build | Blocks until the commit | With the holder's backups deleted after 8 blocks |
|---|---|---|
| Before | 13; 15 | Lost |
| After | 8; 9; 7; 7 | Committed after 7 and 8 |

**Cost:** A holder that restarts alone resends its pending records once, as far as the lanes have room. A former holder resends omitted transactions beside their origin, six times before they expire.

**Tests:** `TestHolderResendsTheOnlyCopySoonAfterItsStart`, `TestHolderResendsEarlyOnlyIfTheOriginNoLongerAsksForTheRecord`, `TestHolderResendsFromItsPoolAsEarlyAsTheLostOriginWould` and `TestFaultyDeliveriesPostponeNoResendOfAHolder`.
