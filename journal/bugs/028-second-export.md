# A second export retired nothing

Found by a model that wrote none of the code, testing stock CometBFT keys. After an export and `key import --no-history`,
the next export printed "retired" with the first one's mark, while the cluster signed on. A migration skipped the key.

**Cause.** The import cleared the stored export only with a history, and the export took that entry for a retirement.

**Fix.** Every export retires the key on every replica, and compares their marks with a stored export. Any return clears the
entry just before the replicas are told. A migration ends by checking the target. A repeated recovery or reuse does not
bring back a key that went to a file, and a repeated migration does not bring back one that has left the target.

**Tests.** `test/stock` `TestMockChain`: `SecondExportRetires`, `SecondMigrationMovesKey`,
`RepeatedMigrationKeepsLaterExport`, `RecoveryRetiresTheLostCluster`.

**Cost.** A repeated export needs every replica too.
