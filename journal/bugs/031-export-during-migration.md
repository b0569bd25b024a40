# An export succeeded beside a migration

Found by a model that wrote none of the code, testing the operator's commands. An export waited at its passphrase prompt
while the key migrated. Both exited with 0, and both copies signed.

**Cause.** The export checked the registry that it had read before the prompt.

**Fix.** It locks the cluster, and reads the registry again after its retirement. It succeeds only if every replica still
has its token after it has stored the export, so two attempts exclude each other even if one loses the lock.

**Tests.** `test/stock` `TestMockChain`: `ExportDuringMigrationIsRefused`.

**Cost.** Two more exchanges and one more registry write while the key signs nowhere.
