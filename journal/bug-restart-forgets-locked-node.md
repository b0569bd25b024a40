# After a restart of all replicas, a locked CometBFT node gets a substitute that it cannot receive

**Found by:** a model that wrote none of the code, checking [the exemption from the lock](bug-wiped-stock-node-ignores-lock.md).

**Symptom:** A v1.0.1 node is locked, and its replica cannot reach its peer port. After a migration or a restart of all replicas, its nil
prevote is replaced by the locked one, which closes the slot. A chain that needs the vote halts (`test/known/stock_restart_in_lock.py`).

**Cause:** Only the replicas' memory says which nodes have locked, so the substitute no longer waits for a connection to the port.
It is a regression: 2c8fdea has no lock, and does not halt.

**Open:** No fix was attempted. Opening the port and restarting the node resumes the chain. Neither did so alone.
