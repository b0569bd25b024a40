# B106: a lagging node applies blocks 4.3 s into an outage

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** A follower got a burst of six blocks over a slow link, and applied them after all validators had been killed.

**Cause.** Each block extended the commit gate by an interval, although a chain that makes up a delay commits several in one.

**Fix.** The credit is also bounded by the blocks' own times, and a block that is over an interval late gets none. Unused time carries over, up to an interval,
so that jitter causes no polls. Block times can only lower the credit, so no clock can open the gate.

**Tests.** `TestBurstOfBlocksDoesNotExtendGate`.

**Cost.** One more poll after a burst, or after a proposer whose clock is off by an interval or more.

**Still open.** On a busy host, the reproduction failed 2 of 10 runs on `5f81b47`, with a block 3.3 and 4.3 s into the outage, and 1 of 6 on `4745e92`.
In all four failures of 18 runs with a build that logs the gate, the gate was closed, and the burst held statements of over a third that they had already
committed those blocks. A node that lags in a halt catches up by the same rule, and would otherwise serve an old height until the halt ends, so the rule stays.
The expected failure is `test/known/burst_in_outage.py`.
