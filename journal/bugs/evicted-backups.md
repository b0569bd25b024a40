# Backups of evicted transactions filled their holder

**Found by.** A model that wrote none of the code, testing the fix for lost backups.

**Symptom.** After a halt with rising fees, a node with an empty pool refused clients for 660 blocks.

**Cause.** A holder no longer displaces backups, and never learned of drops.

**Fix.** The origin releases the backup of each transaction that it drops.

**Test.** `TestEvictionReleasesTheBackup`.

**Cost.** A dropped transaction crosses the link a second time.
