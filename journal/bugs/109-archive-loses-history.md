# An archive with an empty store dropped its history

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** After its block store was deleted or lost its first record, or after a wiped archive took a snapshot, old
heights were unavailable for good. Status showed no problem, and peers held the blocks.

**Cause:** `moveStore` pruned whenever the store was at height 0.

**Fix:** An archive always skips, which records the gap that the repair fetches.

**Test:** `TestKeepHistoryAfterPowerLossInRestoreAndRepair`, and `TestArchiveFetchesItsHistoryAfterLosingItsBlockStore`
on real processes. The case "all blocks" of `TestRepairDamageFromPeer` had allowed the loss.

**Cost:** An archive that joins a chain whose first blocks nobody holds reports them as missing for as long as it stays
an archive.
