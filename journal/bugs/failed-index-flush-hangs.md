# A failed flush of an index hung the node

**Found by:** a model that wrote none of the code (storage-7).

**Symptom:** With a full disk, or a deleted `event-index/`, and a block of over 32 MiB of entries, the node neither exited nor rebuilt the index, and ignored SIGTERM.

**Cause:** Pebble stalls a write or a flush request until its memtables are flushed. Nothing cancels that wait, and the flush could never succeed.

**Fix:** Pebble's stalls are off. The writers call `indexdb.WaitForCapacity`, which has the same limits and ends with its context. Skipping only the last
flush would have left the same hang in a commit.

**Tests:** `TestFailingDiskEndsMaintenance` with a large batch, and `TestWaitForFlushOfLargeBatch`.
