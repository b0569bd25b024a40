# Migrating back after a recovery stopped the key

Found by a model that wrote none of the code, testing stock CometBFT keys. The command exited with 0, and the former cluster
reported another signer.

**Cause.** The key was still activated there, so it dropped the transferred lease. Its old stop would also have voided it.

**Fix.** A recovery marks the key as gone in the lost home, so it returns like any other. An inherited lease clears an
earlier stop.

**Tests.** `signer/lease` `TestMigrationBackClearsTheStopThatItsSourceCaused`. `test/stock` `TestMockChain`:
`RecoveryRetiresTheLostCluster`.
