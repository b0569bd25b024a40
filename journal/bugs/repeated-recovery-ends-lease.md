# A recovery that is repeated in an RPC outage ends a stock key's lease (open)

**Found by:** a model that wrote none of the code, checking [the fix of unrecorded returns](unrecorded-return-of-stock-key.md).

**Symptom:** A recovery was repeated during an RPC outage of 1.5 s. The signing key lost its lease, and the chain halted.

**Cause:** Without an RPC, a current lease looks like one from before another cluster used the key. The three attempts had no delay.

**Partly fixed.** The attempts are now 2 s apart. A longer outage still ends the lease, because keeping it permits
[a double signature](recovery-trusted-earlier-move.md).

**Test:** `test/known/stock_repeated_recovery.py`, an expected failure. The delay has no test of its own.

**Cost:** While an attached RPC is down, such a recovery takes 4 s longer per chain. With none attached it does not wait (`TestChainWithoutRPCIsInspectedOnce`).
A target also has none, and so loses a transferred lease, if `key migrate` was killed just before it copied the attachments.

**Later:** [Resumes and exports need a complete record](../decisions/stock-resume-needs-complete-logs.md), which ended this expected failure.
