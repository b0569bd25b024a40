# B93: one false parity chunk halts the chain

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** A proposer gave one node a false parity chunk of a valid block. The others committed, and that node, which the quorum needed, never got the block.

**Cause.** Peers that had decoded the block from other chunks kept serving the proposer's coding, of which the victim accepted no more chunks.
Catch-up did not start, as in B91.

**Fix.** After a coding has decoded to other bytes, requests set `needs_reencoding`, and a holder answers with its own coding of the whole block.
That also covers false parity in an early body. Older nodes ignore the field, and catch-up then fetches the block.
Checking every decoded block by encoding it again was rejected: every node would pay for that at every height.

**Tests.** `TestFetchBlockAfterFalseParity`, for a block and for a body.

**Cost.** One encoding per such request, within the queue and the rate limit of stored blocks.
