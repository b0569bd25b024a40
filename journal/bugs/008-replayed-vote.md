# A single replica released a vote whose sync had failed

**Found by:** a model that wrote none of the code, injecting disk faults.

**Symptom:** After a failed `fdatasync` the next process read the vote from the page cache, and released it before writing anything.

**Cause:** With one replica, every replayed vote counts as issued.

**Fix:** No signature, and no `LastIssued` in a status, leaves before the process's first snapshot is durable. Waiting requests are answered
then.

**Tests:** `TestReplayedVoteWaitsForFirstSnapshot`.

`TestVoteWhoseSyncFailedWaitsForNextDurableWrite` runs real processes, with faults in the replica's file system.
