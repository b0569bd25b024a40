# A replica that missed a key's removal kept its former kind

**Found by:** a model that wrote none of the code, on real processes.

**Symptom:** After a key had returned as a Haltsafe key, that replica stayed fenced for it until a restart.

**Cause:** The replica added a key only if its ID was new, and the merge went from the former entry straight to the new one.

**Fix:** A key whose kind differs is removed and added.

**Test:** `TestReplicaThatMissesRemovalTakesNewKindOfKey`.
