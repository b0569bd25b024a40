# A second execution committed after an error of FinalizeBlock

**Found by:** a model that wrote none of the code, testing external applications on real processes.

**Symptom:** An application executed a block's transactions, answered with an error, and kept running. After a restart of the node alone, that node reported a paid transfer as `failed`, and diverged for good.

**Cause:** A refusal erased the record of the started block, so that Cosmovisor would see the refusal again after a restart. We had assumed that a refusal precedes every effect, as the SDK's upgrade check does.

**Fix:** The record stays, marked as refused. The block still executes at once. If it now succeeds and the application does not seem restarted, it is [judged as a repetition](../decisions/unfinished-block.md).

**A regression:** The same model then upgraded an application in another container while its node was stopped. The node took the new process for the old one, and asked for a further restart.
Another `version` in `Info` now counts as a restart. Its `data` and `app_version` do not, since an uncommitted block can change them.

**Cost:** Such an upgrade still needs one more restart if it keeps the `version`.

**Test:** `TestCommitRefusedBlockOnlyOnCleanState`. It replaces the assertion that a refusal erases the record, and still requires the repeated refusal.
