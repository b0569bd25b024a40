# B99: a node that restarts in a halt gives stale answers if one validator lies

**Found by.** A model that read the journal for known limits.

**How it showed.** The documents admitted it.

**Cause.** In a halt, statements of a third of the power confirmed a restarted node, which tolerates no liar.

**Fix.** It always takes over two thirds. Until then `status` shows the height, `halted` and `may_be_isolated`, and queries for that height are answered.

**Tests.** `TestRestartInHaltToleratesLiar`.

**Cost.** A node that restarts while a third of the power is dark refuses latest-state queries and transactions until that power returns.
