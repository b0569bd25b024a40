# A leftover trusted_height blocked the next sync

**Found by:** a model that wrote none of the code, testing chain operations.

**Symptom:** A node that lost `data/` stayed at height 0 once peers had pruned its trusted block.

**Cause:** Only peers could supply the validators of that block.

**Fix:** The node keeps the block's proof outside `data/`, and checks it against `trusted_hash` on each use. A home
without it gets a message with the remedy. A fallback to the ordinary trust rule was rejected: any peer could trigger it
by claiming to have pruned.

**Test:** `TestSyncAgainAfterPeersHavePrunedTrustedBlock`.
