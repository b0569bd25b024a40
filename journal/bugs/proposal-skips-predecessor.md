# A proposal took a transaction without its predecessor

**Found by:** models that wrote none of the code, with an external application (POOL-7, POOL-13, record-1 to record-3, INCIDENTS-1, INCIDENTS-2). The first four were already fixed by the [resends](../decisions/resends.md).

**Symptom:** Sequence 1 executed alone, failed, and was refused from then on. Or one node's second transaction committed before its first.

**Causes:**

- The equal shares left out a transaction that `CheckTx` had already seen, and took another origin's successor.
- A transaction that had been refused often kept its old position when a client sent it again, and the checks of that block had passed it.
- A node that was behind removed a transaction under an older `max_bytes`, and kept its successors.

**Fix:** The pool lists what passes `CheckTx`, in that order, and `reapItems` takes a prefix of that list. Shares are decided before the first check, and what they hold back is not checked.
A refused transaction that is delivered again is added anew. Limits apply only from the height that its entry states.
The same rule closes three cases that nobody had shown: an arrival during the retry of a refused transaction, a `check_tx` request, and a transaction above `max_gas`.

**Cost:** What a proposer checks after a `check_tx` request waits one more block.

**Tests:** those in `pool/stream_order_test.go`. In `TestRandomSchedulesProposeNoSequenceWithoutItsPredecessor`, entries arrive during the checks.

## A check state that outlives the node

A run with random faults then showed 560 accepted sequences failing in one block. Its proposer had been killed and restarted in a halt, while its application kept running.
That still had the check state of the lost pool, so it refused the predecessors as used, and accepted their successors. ABCI has no call that resets the check state but `Commit`.
A node therefore proposes no transaction until it has applied a block, which can cost one empty block for each start. Test: `TestCheckStateFromBeforeARestartMakesNoProposalInvalid`.
