# A statement succeeded while a running replica lacked it

**Found by:** the seeded test that runs each command on a chain under faults.

**Symptom:** In a site cut, `confirm-moved` and `confirm-launch` exited with 0 without the far key holder. The launch also skipped that
replica's check for blocks. A migration to such a cluster waited without naming the replica.

**Cause:** Statements needed only a majority, although no replica passes one on.

**Fix:** Both commands name each running replica that lacks the statement. A launch is refused while one has not shown its height. A waiting
migration names the target's absent replicas.

**Tests:** `TestEveryChainCommandKeepsItsRulesUnderFaults`.

**Cost and alternatives:** A launch in a cut needs the far replica stopped. `confirm-moved` still applies wherever it reaches. The test
first required a failure with a hung disk too, which was wrong: a replica keeps `confirm-moved` in memory.
