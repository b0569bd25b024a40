# A former CometBFT key was stuck as a Haltsafe key of the same cluster (stock-12)

**Found by:** two models that wrote none of the code. One forgot `--stock` in an import, and one followed the manual for a takeover.

**Symptom:** The import succeeded, but the key could neither launch the new chain nor be removed. A replica that had missed the removal kept it as a CometBFT key, with its
stop height, so `signer check-stop` answered `Yes` wrongly. After `--no-history`, `signer recover` took it for exported.

**Cause:** Both kinds of entry have one ID. The logs kept the retirement, and the registry the export and the stop height.

**Fix:** A cluster refuses a key as a Haltsafe key if it has attached or exported it as a CometBFT key of that chain ID.

**Rejected:** Converting the record in place. It needs every replica, and again each one that later returns from an earlier snapshot.

**Cost:** A takeover of keys that the signer holds needs a second cluster.

**Test:** `signer/admin` `TestUsedStockKeyIsNotImportedAsNativeKey`.
