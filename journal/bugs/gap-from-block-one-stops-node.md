# A node with a gap from block 1 could not replace its application

**Found by:** a model that wrote none of the code, testing the tools of operators.

**Symptom:** After the application lost its state, every start failed with a wrong application hash at height 0.

**Cause:** A regression from keeping history across a snapshot. The store also kept the state that stands in until
`InitChain`, and the replay compared with it before it met the gap. The same state kept a wiped node from following its
application in a halt at height 1.

**Fix:** The handshake checks for the next block before `InitChain`, and the state of height 0 comes from a peer, with
its proof.

**Test:** `TestEmptiedApplicationAwaitsPeersBelowAGapFromBlockOne`,
`TestFollowApplicationToHeightOneStoresTheStateOfInitChain`.
