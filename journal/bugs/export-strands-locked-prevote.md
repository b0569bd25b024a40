# An export stranded a prevote that the lock had substituted

**Found by:** a model that wrote none of the code, testing [the lock of stock keys](035-standby-prevotes-against-lock.md).

**Symptom:** The node was stopped for the move to a key file before that prevote had reached its peer port. A chain that needed the vote stayed halted.

**Cause:** A key file repeats a vote only to a node that asks for the same one, and this node had asked for another block.

**Fix:** While the key's last vote is a prevote for its locked block in a later round, `key export` refuses until a replica has delivered it
to a node. The key keeps signing meanwhile. The check ends if an RPC shows that the chain does not need the vote, or if every node is detached.

**Test:** `test/stock` `TestMockChain/ExportWaitsForLockedPrevote`.

**Cost:** The node must be started once more, also if its replica has restarted since the delivery.
