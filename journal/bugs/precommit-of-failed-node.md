# With vote extensions, a failed node's precommit could not be delivered

**Found by:** the random administration test. A model that wrote none of the signer showed that it was avoidable.

**Symptom:** A stock node failed after its precommit for a block was recorded, and the standby asked for nil. A chain
that needed the vote stayed halted.

**Cause:** Peers accept such a precommit only with an extension, which only the failed node's request had.

**Fix:** The replica keeps that request. After 10 s without a block it sends the vote to the peer ports of all of the
key's nodes.

**Test:** `test/stock` `TestStockNodes`: `PrecommitOfLostNode`, on four versions.

**Rejected:** An empty extension. An application may refuse it, and the standby, which does not verify its own vote,
would then commit the block alone.

**Still open:** The extension is only in the memory of one replica (`test/known/stock_lost_extension.py`). Surviving its
loss takes a replicated write of up to 1 MiB before each precommit.
