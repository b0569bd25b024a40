# Rejected proposals filled every disk

**Found by:** a model that wrote none of the code, testing the core.

**Symptom:** While two halves of the power rejected each other's proposals, nodes ran 13 to 22 rounds a second and wrote 29 MiB/s. They died of a full disk, and could not start again.

**Cause:** A round with a polka for nil waits for no timeout, so nothing paced such rounds or shrank their blocks. Each round's block is stored until the height commits.

**Fix:** After four failed proposals in a height, the next is due an interval, at most 1 s, after the last one, and each failure halves the block, down to 8 KiB or one transaction.
A delay by round number would also have slowed the resumption after a halt, whose rounds have no proposal or are slow anyway.

**What remains:** The store still keeps each of those blocks: about 30 MB an hour, or more if one transaction or `PrepareProposal` makes each block large. A bound needs the store to delete pending blocks without a polka.

**Test:** `TestRejectedProposalsBecomeRareAndSmall`.
