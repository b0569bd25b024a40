# Ending a retirement made intact logs incomplete (stock-1)

**Found by:** a model that wrote none of the code, which lost the target during `key migrate`.

**Symptom:** After `signer resume --key`, the source refused `resume --height` and `key export`, so a chain that needed the key stayed halted.

**Cause:** The command initialized the key without a history, whatever had happened.

**Fix:** A log stays complete if an export could still be taken from it, and the registry has none. A migration deletes the export that it has just created, if it fails
before it sends the record to any replica of the target.

**Rejected:** Keeping the logs complete for every undelivered export, as the report proposed. `delivered` is written last, so the target may have the record, and may have
voted at the halted height. A truthful resume would then sign that slot again.

**Second fix:** After a killed command, `signer resume --key` deleted the stored export, which was the only complete record. On a chain that needed the key, the halt then outlasted two healthy clusters.
That command now keeps the export unless an RPC shows a block above its mark, and names the repetition of the migration. A target that fails just before the record is sent counts as unsent too.

**No fix is possible** if the target is lost for good once the record may have left. The source then sees the same whether or not the target has voted for a node that has since lost the vote.
A second phase only moves that window: some message lets the target sign, and its sender cannot know that it did not arrive.

**Tests:** `signer/admin` `TestLogsStayCompleteOnlyIfNoExportWasSent`, which also shows the remaining case, and `TestKilledMigrationStaysRepeatableDuringHalt`.
