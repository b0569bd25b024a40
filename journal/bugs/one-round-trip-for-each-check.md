# Submissions waited 2 s for the node's checks, and were refused

**Found by:** the [record of clients](../decisions/record-runs.md), in 4 of 20 runs with an external application.

**Symptom:** On saturated cores, mostly after a halt, a healthy node answered `node is busy checking other transactions`.

**Cause:** A submission follows the check of all pending transactions, which each block starts again. The node sent those one at a time, and each round trip waited for the
scheduler in both processes. A build with timers ran seed 33035. Of the time of its 18 refused submissions, 94% went into calls of `CheckTx`, 3% into searches of blocks, and 2% into `Commit`.
A call took 0.36 ms on average and up to 1.3 ms over 256, although the application only parses a line. With blocks of 400 ms, a pool of 400 to 2,800 transactions was never finished.

**Wrong guesses:** the application's sync in `Commit`, and the search for a repeated transaction.

**Fix:** The node sends up to 32 consecutive checks before it waits, as CometBFT's recheck does. Their order is unchanged. A transaction that was refused before goes alone, since its response decides what follows.

- `Commit` waits for a window, so that has only as many checks as have lately fit in 20 ms, and at most doubles.
- The budget for repeated refusals counted the mean check. That is now far less than their round trip, so it has its own mean.

Three pairs of runs of 35 s with halts alternated, beside two other runs on four cores:

| Build | Submissions | Refused for checks | Slowest 1% |
|---|---|---|---|
| Before | 318, 339, 360 | 10, 4, 11 | 2.10, 2.01, 2.06 s |
| After | 390, 352, 431 | 0, 1, 0 | 1.06, 0.97, 0.94 s |

The counts omit other refusals, such as those of a node that a fault had stopped: 7, 282 and 45 before, and 19, 312 and 44 after.

**A regression:** A model that wrote none of this put 30 checks of 100 ms behind 150 immediate ones. The fast ones widened the window again in every block, and blocks took 3 s.
Each transaction now keeps the mean of its last window, and a window ends once those add up to 20 ms. A first check counts as a sixteenth of that: with an eighth, 5,000 new transactions outlasted a block of 400 ms.
One limit for all, from the slowest recent check, was not built: a stall of the scheduler looks like a slow check.

With that, one of its 33 blocks took 2.1 s, at the first checks. The table above predates this change.

**Cost:** A `Commit` can wait for 16 slow first checks instead of one, and once for 32 rechecks that have suddenly become slow.

**What remains:** A pool that the application itself cannot check within a block still refuses submissions. A client's own transactions take a round trip each.

**Tests:** `TestBacklogAtARemoteApplicationRefusesNoSubmission`, `TestSlowChecksShortenTheWindowForWhichACommitWaits`, `TestRepeatedRefusalsAreChargedTheirRoundTrips`,
`TestSlowChecksBehindFastOnesGetTheirOwnWindows`, `TestWindowOmitsACommittedTransaction` and `TestCheckTxBatchTakesOneRoundTripAndFailsAsAWhole`. The pool's tests of order, with their random schedules, now use windows.
