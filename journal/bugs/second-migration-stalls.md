# A second migration cannot finish the first

**Found by:** the simulator, in 1 of 30,000 new seeds (42003133).

**Symptom:** A key moved from A to B in a halt. Its claim committed, and the chain halted again one height before it took effect. A and B were
restored, and the operator began a migration from B to C instead of repeating the first command. The chain stayed halted. Nothing was signed twice.

**Cause:** B had lost its handover, which only the command between A and B delivers. The second command waits for the claim's height, and does not know A.
A's status names the remedy.

**Fix:** Open. The seed passes if the simulated operator keeps the first command running. That change was not kept, because it would only hide the case.

**Test:** `TestSecondMigrationStallsAfterRestoreOfTheFirstTarget` in `test/known`.
