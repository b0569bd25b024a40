# A restart of the origin erased its reports of drops

**Found by:** a model that wrote none of the code, testing the clients.

**Symptom:** The origin dropped an accepted transaction, and restarted before the client asked. `tx_status` then said `unknown`, so the transaction neither committed nor was reported as dropped.

**Cause:** The reports were only in memory, while the log forgot the transaction.

**Fix:** A third log, `data/stream-drops`, mirrors the remembered reports. Its write starts at the drop. A transaction that is still in the node's own log at a start is pending, whatever that one says.

**Cost:** A sync for each group of drops, at most 100 a second, and up to about 300 bytes of memory and twice that of disk for each of the 100,000 reports.

**What remains:** The two logs sync independently, so a crash within the milliseconds of that write can keep the removal and lose the report. A lost or restored disk loses its reports too. `unknown` then tells the client to send the bytes again.

**Tests:** `TestDropIsReportedAfterAPowerLossUntilItIsAcceptedAgain` and `TestOldestDropLeavesTheDiskToo`.
