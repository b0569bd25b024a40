# A restore trusts a backup from before a reset was postponed

**Found by:** a model that wrote none of the code, checking [the fix for recoveries](backup-misses-postponed-reset.md).

**Symptom:** All replicas were backed up between the pin of a reset and its undo. After the reset and a restore, 72 slots were signed twice.

**Cause:** The backup equals one from after a final pin, so the replicas take its marks as complete.

**Fix:** `signer restore` and `signer start --restore` refuse a replica's backup that records a change of genesis. `signer restore --registry` merges the
admin home's present registry, which has the final pin's mark of each key. A registry of another cluster, or with an earlier pin than the backup's, is refused.

Rejected:

- Asking for the former height: in `signer recover` that [silenced new keys](recovery-silences-new-keys.md).
- Merging only the marks: a key that was removed before the final pin has no final mark.
- Exempting a correction before launch: its backup equals one from before the first genesis was launched after all.
- Exempting the witness: it relays its registry to key holders that were restored from before the pin.
- `--registry` on `signer start`: a file that is mounted beside the backup is as old as the backup.

**Test:** `TestRestoreAcrossPostponedResetNeedsCurrentRegistry` (real binary). Without the merge it fails with a double signature.

**Cost:** After any change of genesis, each restore of a replica needs a file from the admin home, so a container cannot fill an empty volume unattended.

**Still open:** Disk snapshots of that time return without any command, and nothing on them differs from a final pin: `test/known/snapshot_across_postponed_reset.py`.
For the same reason an admin home of that time passes as the present one.
