# A node without data/ never offered its old application a snapshot

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** Once peers had pruned the external application's height, the node stayed at height 0.

**Cause:** Only the built-in application fell back to a snapshot.

**Fix:** Any application gets one above its height.

**Test:** `TestOfferSnapshotToApplicationBelowPrunedBlocks`.
