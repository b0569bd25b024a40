# The lock of a precommit that was never signed halted a stock chain

**Found by:** a model that wrote none of the code, testing [the lock on every replica](replica-misses-stock-lock.md). No release had it.

**Symptom:** A precommit for a block lost its slot to one for nil. Without the witness, the next prevote was never signed.

**Cause:** The loser enforced that precommit's lock, and the winner ignored it.

**Fix:** Both apply it. Ignoring it on both could hide an earlier, real lock, since a record has only one.

**Test:** `signer/lease` `TestLostPrecommitBlocksNoPrevoteWithoutWitness`.

**Cost:** The key is locked as if that precommit had won.
