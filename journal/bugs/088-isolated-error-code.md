# A cut-off node answered -32603

**Found by.** A model that wrote none of the code, testing network cuts.

**Symptom.** A height that the node lacked looked like one that the chain had not reached.

**Cause.** The check covered only a catch-up.

**Fix.** Every reason for which a node may be behind gives -32000, in `compact_block` too.

**Test.** `TestCutOffNodeRefusesLaterHeightWithServerError`.
