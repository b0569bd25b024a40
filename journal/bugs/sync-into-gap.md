# An empty application executed blocks up to a gap

**Found by:** a model that wrote none of the code, testing the fixes of catch-up.

**Symptom:** Peers held blocks 1 to 25 and recent ones. A new node executed the first, its application then rejected every
snapshot, and emptying both repeated that.

**Cause:** The node ran `InitChain` as soon as it could get block 1, from a peer or from its own store.

**Fix:** It first follows the peers' intact ranges downward. A gap counts only if every peer refuses that block and a
header above it satisfies the trust rule, so false ranges cost 5 s at most. An empty application also gets no replay
across a gap in the node's own store, or after a rejected snapshot, whose status now says to empty the application.

**Open:** That first rejection remains for an emptied application of a node that is behind its peers' retention
([since fixed](replay-before-snapshot.md)). Asking peers before every replay would avoid it, but delay each start of an in-memory application.

**Test:** `TestKeepApplicationEmptyBeforeAGap`, `TestFindNoGapBetweenAdjacentRangesOrBelowUnprovenHeight`.

**Cost:** A new node stays at height 0 until the gap is filled or a snapshot is offered.
