# The upgrade retired a returned stock key that had not signed since

**Found by:** a model that wrote none of the code, testing the upgrade from 2c8fdea.

**Symptom:** After `key export` and `key import --no-history` on that release, with the node down, the upgraded key
never signed.

**Cause:** That import left the export in the registry, and only a mark above the export counted as a return.

**Fix:** An unrestored log at the export's mark counts too, if its retirement has
ended and it names no machine. The registry drops the export once a majority agrees on a tag.

**Test:** `test/stock` `TestMockChain`: `UpgradeKeepsIdleKeyThatHasReturned`, `UpgradeRetiresLogFromBeforeExport`.

**Open:** A key that has never signed is still retired (`test/known/stock_unused_key_upgrade.py`). The log's provenance cannot
show its return: under 2c8fdea, a replica that is replaced after the export enters an epoch, and then has the same provenance, mark 0, no machine
and no retirement. That import also leaves the registry unchanged. Keeping such a key would undo the export of one that a key file now uses.
