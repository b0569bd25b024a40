# B112: a slow application halts the chain

**Found by.** A model that wrote none of the code, testing storage and ABCI.

**How it showed.** With 40 ms per transaction in `PrepareProposal` and `ProcessProposal`, 100 transactions stopped four healthy validators for good.

**Cause.** Blocks never shrank below 8 KiB, and the propose timeout stopped growing at 6 s.

**Fix.** With an external application, a proposer halves its transactions for each timed-out round after the first. For an application that is slow
whatever the block, each late proposal or block extends the propose timeout of that height, but only while a quorum is reachable. Silent rounds
and halts extend nothing, so the time to resume is unchanged. Publishing before the proposer's own `ProcessProposal` would only save a constant factor.

If even a block of one transaction takes its proposer over 6 s, the round ends before a proposal exists, so each validator learned the duration only in its own turn,
and a large set needed most of a rotation. A proposer that keeps voting, but lets the longest timeout expire, now extends it. A faulty proposer gains nothing,
since a late proposal does the same. With 20 validators and 7 s, the block took 41 s; before, none came in 130 s.

**Open.** Only the nodes that time out first extend it, and none does if the proposer skips. With 46 validators and 11 s, no block came in 150 s
(`test/known/slow_proposals.py`). Extending it everywhere must not make the turns of hung proposers grow too.

**Tests.** `TestHalveTransactionsAfterEachTimedOutRound`, `TestExtendTimeoutForLateProposalsUntilHalt`, `TestSilentProposersExtendTimeoutOnlyIfTheyVote`.

**Cost.** Each height starts over, so a slow application loses several rounds per block: about seven, and one more for each 2 s above 6 s.
Keeping the extension for the next height would let one faulty proposer slow down every later failover.
