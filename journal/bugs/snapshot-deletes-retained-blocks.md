# A snapshot deleted the blocks that a node had to retain

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** A node with a longer window than its peers was stopped until they had pruned its next block. After the
restore it had lost all its blocks, and reported no problem.

**Cause:** It kept them only if a connected peer could fill the gap.

**Fix:** That of 110-interrupted-restore-drops-blocks.md: the node's own `retain_blocks` decides.

**Test:** `TestRestoreSnapshotOnOldDiskAndRestart`.
