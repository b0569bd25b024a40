# An earlier release ran on a migrated home, without its pending transactions

**Found by:** a model that wrote none of the code (storage-6).

**Symptom:** Nodes started 0.4.0 at a halt height, and returned to 0.3.0 before a block committed. 19 of 20 accepted transfers never committed.

**Cause:** The migration deleted `data/mempool`, so nothing that 0.3.0 reads showed the newer format.

**Fix:** The file is replaced by one with format version 2, which 0.3.0 and 0.4.0 both refuse. The original script waited for the file to vanish, so its copy waits for the replacement.

**Test:** `TestReleasedFileOpensWholeAndInOrder`.
