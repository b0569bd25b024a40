# Replacing two replicas undid an export

Found by a model that wrote none of the code, testing stock CometBFT keys. The key signed again, and a repeated export did
not stop it.

**Cause.** Only the logs held the retirement, and a replaced replica has none.

**Fix.** A replica retires every key that its registry shows as exported. The registry never ends a retirement, since it can
be older than the log.

**Tests.** `test/stock` `TestMockChain`: `ExportSurvivesReplacedReplicas`.

**Failed.** A model that checked the fix found that the upgrade retired a signing key whose export an earlier release had left in
the registry. A replica that has signed above such an export now removes it (`UpgradeDropsStaleExport`).
