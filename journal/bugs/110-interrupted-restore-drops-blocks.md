# A kill at the end of a snapshot restore deleted all blocks

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** The node restarted at the snapshot without its retained blocks, and never fetched the skipped ones.

**Cause:** Whether to keep blocks depended on what peers held, which a restart does not know, so it chose to prune.

**Fix:** `moveStore` keeps them whenever the last one is within `retain_blocks` of the new height, for every caller.
Storing the decision with the restore target would have kept a second case: a node dropped retained blocks if its peers
retained fewer.

**Test:** `TestKeepHistoryAfterPowerLossInRestoreAndRepair` cuts the power at every write, and
`TestNodeKeepsItsBlocksAfterAnInterruptedRestore` runs real processes. `TestRestoreSnapshotOnOldDiskAndRestart` had
asserted the second case.

**Cost:** A node whose peers retain fewer blocks than it does reports the difference as missing, and fails lookups of
unknown hashes, until its own pruning passes the gap.
