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

**Tests:** `TestSlashesMatchAModelOfEveryUnitOfStake` for versions 4 and 5, `TestStakeBetweenOffensesPaysOnlyAfterTooManyOfThem`, `TestOffensesAreListedUntilTheirRangeCoversThem`.
