# A recovery refused a cluster that had once exported the key to a file

**Found by:** a model that wrote none of the code, testing restores. It was a regression from 2c8fdea.

**Symptom:** A stock key moved through a key file to a second cluster, which was lost. `signer recover` back said to import it from the
signer that now had it, even with `--no-other-signer`.

**Cause:** The fix of bug 28 refuses a recovery while the file's signer may run, and did not see that statement.

**Fix:** The statement ends the refusal, which now names it. The key still needs an election. Without the statement the refusal stays, because
no home shows whether the file went to the lost cluster or to a signer that still runs.

**Test:** `test/stock` `TestReturnToFormerCluster/StatementOverridesExportToAFile`.

**Cost:** Unlike on 2c8fdea, this recovery needs the key's name and `--no-other-signer`.
