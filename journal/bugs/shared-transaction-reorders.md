# A transaction sent to two nodes reorders another client's transactions

**Found by:** a model that wrote none of the code, testing external applications without nonces.

**Symptom:** With no fault, client A has a backlog at a node. Client B sends one transaction to that node and to another. A's next write
then executed before up to 619 of its earlier ones.

**Cause:** A forwarded transaction names only its predecessor, here B's. The other node states that B's has none, so a proposer admits or
commits it, and takes that as proof that everything before it is checked too (`lacksPredecessor`). The reordering
[after a crash](takeover-reorders.md) and [after a failover](takeover-gap-reorders.md) has other causes: there the link is never stated.

**Tried and undone:** The origin had a new transaction forwarded only while its whole pool fitted in its resend budget.

| Case | Unchanged | With the attempt |
| --- | --- | --- |
| 10 MB backlog, 1 MiB blocks, 4 validators | Reordered in 1 of 1 run | In 0 of 2 |
| 60 small writes, one transaction a block, 7 validators | Reordered in 2 of 3 runs | In 2 of 3 |
| Burst of 200 kB beside another node's load, 3 runs | Committed in 1 or 2 blocks | In 7 or 8 |

A backlog within the budget is still exposed, because the holder's batch can reach a proposer before the origin's resend.

**Not tried:** A proposer could keep every statement about a transaction, but the origin's may never reach it: a relay keeps only the
latest, and a holder stops forwarding what a block holds. A full fix seems to need a protocol change: each statement names its origin, relays keep
one for each origin, and a predecessor releases only the successor in the chain in which it was checked.

**Test:** `test/known/order_after_shared_transaction.py`, which passes since [streams](../decisions/streams.md).
