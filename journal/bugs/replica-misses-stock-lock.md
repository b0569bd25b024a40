# A replica that had missed a stock key's precommit prevoted against it

**Found by:** a model that wrote none of the code, testing the fix of bug 35.

**Symptom:** A replica lost a split precommit slot during a short cut. It then signed its standby's votes for another
block, and a chain on which the key had 40% forked.

**Cause:** Only the node's own replica applied the lock, and it knew only the precommits that it had accepted.

**Fix:** A replica learns the lock from a peer's rival vote or refusal. A forwarded prevote names the round of the lock
that its sender has considered, and a peer with a later lock refuses it.

**Test:** `signer/lease` `TestReplicaThatMissedThePrecommitKeepsTheLock`. `test/stock` `TestLoserOfSplitPrecommitKeepsTheLock`.

**Cost:** A refused prevote leaves its slot without a vote on that replica, as a lost split does.
