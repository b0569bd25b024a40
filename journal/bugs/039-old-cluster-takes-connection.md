# The old cluster took the node's connection after a recovery

Found by a model that wrote none of the code, testing stock CometBFT keys. The old machines returned, and either signed or
refused every vote.

**Cause.** A node has one signer's connection, a stopped key kept it, and nothing told the old cluster of the recovery.

**Fix.** A stopped or retired key closes its connection every 15 s. A recovery marks the key as gone in the lost admin home,
so the next command with that home retires it on the old replicas.

**Tests.** `test/stock` `TestMockChain`: `StoppedKeyYieldsTheConnection`, `RecoveryRetiresTheLostCluster`.

**Cost.** A node whose only signer is stopped waits some seconds for each new connection.

A model that checked the fix found that the mark in the lost home blocked a second recovery. Naming the key now allows one.

It also found that old replicas which returned unattended, while the new cluster was down, still claimed: they took every earlier
precommit for their own. A key now stops if a precommit lies above the mark of a majority of intact logs, and lacks the tag of their
last votes. Replicas sample the heights that they have skipped for one (`chainwatch/history.go`). Tests: `TestLostClusterStopsWhenItReturns`,
and `TestMockChain`'s `LostClusterStopsAfterLongAbsence`. The cost is a `signer resume` after a majority is silently rolled back to an earlier tag.

**No fix is possible** for old replicas that return without their logs, or whose nodes no longer have the new cluster's precommits. Their
disks and inputs equal those of the only cluster after a restore or an outage, which must claim. They sign nothing twice
(`test/known/stock_old_cluster.py`). The samples can also miss a cluster that signed for under a sixteenth of the absence that followed.

That stop also held up a recovery back to the old cluster. A key's return from retirement now clears it (`TestKeyThatReturnsIsNoLongerStopped`).

A model that read that search found that it took one failed request for pruning, and never repeated it. It now ends only below the node's
earliest block, and otherwise retries with a backoff (`TestSearchOfSkippedHeightsRetriesAfterError`).
