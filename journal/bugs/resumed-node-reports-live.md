# A resumed node reports a live chain at the end of a halt

**Found by.** A model that wrote none of the code, checking the record of clients under random faults.

**How it showed.** A node that was paused or cut off across the last block reported `live` 7 s after it, once the quorum was back.

**Cause.** Only a block from catch-up was dated by its own time. One that the node decided from old votes counted as committed just now.

**Fix.** A decision counts as new only outside a halt, and if no validator has stated that height yet. Any other block is dated by its time, relative to
the last new decision, so the node's own clock cancels out. The node then reports the true `seconds_since_commit`, and `slow` or, if no quorum has answered within the halt timeout, `catching up`.

**Tests.** `TestNodeThatDecidesLastBlockLateReportsItsAge` through the binary, `TestLateBlockWithoutRecentQuorumIsNotServedAsLatest` and `TestLateDecisionIsDatedByItsBlockDespiteWrongWallClock`.

**Cost.** A block that was proposed before a halt and commits after it shows as `slow` until the next one. A proposer's wrong clock shifts the reported age
of its block at late nodes. Without a quorum, a node refuses up to 2.5 s sooner.

A second model found that the first fix missed a pause between deciding and applying a block. A new block is now dated at most 0.5 s after its decision
(`TestPauseAfterDecisionCountsTowardCommitAge`).
