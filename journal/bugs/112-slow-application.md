# B112: a slow application halts the chain

**Found by.** A model that wrote none of the code, testing storage and ABCI.

**How it showed.** With 40 ms per transaction in `PrepareProposal` and `ProcessProposal`, 100 transactions stopped four healthy validators for good.

**Cause.** Blocks never shrank below 8 KiB, and the propose timeout stopped growing at 6 s.

**Fix.** With an external application, a proposer halves its transactions for each timed-out round after the first. For an application that is slow
whatever the block, each late proposal or block extends the propose timeout of that height, but only while a quorum is reachable. Silent rounds
and halts extend nothing, so the time to resume is unchanged. Publishing before the proposer's own `ProcessProposal` would only save a constant factor.

If even a block of one transaction takes its proposer over 6 s, the round ends before a proposal exists, so each validator learned the duration only in its own turn,
and a large set needed most of a rotation. A first fix counted each proposer that voted but stayed silent. Only the third that timed out first saw that, so with
46 validators and 11 s no block came in 150 s. Counting silence everywhere would have lengthened the turn of each hung proposer too.

A proposer whose external application took over 2 s now broadcasts that it has finished. Each node that has left the round counts that as a late proposal, which
the key can no longer sign. The notice names no duration, so a faulty proposer gains no more than from a late proposal. The same block now takes 25 s.

**Limit.** Until it answers, a hung application looks like a slow one, and its node votes. Each such turn costs up to 6 s: about a minute for 15 in a row
(`test/known/hung_proposers.py`). Any timeout adds up over enough turns, and a shorter one would fail healthy proposers in an overload.

**Tests.** `TestHalveTransactionsAfterEachTimedOutRound`, `TestExtendTimeoutForLateProposalsUntilHalt`,
`TestSilentProposersExtendTimeoutOnlyIfTheyFinishABlock`, `TestSlowBuildExtendsTimeoutThatHasNotExpired`.

**Cost.** Each height starts over, so a block takes two to three times as long as a slow application needs to propose it.
Keeping the extension for the next height would let one faulty proposer slow down every later failover.

## The notice had no effect in the first rounds

**How it showed.** On a busy host, `TestCommitsContinueWhenProposalsBecomeSlow/2.5s` had no commit for 30 s, after a height of 10 rounds.

**Cause.** It is inferred from the code, since the log has no rounds. The learned wait was about 2.75 s, just above the build time. A notice that preceded that
timeout was dropped, and a later one counted only after five silent timeouts of the same node. Only the first two of four nodes time out in a round, so that can
take about ten rounds. Slow proposers were also distrusted, and each skipped turn still started a build that held its node's executor.

**Fix.** A notice ends the short timeouts at once, counts in the current round from 2 s after the due time, and clears its proposer's failed turns.

**Cost.** A faulty proposer can send a false notice. It avoids distrust that way, and adds 2 s to the later rounds of that height from the first timeout on.

**Tests.** `TestWaitForSlowProposalAfterOneSlowBuildNotice`, `TestSlowBuildNoticeExtendsCurrentRoundOnlyAfterProposeTimeout`,
`TestAwaitTimedOutProposerAtNextHeightAfterSlowBuildNotice`.
