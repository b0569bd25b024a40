# The upgrade retired a returned stock key that had not signed since

**Found by:** a model that wrote none of the code, testing the upgrade from 2c8fdea.

**Symptom:** After `key export` and `key import --no-history` on that release, with the node down, the upgraded key
never signed.

**Cause:** That import left the export in the registry, and only a mark above the export counted as a return.

**Fix:** An unrestored log at the export's mark counts too, if its retirement has
ended and it names no machine. The registry drops the export once a majority agrees on a tag.

**Test:** `test/stock` `TestMockChain`: `UpgradeKeepsIdleKeyThatHasReturned`, `UpgradeRetiresLogFromBeforeExport`.
