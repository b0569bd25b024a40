# A new node refused transactions for 3,600 blocks

**Found by.** A model that wrote none of the code, testing the fix for replays with an external application.

**Symptom.** A node that joined by a snapshot, behind peers that retain 100 blocks, refused every submission. No release had this.

**Cause.** It waited for missing blocks that no peer had.

**Fix.** It [copies their hashes](replay-after-snapshot.md) instead. A first fix counted such blocks as pruned, which let their
transactions execute again.

**Test.** `TestNewNodeAcceptsTransactionsIfPeersHavePrunedItsGap`, through the binary.

**Cost.** Such a node refuses until the copy ends.
