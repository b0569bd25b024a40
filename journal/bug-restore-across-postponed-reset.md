# A restore trusts a backup from before a reset was postponed

**Found by:** a model that wrote none of the code, checking [the fix for recoveries](bug-backup-misses-postponed-reset.md).

**Symptom:** All replicas were backed up between the pin of a reset and its undo. After the reset and a restore, 72 slots were signed twice.

**Cause:** The backup equals one from after a final pin, so the replicas take its marks as complete.

**Fix:** Open, and not attempted. `signer restore` would have to ask for the former height of every home that has ever changed its genesis, and write it to the
registry. The same question in `signer recover` [silenced new keys](bug-recovery-silences-new-keys.md).

**Test:** `test/known/restore_across_postponed_reset.py`.
