# A takeover took 3 s after one nil request

Found by a model that wrote none of the code, testing stock CometBFT keys. The manual promises 150 ms for a vote for a
block.

**Cause.** A node that had lagged waited 3 s for every vote, so that it would not become active and vote nil.

**Fix.** The delay ends with the height at which the node lacked the block.

**Tests.** `signer/lease` `TestNodeThatAskedForNilTakesOverBlockVotesInTime`.

**Failed.** A first fix delayed only that node's nil votes. It then took over the precommit after its own nil prevote, which
`TestStockNodeWithoutProposalsLosesToOneWithThem` forbids.
