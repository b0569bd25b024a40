# A migration or recovery waits for the old key of a rotation (open)

**Found by.** A model that wrote none of the code, testing runbooks.

**How it showed.** After the documented rotation, status stayed critical. `key migrate` and `signer recover` moved the other keys, and failed at their timeout.

**Cause.** Both wait for a node of every key, also of one that has left the validator set. By reading, the recovery then does not record the cluster's stock keys either.

**Fix.** Not attempted. The manual now has the step that removes the old key.

**Test.** The expected failure `test/known/migrate_after_rotation.py`.
