# An external application executed pruned bytes again

**Found by.** The model that fixed the replay of retained bytes.

**Symptom.** A committed transaction was resent after its node had pruned the block and restarted. An application without nonces executed it twice.

**Cause.** The node knew only the transactions of its retained blocks.

**Fix.** Before a block is pruned, a background task syncs 16 bytes of each transaction's hash to a LevelDB in `data/blocks/hashes`. Submissions
search it after the blocks. If it cannot be opened, pruning and submissions wait, and consensus goes on. Damage costs the pruned hashes of the damaged file.

The database also takes retained blocks, 256 at a time, and a submission searches only the later ones. It had read one index for each
segment: 16 ms for 1,000 segments, which is 16 GiB or 47 days of empty blocks. `tx`, `tx_status` and `block_by_hash` still do, on the RPC's workers.
At first a file kept the recorded height across restarts. An independent check then deleted LevelDB's journal, which it does not notice, and a
retained transaction executed twice (`TestLostJournalHidesNoRetainedTransaction`). So each start now records all retained blocks again, in
the background, and submissions are slower until then. Such a loss of pruned hashes stays unnoticed.

**Test.** `TestExternalApplicationExecutesPrunedBytesOnce` through the binary, `TestPrunedHashesSurviveRestartsAndDamage`, `TestUnrecordedBlocksAreNotPruned`,
`TestSubmissionSearchesOnlyUnrecordedBlocks`.

**Cost.** About 25 bytes for each transaction, for good, and pruning is one block later. The built-in application records nothing.

**Still open.** A node that restores a snapshot lacks the hashes of the blocks that it skips or discards (`test/known/replay_after_snapshot.py`).
So does one whose `data/` was lost or restored, or pruned by an earlier release. A database outside `data/` would lack the blocks of the
downtime, and be lost with the disk. An ABCI snapshot has no list of transactions, and nothing proves a peer's list once the headers are pruned. To that node, old and new
bytes look the same. A search at each proposer would narrow the case to chains whose proposer has also restored, but costs disk
reads for every transaction of the chain.

**Rejected.** Keeping the segments' index files: their 48 bits would refuse new transactions, and a search would grow without bound.
Pebble ends the process on a failed write. LevelDB's default repair rebuilt a damaged table into one on which reads panic.
