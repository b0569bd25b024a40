# B112: a slow application halts the chain

**Found by.** A model that wrote none of the code, testing storage and ABCI.

**How it showed.** With 40 ms per transaction in `PrepareProposal` and `ProcessProposal`, 100 transactions stopped four healthy validators for good.

**Cause.** Blocks never shrank below 8 KiB, and the propose timeout stopped growing at 6 s.

**Fix.** With an external application, a proposer halves its transactions for each timed-out round after the first. For an application that is slow
whatever the block, each late proposal or block extends the propose timeout of that height, but only while a quorum is reachable. Silent rounds
and halts extend nothing, so the time to resume is unchanged. Publishing before the proposer's own `ProcessProposal` would only save a constant factor.

**Tests.** `TestHalveTransactionsAfterEachTimedOutRound`, `TestExtendTimeoutForLateProposalsUntilHalt`, `TestSilentProposersDoNotExtendTimeout`.

**Cost.** Each height starts over, so a slow application loses several rounds per block. If even a block of one transaction takes its proposer over 6 s,
the round ends before a proposal exists, and each validator learns the duration only in its own turn. With four validators and 7 s, the block
committed after 21 s; a large set would need most of a rotation.
