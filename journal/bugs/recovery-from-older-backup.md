# A recovery from an older admin backup does not retire a stock key on the old replicas (open)

**Found by:** a model that wrote none of the code, testing restores.

**Symptom:** The backup predated a migration away and back. After the recovery, `signer status` with that home did not retire the key on the
old replicas, which returned without logs and signed while the new cluster was down. No double signature was shown.

**Cause:** The record of the recovery has the backup's revision plus one, and loses the merge against the replicas' later entry.

**Not fixed.** Revisions do not say whether that entry precedes the recovery or follows it. Two designs were rejected on reading, and not built:

- A much higher revision for the record also wins against a later return, which stops the only signer, and against a removal.
- Revisions from the clock let an undelivered entry from a fast clock erase a later export, which permits a second one.

**Test:** `test/known/stock_recovery_from_older_backup.py`, an expected failure.
