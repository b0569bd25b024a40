# Replacing two replicas undid an export

Found by a model that wrote none of the code, testing stock CometBFT keys. The key signed again, and a repeated export did
not stop it.

**Cause.** Only the logs held the retirement, and a replaced replica has none.

**Fix.** A replica retires every key that its registry shows as exported. The registry never ends a retirement, since it can
be older than the log.

**Tests.** `test/stock` `TestMockChain`: `ExportSurvivesReplacedReplicas`.

**Cost.** A key that an earlier release imported with `--no-history` after an export still has the entry, so the upgrade
retires it until the import is repeated.
