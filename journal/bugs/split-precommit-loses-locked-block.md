# Two timestamps of one precommit left a stock key's lock without a block

**Found by:** the model that fixed [the lock of a resume](resume-ignores-shown-lock.md), reading the merge of two records.

**Symptom:** By reading: after both nodes of a key had split a precommit for one block, a peer proof, resume or migration made the key
prevote nil for any node that was not exempt, even one that asked for that block.

**Cause:** A stock lock holds its vote's timestamp, so the merge took the two locks for a conflict.

**Fix:** Locks that differ only in the time keep their block. It has no cost.

**Test:** `signer/protocol` `TestLocksOfOneStockPrecommitKeepTheirBlock`.
