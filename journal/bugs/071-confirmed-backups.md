# A holder confirmed backups that it could not keep

**Found by.** A model that wrote none of the code, testing halts with full mempools.

**Symptom.** One restart during a halt lost 20,000 of 240,000 accepted transfers.

**Cause.** A holder confirmed every backup and then discarded those beyond 96 MiB. At a takeover it applied the limits of its own pool,
after removing the only copy.

**Fix.** A holder refuses what does not fit. Adopted transactions stay charged to the 96 MiB, not to the pool, so a takeover always fits and
evicts nothing. Each peer keeps a reserve of 320 KiB, because backups are unchecked and one peer could otherwise fill every holder.

**Test.** `TestHolderKeepsEveryBackupThatItConfirms` replaces a test that expected a flood to displace its own confirmed backups.
`TestFullPoolTakesOverEveryBackup`, and `TestFullPoolsSurviveACrashInAHalt` through the binary.

**Cost.** A long halt refuses clients earlier. A peer that fills every holder limits each other node to its reserves.

**Rejected.** Exempting adopted transactions from the limit only at the takeover. The next client with a higher fee would evict the whole
excess.
