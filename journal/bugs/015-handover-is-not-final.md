# `key migrate` succeeded before its claim committed

**Found by:** a model that wrote none of the code, running random administration.

**Symptom:** The source was stopped, a restore of the target lost the handover, and nobody could sign. A restored source could also claim
the key back.

**Cause:** An active handover counted as the end.

**Fix:** The command succeeds only once the target signs under a claim in force.

**Tests:** `TestHaltedMigrationIsDoneOnlyOnceClaimIsInForce`, `TestHaltedMigrationIsNotFinalAndSurvivesLossOfTarget`. Copies of the
reproductions keep the source and repeat the command.

**Cost and alternatives:** During a halt the command waits, or times out, although the target already signs.
