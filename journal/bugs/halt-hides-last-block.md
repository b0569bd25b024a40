# One side of a partition serves the state before a confirmed block

**Found by.** A model that wrote none of the code, checking the record of clients under random faults.

**How it showed.** A cut began while precommits were in transit. One side committed block 7 and confirmed a transfer. The other reported a halt at height 6, and served
the balance without the transfer for the whole halt.

**Cause.** A halt was confirmed by a third of the power that had precommitted nothing above the next height. That excludes every later block, but not the next one.

**Fix.** Latest-state answers in a halt also need a third that has not precommitted the next block. Otherwise the status has `may_lack_block`, and the node answers only for
a named height. It still takes transactions and subscriptions, since at most one block is missing. Nodes state their exact bound as soon as it comes from the signer,
instead of once they report a halt, or every halt would begin with a second of refusals. Reporting `may_be_isolated` was rejected: it would deny a halt that is proven.

**Tests.** `TestHaltedNodeThatMayLackBlockAnswersOnlyForItsHeight` (real processes), `TestHaltAfterPrecommitsMayLackBlock`, `TestHaltLacksNoBlockUntilItsValidatorsPrecommit`.

**Cost.** A halt that begins between a polka and its commit refuses latest-state queries even if no node has the block, because both cases look the same.
A wallet then needs its own count of nonces.
