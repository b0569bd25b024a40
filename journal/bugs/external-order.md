# One client's transactions committed out of order

**Found by.** Models that wrote none of the code, testing external applications without nonces.

**Symptom.** In a backlog, or after a restart of the holder, a later transaction committed before an earlier one of the same node.

**Cause.** The holder forwards new transactions at once, and the origin resends older ones after each block. A proposer took them as they
came. It also let older copies expire before newer ones, and then appended them again.

**Fix.** A batch names each transaction's pending predecessor at its origin. A proposer defers a transaction until it has checked that one
or seen it commit, and lets successors expire with it. Each resend starts with a transaction that has no predecessor, so a lost message or a
drop delays the others only until the next block.

**Test.** `TestBacklogWithoutNoncesCommitsInOrder` through the binary, `TestProposerKeepsTheOrderOfTheOrigin` and
`TestRefusedOrDroppedPredecessorBlocksNothing`.

**Cost.** With an external application only: 8 bytes for each forwarded transaction, two tables of 131,072 hashes, and up to 8 KiB more in each
node's resend. New transactions no longer pass a backlog that exceeds the resend, even if `PrepareProposal` would prefer them. A proposer or
relay of 2c8fdea ignores the order.

**Undone.** Holding new transactions for the origin's next resend. A restart of the holder still reordered them, and the resend's small
budget made a node refuse 12% of a light load. With predecessors, that load has no refusal and a median delay of one block.
