# An upgrade replaced the vote extensions of its block, and halted the chain

**Found by:** a model that wrote none of the code, testing external applications.

**Symptom:** After an upgrade of the application at height H, block H committed and H+1 never did.

**Cause:** The restarted node decided H again, and asked the new version for `ExtendVote` and `VerifyVoteExtension` before its migration in `FinalizeBlock`.
The failed answers overwrote the stored quorum of extensions, and nothing can extend a committed height.

**Fix:** Once a height's extensions are stored, the application gets no further call for them. The stored data is signed again if the decision is in another round.

**What remains:** The new version still gets `ProcessProposal` for H. Its rejection does not stop a decided block.

**Test:** `TestRepeatedBlockAsksTheApplicationForNoExtension`. With real processes, the chain continued 3 s after the upgrade.
