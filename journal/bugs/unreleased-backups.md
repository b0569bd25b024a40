# Dropped transactions kept their backups, and one damaged record hid the later ones

**Found by.** A model that wrote none of the code, reading the mempool.

**Symptom.** Backups of dropped transactions could fill a holder for 660 blocks. A flipped bit in `data/mempool` lost all later transactions.

**Cause.** A release went only to the latest holder, and was lost if the connection's 8 MiB were full. Loading stopped at the first invalid record.

**Fix.** Every connected holder is told, and the rest of a release waits for the next block. Loading skips a record with a wrong checksum.

**Test.** `TestDropReleasesEveryBackupAtAFormerHolder`, `TestDamagedRecordHidesNoLaterOne`.

**Cost.** None. A damaged length still ends the file: a search for the next record could take a transaction's bytes for one.
