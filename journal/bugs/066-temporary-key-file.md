# A temporary file kept a removed key

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** A replica that was killed while it stored a key kept an encrypted copy after `key remove`.

**Cause:** Nothing deleted temporary files.

**Fix:** Deleting removed keys also deletes them, under the lock that every writer of keys holds.

**Tests:** `TestRemovalDeletesTemporaryCopy`.

**Cost and alternatives:** None.
