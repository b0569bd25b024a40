# An export, a later precommit or a second resume dropped a stock key's lock

**Found by:** models that wrote none of the code, reading and testing [the withheld prevote](resume-loses-stock-lock.md).

| Cause | Fix | Test |
|---|---|---|
| An export signed a withheld prevote unasked | It refuses without `--abandon-lock HEIGHT`. No RPC can verify that statement: the committing node may be partitioned | `TestMigrationCarriesNoRefusedPrevote` |
| A later precommit replaced the lock that a recorded prevote broke | The height's highest lock applies, whatever its round | `TestLaterLockHidesNoEarlierLockAfterResume`, `TestMigrationCarriesNoRefusedPrevoteBeforeLaterLock` |
| A resume kept a peer's lock only in memory, so the next one forked the chain | Key holders log it | `TestSecondResumeKeepsLockAfterLogLoss` |

**Cost:** A legitimate recorded prevote that no replica knows as issued is also withheld behind a later lock.

The same check found [a node that stayed exempt without its data](wiped-stock-node-ignores-lock.md).
