# A slash burned stake that was delegated after the offense

**Found by:** a model that wrote none of the code, testing staking.

**Symptom:** An account delegated and undelegated between a double vote and its evidence, and lost 5%.

**Cause:** An unbonding recorded when its stake stopped voting, but no record said when it began. The Cosmos SDK does the same.

**Failed attempt:** Exact accounting in the application alone: a queue of recent deposits, and undelegations that take the newest
stake first. It let a real offender escape. The engine committed only a key's earliest offense, which covered all heights up to its
block. An offender could sign a double vote for a height before its deposit, after which the evidence of its real offense was stale.
That cut a slash from 5,000 to 50. The conclusion, that an exemption needs evidence for each of 100,000 heights, was wrong: two suffice.

**Fix:** Under rules version 4, committed evidence covers only the heights from a key's earliest offense to its latest, and a block may
hold both. A decoy can only widen that range. Each delegation and unbonding has a queue of deposits with their first voting height. A slash
takes the stake that voted within the range, and removes the deposits that it took, so a wider range never takes them again.
Delegations are treated as unbondings are, or else undelegating just before the evidence would pay.

- One start height per delegation would miss every top-up, or let a small one exempt old stake.
- Two concurrent slashes of one validator could each take the same deposit. One is pending at a time, and evidence that arrives meanwhile joins the next.
- Expiry by a global queue would forget deposits of a tombstoned validator that later evidence can still reach. They expire when their delegation next grows, which a tombstone forbids.
- A cap on a queue would have to merge deposits, and so slash stake that did not vote. Deposits count as records instead, and have the price of state.

**A second escape**, found while reading the pool: it kept only a key's earliest offense, so a decoy with one block left to live displaced
the real one, and then expired. It now keeps the earliest 64 and the latest. An offense is dropped only for an earlier one with 64 blocks left.

**What remains:** Stake that voted only between two offenses pays. So does stake delegated before the activation, whose start is unknown.
Evidence is in memory until it commits, so a restart of all its holders, as at a halt height, loses it.

**Tests:** `TestSlashesMatchAModelOfEveryUnitOfStake` (100 seeds), `TestCommittedEarlierOffenseDoesNotShieldLaterStake`,
`TestEvidenceAndUndelegationsDuringAPendingSlash`, `TestExpiringOffensesDoNotDisplaceAPunishableOne`, and with real processes
`TestEvidenceFromBeforeTheUpgradeSparesLaterStake`. `TestEarlierOffenseDoesNotShieldStakeOfALaterOne` now submits the real offense after the decoy, as the engine does.

**Cost:** About 140 bytes for a delegation's first deposit, and 73 for each further one. An undelegation takes 4 µs for each deposit that it
moves (`BenchmarkMoveDeposits`, one machine). A top-up pays the record fee.

**Check by another model.** 250 random histories under rules versions 1 to 3 gave the hashes of 0.3.0. Another 250, under versions up to 4,
kept the supply through checkpoints and exports. It found three faults. The times are from one busy machine, one run each.

- Stake that was delegated and undelegated in one block paid if offenses surrounded it. The test's model shared the formula. Both are fixed.
- Nothing bounds the deposits that one block moves. Undelegating a week of top-ups, one in each block (604,800), took 5.2 s. Open: a bound needs
  unbondings that share their delegation's queue instead of copying it.
- Each later offense visits all of the validator's delegations again, and evidence has no fee. With 49,000 delegations each such block took
  0.21 to 0.25 s, against under 1 ms in version 3. Open: delaying the slashes would also delay the unbonding queue, so it needs an index of deposits by validator and height.

**The delay of a block is still open.** `TestUndelegationRewritesARecordForEachTopUp` is its expected failure. A limit on the deposits that one undelegation moves
was considered, and not built, since three other steps also visit a whole queue within one block. These are three runs with 604,800 deposits, on saturated cores:

| Step | Operation | Seconds |
|---|---|---|
| An undelegation | `moveNewest` | 3.8, 4.8, 9.2 |
| The end of an unbonding, or the first top-up after an unbonding period | `removeThrough` | 1.0, 1.4, 1.5 |
| A slash | `removeThrough`, and `sumAmounts` for the rest | 0.5, 0.6, 0.7 for the latter |

One block can also hold any number of such undelegations. A fix therefore needs a budget for each block in all four steps, with their progress in the state, which is a new stored format.
