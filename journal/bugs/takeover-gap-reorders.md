# A refused transaction split a backlog that was taken over

**Found by:** a model that wrote none of the code, checking the fix of [the takeover's order](takeover-reorders.md).

**Symptom:** An origin was killed with a backlog, of which the holder's `CheckTx` refused one transaction. Write 59 executed before write 2.
A write that the holder accepted after the takeover passed the backlog too.

**Cause:** Since each origin has its own chain, an adopted transaction was linked only to its stated predecessor, and to nothing if that
was not in the pool. The holder's own chain ignored the adopted ones.

**Fix:** Without its stated predecessor, a transaction follows the latest one adopted from its origin. The file keeps the link to a refused
predecessor that it holds. A submission follows the latest adopted transaction, unless one of the node's own is pending.

**Test:** `TestTakeoverLinksAcrossARefusedOrDroppedTransaction`, `TestSubmissionAfterATakeoverFollowsTheBacklog`.

**Open:** A transaction names one predecessor, so a submission can pass an adopted backlog if the holder also has its own or a third node's
(`test/known/order_after_failover.py`). One chain for all origins caused the earlier bug, and several predecessors need a protocol change.
The file does not name origins, so a gap is not bridged if the holder lacks that transaction and restarts before the takeover.

**Cost:** After a takeover, the holder's new transactions wait for the adopted backlog. A rewrite of the file hashes each backup.
