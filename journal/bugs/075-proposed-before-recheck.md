# A proposer ordered transactions without their predecessors

**Found by.** A model that wrote none of the code, testing an external application with a backlog.

**Symptom.** Of 1,200 consecutive nonces, 312 committed, with no fault.

**Cause.** Forwarded transactions expire one by one. `Reap` did not wait for the recheck that removes their successors.

**Fix.** A block takes only the rechecked prefix of the pool.

**Test.** `TestBlockTakesOnlyRecheckedTransactions`, and `TestExternalApplicationCommitsBacklogOfCrashedNodeInOrder` through the binary.

**Cost.** A proposal waits up to a quarter of an interval for the recheck.
