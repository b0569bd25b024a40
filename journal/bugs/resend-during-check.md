# A resend during a check made a block skip one sequence

**Found by:** the [record of clients](../decisions/record-runs.md), in seed 41013.

**Symptom:** With an external application, after restarts in a halt, a block held sequences 0 to 36 and 38 to 44 of an account. The last seven failed, and 37 committed two blocks later.

**Cause:** A delivery replaces a refused transaction with a new item, and does not wait for a running check. If that check passed, the pool discarded its response, although the application had advanced the sequence.
The application then refused the new item, and accepted its successors. The run has no log of the checks, so this is inferred from the block: a test of that schedule builds the same gap, also on the code before [windows of checks](one-round-trip-for-each-check.md).

**Fix:** A proposal ends wherever a successful check has no pending item. That rule also covers two cases that were found by reading:

- The check overlaps a snapshot restore.
- The transaction leaves the pool after its check, as when its client repeats one whose drop was reported.

Giving the response to the new item would keep the block whole, but would let it pass the unchecked predecessors of its new position.

**Cost:** In those races, the rest of the pool waits for the next block.

**Tests:** `TestResendDuringACheckMakesNoSuccessorPassIt`, `TestRandomResendsProposeNoSequenceWithoutItsPredecessor`, `TestCheckAcrossASnapshotMakesNoSuccessorValid` and `TestBlockEndsAtAValidTransactionThatHasLeftThePool`.
`TestCheckThatOverlapsASnapshotRestoreAdmitsNothing` now starts its second check itself, since the proposal ends before that.
