# Rejected proposals filled every disk

**Found by:** a model that wrote none of the code, testing the core.

**Symptom:** While two halves of the power rejected each other's proposals, nodes ran 13 to 22 rounds a second and wrote 29 MiB/s. They died of a full disk, and could not start again.

**Cause:** A round with a polka for nil waits for no timeout, so nothing paced such rounds or shrank their blocks. Each round's block is stored until the height commits.

**Fix:** After four failed proposals in a height, the next is due an interval, at most 1 s, after the last one, and each failure halves the block, down to 8 KiB or one transaction.
A delay by round number would also have slowed the resumption after a halt, whose rounds have no proposal or are slow anyway.

That left about 30 MB an hour, or a whole block a second if `PrepareProposal` keeps blocks large. We had assumed that a bound needs the store to delete pending blocks, in a log that only appends.
But only a precommit needs its block on disk. So a node stores a height's first eight blocks while their prevotes travel, and further ones once they have a polka.

A block that leaves memory unstored is reported to consensus. Otherwise a polka that faulty validators release late would make every proposer repeat a block that nobody holds.

**Cost:** From a height's ninth block on, a precommit waits for one write and sync.

**Tests:** `TestRejectedProposalsBecomeRareAndSmall`, `TestProposerDoesNotRepeatDiscardedBlock`, and `rejected_rounds_fill_disk.py`: 24 rejected blocks of 500 kB left 4.5 MB instead of 12.5.
