# A peer with a gap kept others from restoring a snapshot

**Found by:** two models that wrote none of the code, testing the fixes of storage.

**Symptom:** A new node with an external application ran `InitChain` and exited at every start. A node that had lost its
application waited for a block that nobody had.

**Cause:** A regression from keeping gaps: such a peer states a range from block 1, and the node believed it.

**Fix:** Before it decides against a snapshot, the node fetches the block. A first version still waited for a peer's
last block before its gap, which no header proves, so a repair's next block must be available too.

**Test:** `TestRestoreSnapshotOfPeerWithGapFromBlockOne`, `TestRestoreSnapshotIfOnlyThePeersLastBlockIsMissing`.
The rest has [its own fix](sync-into-gap.md).
