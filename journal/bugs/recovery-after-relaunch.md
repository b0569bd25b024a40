# After a relaunch, migrations and recoveries waited for the old chain

**Found by:** a model that wrote none of the code, following the manual.

**Symptom:** Both commands moved the new chain's key, and then failed at their timeout. The status stayed critical.

**Cause:** The documented relaunch lacked its last step, the removal of the old chain's entries. Its test ran that step outside the manual.

**Fix:** The manual has the step, and the test runs it from there. A command that waits for such an entry says to name the other keys. A copy of the
reproduction adds the step.

**Tests:** `TestRunbookRelaunchesUnderNewChainIDAndRefusesReset`, `TestWaitForReusedKeyNamesItsChain`.

**Alternative:** Skipping those entries was rejected. One key may serve two live chains, and success means that every key has moved.
