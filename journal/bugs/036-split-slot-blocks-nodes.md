# A split slot blocked both nodes

Found by a model that wrote none of the code, testing stock CometBFT keys. With the witness down, a short outage cost 253
blocks.

**Cause.** A slot was given up only once the mark had passed it, which needed one of the two blocked nodes.

**Fix.** The request is refused once every live peer has refused it. The entry stays, so the witness can decide it later.

**Tests.** `signer/lease` `TestSplitSlotWithoutWitnessBlocksNoNode`.

**Rejected.** Letting the first key holder win signs twice if the silent witness holds the other vote.
