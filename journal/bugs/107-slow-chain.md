# B107: nodes report a halt on a slow chain

**Found by.** A model that read the journal for known limits.

**How it showed.** With 1,000 validators and about 6 s per block, each node reported some 14 halts.

**Cause.** The report depended only on the time since the last commit.

**Fix.** The timeout counts from the last time at which over two thirds stated, from their signers, that they can vote at this height. That postpones a report by
at most 10 s, and withdraws none. An outage is still reported 4 s after it begins. A timeout learned from recent heights was rejected, since it would delay that.
Statements first counted only once their bounds came from the signers, which with 300 ms blocks was later than the timeout. They now count from 1.5 s before it at the latest.

In those seconds the node called the chain live, against the promise of a recent commit. It now reports `slow`.

**Tests.** `TestOverdueBlockIsSlowAndNotLive`, `TestSlowHeightIsNoHaltWhileQuorumWorksOnIt`, `TestMissedRoundOfFastChainIsNoHalt`.

**Cost.** A stall with a working quorum is reported after 14 s instead of 4. Where polls are over 4 s apart, as in a severe overload or with a
quorum of over 330 validators, a slow height is still reported (../limits/slow-height.md).
