# `signer replace` was allowed beside a hung disk

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** Replacing a running replica stopped all signing, after status had promised that signing survives a failure.

**Cause:** Neither looked at the age of the pending log write.

**Fix:** A replica with a stalled write is no spare.

**Tests:** `TestStalledDiskLeavesNoSpareReplica`.

**Cost and alternatives:** None.
