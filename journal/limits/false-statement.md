# An operator's false statement replaces a proof

**Found by:** earlier checks of the promises. A model that wrote none of the signer checked the argument.

**Symptom:** A false `signer confirm-launch`, `confirm-moved`, `resume` or `pin` lets a key sign twice.

**Why no fix is possible:** Each command supplies a fact that no message can: that a silent machine is dead, that the chain has no
unseen block, or which chain is the real one. The signer sees the same disks and messages whether the statement is true or false. Without
the commands, a true statement could not be made either, and a launch with imported keys or a halt after a move would never end.

**What was avoidable:** Statements that covered more keys or a longer time than the operator meant. The argument also does not
cover a wrong `signer pin --stop-signing`, which discards locks and claims that could be kept for an undo.

**Test:** `test/known/false_launch.py` confirms a launch for a chain that had blocks: 9 slots signed twice, none without the command.
