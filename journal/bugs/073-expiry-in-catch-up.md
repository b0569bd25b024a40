# Accepted transfers expired without a chance to commit

**Found by.** A model that wrote none of the code, testing long cuts and takeovers.

**Symptom.** After a cut of 700 blocks, every transfer was `expired`. After a takeover, transfers whose predecessors waited at another
holder were dropped as `nonce_gap`.

**Cause.** Age counted every block, and an adopted transaction got the 60 blocks of a client's gap.

**Fix.** Blocks that a node skips, or applies while it is not current, age neither transactions nor backups. An origin renews a backup
before it expires. An adopted gap lasts 600 blocks.

**Test.** `TestMissedBlocksAgeNoTransaction`, `TestAdoptedTransactionWaitsForPredecessorAtAnotherHolder`, and
`TestCatchUpAgesNoAcceptedTransfer` through the binary.
