# A takeover took 3 s after one nil request

Found by a model that wrote none of the code, testing stock CometBFT keys. The manual promises 150 ms for a vote for a
block.

**Cause.** A node that had lagged waited 3 s for every vote, so that it would not become active and vote nil.

**Fix.** Only its nil votes wait, also once it is active.

**Tests.** `signer/lease` `TestNodeThatAskedForNilTakesOverBlockVotesInTime`.
`TestStockNodeWithoutProposalsLosesToOneWithThem` asserted the delay, and now asserts the takeover.
