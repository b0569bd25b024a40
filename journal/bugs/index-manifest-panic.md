# A failed write of an index's manifest panicked the node

**Found by:** a model that wrote none of the code (tcore-4).

**Symptom:** `panic: MANIFEST flush failed`, with no handover of the pool, although an index can be rebuilt.

**Cause:** Pebble treats a failed write of its manifest, its marker or its directory as fatal, on a goroutine of its own.

**Fix:** Its file system hides those errors and ends the database, which is then deleted and rebuilt. Blocking in `Fatalf` was rejected: the database could never be closed.

**Test:** `TestFailedManifestWriteMakesDatabaseObsolete`.
