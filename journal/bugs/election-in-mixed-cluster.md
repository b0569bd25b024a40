# A replica on 2c8fdea stopped the key for its peer's election vote

**Found by:** a model that wrote none of the code, reading the election.

**Symptom:** A stock key that lost its lease during a rolling upgrade was stopped as if another signer had it, and again
after each resume.

**Cause:** That release takes any precommit without its tag for that of another signer.

**Fix:** No election vote is cast while such a replica runs and has a node with an RPC. It claims by its own rule
meanwhile. A stop that it reports for a known election vote is cleared.

**Test:** `signer/lease` `TestElectionWaitsForUpgradeOfReplicaWithNode`,
`TestEarlierReleaseCannotStopKeyForElectionVote`.

**Cost:** If that replica's node is down, the key waits until the replica is upgraded or stopped.

A model that checked the fix found that such a replica still stopped the key after a partition, because only the election votes of the
last 11 commits were known. Each replica, the witness too, now remembers the heights of the last 60
(`TestWitnessClearsStopForElectionVote`).

**Open:** They are only in memory, so the stop remains if both upgraded replicas restart during the partition
(`test/known/stock_partitioned_upgrade.py`). Waiting for the absent replica would block every election while its site is down.
A fix must store the heights, which changes the log's format, or verify the stop's commit, which may be pruned. Raising the logged
`ClearedHeight` at each election vote needs neither, but it would also hide a real precommit of another signer below that height, which the search of
skipped commits may find later. That trades a false alarm with a named remedy for a missed one, so it was not built.
