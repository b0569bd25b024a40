# A reconnected node serves an old block as the latest

**Found by.** The record of clients under random faults.

**How it showed.** A node that had been cut off for 13 s applied block 196 and served it as live, 11.5 s after block 197 was confirmed.

**Cause.** A node tolerates a lag of one block for two intervals after each commit, since some node is always the last. A fetched block restarted that period.

**Fix.** A node that was behind or halted stays behind until it has every block that the statements prove.

**Test.** `TestReconnectedNodeIsBehindUntilItHasEveryProvenBlock`.

**Cost.** Refusals until that last block arrives.
