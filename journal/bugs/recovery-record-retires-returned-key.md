# The record of a recovery retired a stock key after its return

**Found by:** a model that wrote none of the code, testing restores.

**Symptom:** A key was recovered from a restored admin home, and later back to the original one. `signer status` with the restored home
then retired it on its only signer.

**Cause:** The restored home had the key's export at the next revision. The recovery back found an activated entry and left its revision,
so that export won the merge.

**Fix:** A recovery, migration or import raises an existing entry's revision by two. One step of two was rejected: if it is never delivered,
it must still lose against a later export, which raises the revision by two.

**Test:** `test/stock` `TestReturnToFormerCluster/RecoveryRecordDoesNotRetireKey`.

**Cost:** Up to two more registry writes for each such command. A return by `signer resume` alone raises no revision, so the restored home
must not be used after it.
