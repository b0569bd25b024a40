# `confirm-moved` covered no key, although the status had just asked for it

**Found by:** `TestRunbookContainersResumeHaltedChain` on a busy host.

**Symptom:** The command exited with 0, and the key stayed fenced with the same advice.

**Cause:** A replica asks for the statement only while all its nodes report a halt. A node reports none for its quiet period after a start or a
commit, and the standby had fetched the last block late. The command read the statuses once, in that period, and so sent nothing.

**Fix:** It first waits, for at most 15 s, until such a key signs or its nodes report the halt, and until each fenced replica knows the latest
claim. The statement's scope and the replicas' checks are unchanged.

**Tests:** `TestConfirmMovedWaitsForHaltReportOfRestartedNode`, which failed 3 of 3 times before, and `TestTransientFenceDelaysConfirmation`.

**Cost and alternatives:** One fenced key whose node never reports a halt delays the statement for all keys by 15 s. A statement without a
request needs no wait, but a repeated command would then make statements that no status has shown.
