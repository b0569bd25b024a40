# An election vote's timestamp could precede its block's

**Found by:** a model that wrote none of the code, reading the election. Another then halted v0.37 and v1.0 with it.

**Symptom:** After an interval of over 30 s the vote was older than its block. With four validators of power 1 and a
commit of three, CometBFT takes the earliest timestamp as the next block's time, and that block is invalid.

**Cause:** The timestamp was 30 s after the previous block, and a request does not carry the time of its own.

**Fix:** A node's timestamp is after its block's, so a vote without a lease is refused if the derived one is earlier
than the node's. The derived one also grows by about four block intervals, so that slow chains can hold an election.

**Test:** `signer/lease` `TestElectionVoteFollowsItsBlockOnSlowChain`. `test/stock` `TestMockChain`:
`NoElectionVoteBeforeNodeTime`.

**Cost:** A node whose clock is over 30 s ahead claims no lease; the status says so. A timestamp far in the future was
rejected: beside another validator's wrong clock it could become a block's time.
