# A takeover discarded backups without a record

**Found by.** A model that wrote none of the code, testing an external application with nonces.

**Symptom.** 20 of 172 accepted transactions vanished when their node stopped.

**Cause.** CheckTx refused backups whose predecessors were at another holder, and the holder checked them only once. A later recheck could
drop them too, once forwarded predecessors had expired.

**Fix.** A refused backup gets a drop record, and is checked again at growing intervals for 660 blocks. So is a local transaction that fails
its recheck after a forwarded one.

**Test.** `TestRefusedBackupIsRecordedAndCheckedAgain`, and `TestRefusedBackupOfExternalApplicationCommitsLater` through the binary.

**Cost.** About 30 checks for a backup that stays invalid, and up to 48 MiB.
