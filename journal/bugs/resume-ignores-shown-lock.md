# A resume without logs ignored the lock of a precommit that an RPC showed

**Found by:** a model that wrote none of the code, testing [the exemption from the lock](wiped-stock-node-ignores-lock.md).

**Symptom:** The replicas were restored in a halt, after a precommit that only a partitioned validator had committed. The standby's RPC showed
that precommit. After `signer resume`, the key prevoted another block, and the chain forked.

**Cause:** A resume took only the position of the shown votes.

**Fix:** It also takes the last precommit for a block, and the key holders log its lock. The RPC has only six bytes of the hash, so that lock
is partial: it recognizes its block, and yields to the full lock of the same precommit. `spec/stocklock.pml` assumes that the key keeps its lock.

**Tests:** `test/stock` `TestMockChain`: `ResumeKeepsShownLock`, `ShownLockKeepsLoggedBlock`.

**Cost:** A partial lock cannot substitute a prevote, so it refuses. A chain that needs the vote [waits](partial-lock-halts-chain.md) for a node that is exempt or asks for that
block, or for a move to a key file.

**Rejected:** Prevoting nil instead. Up to v0.38 a polka for nil unlocks an exempt node.
