# An audit export omitted or cut entries (operator-9, operator-10, operator-18, K35)

**Found by:** a model that wrote none of the code, on real processes of 0.4.0.

**Symptom:** One changed bit removed five precommits although the witness had them, under a gap that never closed. A killed export left a torn file that failed every
later `audit verify`. A command for 60 keys lost 37 arguments and its error. A gap that appeared behind the cursor was never exported.

**Cause:** The export read only the longest copy, wrote under the final name, and selected gaps by one time, which a wrong clock or an unchecked header could also
move into the future. The journal's limit of 2 KiB applied to the audit record.

**Fix:** Each batch comes from the first copy that has it intact, and a damage gap ends at the next batch. The file is linked once it is complete. The cursor, now of
version 2, lists the gaps that it has reported. The audit record keeps 4 MiB of a command, and the journal both ends.

A signature whose key was removed between its reply and its record had a zero public key, which fails `audit verify`. That was read in the code, and is fixed too.

**Test:** `TestExportReadsDamagedBatchFromAnotherCopy` damages every byte in turn. Also `TestExportHasItsNameOnlyOnceComplete`, `TestAuditExportReportsEachGapOnce`,
`TestOnlyJournalShortensCommandAndKeepsItsError` and `TestAuditRecordNamesKeyThatWasRemovedAfterItsReply`.

**Cost:** The first export with a cursor of 0.4.0 repeats the retained gaps, and 0.4.0 refuses the new cursor. A batch whose only intact copy does not answer stays a gap.
