# The test of a repeated block ended a strict application at every start

**Found by:** a model that wrote none of the code, testing external applications on real processes.

**Symptom:** After a power loss inside a block with a failed transaction, an application that exits on a second `FinalizeBlock` without `Commit` did so at each of five starts. The chain stayed halted.

**Cause:** The node saved the fingerprint only after its further executions, so no start had an earlier one to reproduce.

**Fix:** It saves the fingerprint first. The application's exit is then the restart that the next attempt needs.

**Test:** `TestApplicationThatExitsAtProbeCommitsAfterItsRestart`. The original script resumes at the second start.
