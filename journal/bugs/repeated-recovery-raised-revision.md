# A repeated recovery made the target's admin backup obsolete

**Found by:** a model that wrote none of the code, checking [the fix of unrecorded returns](unrecorded-return-of-stock-key.md).

**Symptom:** The target's home was backed up, and the finished recovery was repeated. After a later recovery from that backup,
`signer status` did not retire the key on the old replicas, which signed.

**Cause:** `supersedeRecoveryRecords` raised the key's revision by two, although nothing had arrived.

**Fix:** It skips an activated key whose lease an RPC confirms, if the source's home records the move. Any other repetition looks like a
return, and needed a new backup until [a later fix](recovery-from-older-backup.md).

**Test:** `test/stock` `TestReturnToFormerCluster/RepetitionKeepsRevision`.

**Cost:** None known.
