# A replaced withdrawal never became final

**Found by.** A model that wrote none of the code, testing archives that lack old blocks.

**Symptom.** `tx broadcast` stayed `unknown`, and `tx_status` reported damage, for ever.

**Cause.** The command could not pass a `since_height`, and any damage failed every lookup.

**Fix.** `tx broadcast --since-height`. Damage only raises the first height searched, and does not hide a pending transaction.

**Test.** `TestDamageBelowSinceHeightHidesNoOutcome`, `TestCommandsGiveNoFalseOutcome`.
