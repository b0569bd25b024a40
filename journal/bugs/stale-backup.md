# The backup of a dropped transaction displaced an accepted one

**Found by.** A model that wrote none of the code, testing restarts in a halt.

**Symptom.** A sweep was dropped for its nonce, signed again and accepted. After a restart of its node it never committed.

**Cause.** A holder does not learn of drops, and took over the oldest backup first, which used up the balance.

**Fix.** A takeover admits the newest backup first, and then restores the order of arrival.

**Test.** `TestBackupOfDroppedTransactionDisplacesNoLaterOne`, and `TestFullPoolsSurviveACrashInAHalt` through the binary.

**Rejected.** Relying on a report of drops to the holder. That message can be lost with the node.

That order alone was not enough, as the test through the binary showed in some runs. The holder can already have the dropped
transaction in its pool, as a proposer. A transaction behind a nonce gap now yields its balance to one from another node that fills
the gap (`TestTransactionBehindGapYieldsItsBalanceAtATakeover`).
