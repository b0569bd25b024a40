# A final state file did not complete lost logs (stock-3)

**Found by:** a model that wrote none of the code, following the second remedy for lost logs.

**Cause:** An import of an activated key only raised the mark, because an old state file must not unfence a restored cluster.

**Fix:** The import completes the logs if no majority is complete, and the file is above every log and above the key's claim floor. The floor shows each earlier import
and each resume. For that, a resume that lacks complete logs no longer raises the floor.

**Rejected:** Comparing the file only with the logs, as the report proposed. Empty logs are below any file, so a repetition of the first import would have reopened the slots
that the cluster had signed after a resume.

**Cost:** An import that is interrupted after it has raised the floor looks like an earlier one, and its repetition leaves the logs incomplete. A new cluster takes that file.

**Test:** `test/stock` `TestMockChain/FinalStateFileCompletesLostLogs`.
