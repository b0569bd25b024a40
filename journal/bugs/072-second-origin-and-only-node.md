# A second origin, and a chain's only node, lost transactions

**Found by.** A model that wrote none of the code, testing crashes and restarts.

**Symptom.** A transfer that one node dropped and a second accepted was lost with the second. A restart of the only node lost its pool.

**Cause.** A backup was filed under its first origin alone, and kept its first lifetime. Nothing was written to disk.

**Fix.** Each origin has its own backup, which a repetition renews. A stopping node saves its pool and backups in `data/mempool`. A
validator with a quorum of its own appends to that file before it accepts a transaction without a backup.

**Test.** `TestBackupIsTakenOverFromItsSecondOrigin`, `TestRepeatedBackupGetsANewLifetime`,
`TestOnlyNodeKeepsAcceptedTransactionsAcrossRestarts`, and `TestOnlyNodeKeepsAcceptedTransfers` through the binary.

**Cost.** One sync for each request at a node without peers.
