# Ending a retirement made intact logs incomplete (stock-1)

**Found by:** a model that wrote none of the code, which lost the target during `key migrate`.

**Symptom:** After `signer resume --key`, the source refused `resume --height` and `key export`, so a chain that needed the key stayed halted.

**Cause:** The command initialized the key without a history, whatever had happened.

**Fix:** A log stays complete if an export could still be taken from it, and the registry has none. A migration deletes the export that it has just created, if it fails
before it sends the record to any replica of the target.

**Rejected:** Keeping the logs complete for every undelivered export, as the report proposed. `delivered` is written last, so the target may have the record, and may have
voted at the halted height. A truthful resume would then sign that slot again. So the halt remains if the command is killed, or the target fails while it takes the record.

**Test:** `signer/admin` `TestLogsStayCompleteOnlyIfNoExportWasSent`.
