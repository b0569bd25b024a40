# Stake that voted only between two offenses was slashed

**Found by:** a model that read the records of 0.4.0 (K31).

**Symptom:** An account delegated and undelegated between two double votes of a validator, and lost 5%, although its stake was in neither.

**Cause:** Committed evidence covered the whole range from a key's earliest offense to its latest. That rule keeps decoys from hiding a real offense.

**Options:**

| Option | Result |
|---|---|
| Evidence for every height | A validator signs 100,000 offenses for free. The pool must drop some, and the offender chooses which: its real one escapes |
| Runs of adjacent heights, merged when there are too many | The 64 earliest offenses that the pool keeps can be one run, so nothing would ever cover a dropped one |
| A list of up to 16 heights, and the range beyond that | Chosen. The pool drops an offense only beside 65 others, which overflow the list |

**Fix:** Under rules version 5, the engine and the application each list the heights. A slash takes a deposit only if a listed height is in its voting period.
The engine counts by key and the application by validator, so the application falls back on the range first, and no evidence that the engine calls stale could have slashed more.

**What remains:** Beyond 16 offenses the range applies. A tombstoned validator loses its power within two blocks of the first evidence, so only deliberate or long
unreported offenses reach that, and a deliberate offender can sign one at any height of the stake that it wants to harm. Stake from before rules version 4 has no recorded start, and always pays.

**A second attempt** removed the range, so that only listed heights count.

- The pool accepted an offense at height 80, and then 64 earlier decoys and a later one. Those 65 committed, and the real one never did: its stake escaped.
- A pool that drops nothing needs each offense's evidence, about 40 MB for a key's 100,000. The list then takes 301 kB of the engine state, and 0.9 ms of each block's hash. For 60 keys of one operator it took 18 MB and 46 ms, and the offenses are free.

A bounded pool cannot show that a height had no offense, so it must either slash between offenses or let one escape. The first harms only stake that the offender could harm with one more vote.

**Tests:** `TestSlashesMatchAModelOfEveryUnitOfStake` for versions 4 and 5, `TestStakeBetweenOffensesPaysOnlyAfterTooManyOfThem`, `TestOffensesAreListedUntilTheirRangeCoversThem`.

**Still open:** `TestStakeInNoDoubleVoteIsSlashed` is the expected failure, for the 17th offense and for stake from before rules version 4.
