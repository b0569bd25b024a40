# A waiting commit got -32603 from a cut-off node

**Found by.** A model that wrote none of the code, cutting off nodes under waiting clients.

**Cause.** Only the refusal at the start of `broadcast_tx_commit` was a server error, on which clients try another node.

**Fix.** So is the end of the wait, if the node no longer follows the chain.

**Test.** `TestWaitingCommitOfIsolatedNodeGetsServerError`.
