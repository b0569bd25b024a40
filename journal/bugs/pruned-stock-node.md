# A signer could not follow a CometBFT node that had just pruned

**Found by:** a model that wrote none of the code, by reading. A test against an emulated RPC confirmed it.

**Symptom:** The node's earliest block was the one after the signer's last verified block. Every poll then failed until the chain had grown
by ten blocks, so in a halt the key got no lease.

**Cause:** The verifier read the previous block's commit, which the node had pruned.

**Fix:** It starts a new window of commits at the node's earliest block, as after any other gap.

**Test:** `TestFollowNodeThatHasPrunedTheVerifiedBlock`.
