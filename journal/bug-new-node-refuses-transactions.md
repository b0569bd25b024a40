# A new node refused transactions for 3,600 blocks

**Found by.** A model that wrote none of the code, testing the fix for replays with an external application.

**Symptom.** A node that joined by a snapshot, behind peers that retain 100 blocks, refused every submission. No release had this.

**Cause.** It waited for missing blocks that no peer had.

**Fix.** Missing blocks count as pruned once three consecutive repairs have failed, and each time the peers that answered held none of them.
Without any answer the node keeps refusing, and it refuses again as soon as a peer can supply a block.

**Test.** `TestNewNodeAcceptsTransactionsIfPeersHavePrunedItsGap`, through the binary.

**Cost.** Such a node still refuses for about 6 s. Afterwards it cannot recognize bytes from those blocks: see `bug-replay-after-pruning.md`.
