# A recovery from an older admin backup did not retire a stock key on the old replicas

**Found by:** a model that wrote none of the code, testing restores.

**Symptom:** The backup predated a migration away and back. After the recovery, `signer status` with that home did not retire the key on the
old replicas, which returned without logs and signed while the new cluster was down. No double signature was shown.

**Cause:** The record of the recovery has the backup's revision plus one, and loses the merge against the replicas' later entry.

**Fix:** The chain's heights order the two. A recovery raises the target's claim floor to the present height, and the lost home stores that floor in
`config/recoveries.json`. A key that returns brings the floor along. So the home restores its record over any entry with a lower floor.

**Cost:** A return with `--no-history`, or from an old backup of the target, brings no such floor. Another copy of the home that ran the first recovery then retires the key.

**Earlier attempts.** Revisions do not say whether that entry precedes the recovery or follows it. Two designs were rejected on reading, and not built:

- A much higher revision for the record also wins against a later return, which stops the only signer, and against a removal.
- Revisions from the clock let an undelivered entry from a fast clock erase a later export, which permits a second one.

**Test:** `test/stock` `TestReturnToFormerCluster/RecoveryFromOlderBackupRetiresKey`. `RecoveryRecordDoesNotRetireKey` covers the return.
