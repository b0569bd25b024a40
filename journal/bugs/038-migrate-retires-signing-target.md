# A failing migration retired the key where it signed

Found by a model that wrote none of the code, testing stock CometBFT keys. After an interrupted recovery, the `key migrate`
that it recommended stopped the key and then failed.

**Cause.** The first step retired every key that was not marked as activated.

**Fix.** It spares a key that holds a lease, and a later history only raises that key's mark.

**Tests.** `test/stock` `TestMockChain`: `FailedMigrationLeavesTargetSigning`.
