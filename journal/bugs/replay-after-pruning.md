# An external application executed pruned bytes again

**Found by.** The model that fixed the replay of retained bytes.

**Symptom.** A committed transaction was resent after its node had pruned the block and restarted. An application without nonces executed it twice.

**Cause.** The node knew only the transactions of its retained blocks.

**Fix.** Before a block is pruned, a background task syncs 16 bytes of each transaction's hash to a LevelDB in `data/blocks/hashes`. Submissions
search it after the blocks. If it cannot be opened, pruning and submissions wait, and consensus goes on.

The database also takes retained blocks, 256 at a time, and a submission searches only the later ones. It had read one index for each
segment: 16 ms for 1,000 segments, which is 16 GiB or 47 days of empty blocks. `tx`, `tx_status` and `block_by_hash` still do, on the RPC's workers.
At first a file kept the recorded height across restarts. A check by another model then deleted LevelDB's journal, which it does not notice, and a
retained transaction executed twice (`TestLostJournalHidesNoRetainedTransaction`). So the database itself
[lists the recorded heights](replay-after-snapshot.md).

**Test.** `TestExternalApplicationExecutesPrunedBytesOnce` through the binary, `TestPrunedHashesSurviveRestartsAndDamage`, `TestUnrecordedBlocksAreNotPruned`,
`TestSubmissionSearchesOnlyUnrecordedBlocks`.

**Cost.** About 45 bytes for each transaction, for good, and pruning is one block later. The built-in application records nothing.

**Rejected.** Keeping the segments' index files: their 48 bits would refuse new transactions, and a search would grow without bound.
Pebble ends the process on a failed write. LevelDB's default repair rebuilt a damaged table into one on which reads panic.
