# After a restart of all replicas, a locked CometBFT node gets a substitute that it cannot receive

**Found by:** a model that wrote none of the code, checking [the exemption from the lock](wiped-stock-node-ignores-lock.md).

**Symptom:** A v1.0.1 node is locked, and its replica cannot reach its peer port. After a migration or a restart of all replicas, its nil
prevote is replaced by the locked one, which closes the slot. A chain that needs the vote halts (`test/known/stock_restart_in_lock.py`).

**Cause:** Only the replicas' memory says which nodes have locked, so the substitute no longer waits for a connection to the port.
It is a regression: 2c8fdea has no lock, and does not halt.

**Fix:** A replica that has not itself accepted the lock's precommit from a node takes every node as possibly locked. The slot then stays open
until the port answers, or the node restarts and repeats its precommit.

**Tests:** `test/stock` `TestMockChain`: `ResumeKeepsLockedSlotOpen` and `MigrationKeepsLockedSlotOpen`. `signer/lease` `TestSubstituteAfterResumeNeedsPeerPort`.

**Cost:** On such a replica, a node that never locked also gets the substitute only after a connection to its peer port.

**Open:** While the port is unreachable, the chain still waits for that restart, which the script now shows. Privval cannot tell a locked node
that has reconnected from one that has lost its data.
