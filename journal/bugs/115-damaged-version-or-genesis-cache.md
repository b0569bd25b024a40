# Damage to a version field or the genesis cache stopped every start

**Found by:** a model that wrote none of the code, testing storage and catch-up.

**Symptom:** One flipped bit in either checkpoint, or in `genesis-summary.json`, stopped the node until the file was
deleted.

**Cause:** No checksum covered the cache. An unknown format or rules version in a checkpoint always counted as a newer
release's.

**Fix:** The cache has a checksum. Later format versions must carry their complement, so other values are damage.
Unknown rules in a checkpoint are damage too; the block store, which has checksums, now refuses those of a newer
release.

**Test:** `TestUseOlderCheckpointAfterAnyFlippedBitInVersions`, `TestRestartParsesGenesisOnlyAfterChange`,
`TestRefuseStoreWithNewerRules`.
