# A rollback that leaves no trace can sign twice

**Found by:** the simulator and earlier checks of the promises. A model that wrote none of the signer checked the argument.

**Symptom:** Signers return to an earlier disk or memory image, or an exact clone starts, while everyone who saw their later votes is
unreachable. They sign those slots again, and with enough power the chain forks.

**Why no fix is possible:** Take two runs. In the first, the machines lose power, or pause, at the moment of the snapshot, and the others
go dark. In the second they continue, sign, and are then put back. Disks, memory and every later message are equal in both. The first must
resume once over two thirds are online, so the second resumes too. A clone that cannot hear its original is in the position of the first run
as well. Only state that is never rolled back separates them, such as a hardware counter, or an operator who confirms each resumption.
The project uses software keys, and promises resumption without an operator.

**What was avoidable:** Restores and clones that did leave a trace. A readable platform UUID and a position file outside `data/` now reveal them.

**Test:** `test/known/silent_rollback.py` rolls back the disks of a sole validator: 21 conflicting signatures and 9 forks in one run, none
without the rollback. No test shows the clone or the memory snapshot.
