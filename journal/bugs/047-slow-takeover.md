# A takeover took 3 s after one nil request

Found by a model that wrote none of the code, testing stock CometBFT keys. The manual promises 150 ms for a vote for a
block.

**Cause.** A node that had lagged waited 3 s for every vote, so that it would not become active and vote nil.

**Fix.** Only its nil votes wait. It takes over a vote for a block after 150 ms, but at the height at which it lagged that does not
make it the active node.

**Tests.** `signer/lease` `TestNodeThatAskedForNilTakesOverBlockVotesInTime`. `TestStockNodeWithoutProposalsLosesToOneWithThem` required
the 3 s. It now requires that the node with the block gets its own precommit within 150 ms, the other's after that, and never waits.

**Failed.** A first fix let the lagging node become active, so that the other had to wait. A second kept the 3 s within one height.
