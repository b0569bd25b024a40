# A slow or restoring external application broke the mempool's promises

**Found by.** A model that wrote none of the code, testing the fixes for external applications. The first three and the 503 came from those fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A validator proposed a committed transaction after a snapshot restore | `CheckTx` waited for the restore, after the replay check | The check is repeated before the insertion | `TestCheckThatOverlapsASnapshotRestoreAdmitsNothing`, and `TestValidatorThatAwaitedASnapshotRepeatsNoTransaction` through the binary |
| Every block was empty | One recheck outlasted the proposer's wait | It waits up to 10 s for the first entry | `TestProposalWaitsForTheFirstRecheck` |
| A restore dropped all accepted transactions | The skipped blocks may hold them | Under rules version 3, they go to the proposers with the height up to which they are checked. One whose filter covers the rest takes them | `TestProposerThatKnowsSkippedBlocksTakesPendingTransactions` |
| Submissions waited a minute, and `status` got 503 | The wait for the recheck had no bound. Queries held a worker while the application was busy | It ends at the commit timeout, even if the application is paused. Checks and queries each take at most a quarter of the connections, and no worker | `TestWaitForRecheckEndsAtTheCommitTimeout`, `TestPausedApplicationDelaysNoCheckPastItsTimeout`, `TestBusyApplicationLeavesWorkersAndConnectionsFree` |
| A refused orphan was retried without its predecessor | Each waited in proportion to its own age | A retry includes all earlier orphans | `TestRefusedOrphansAreRetriedOldestFirst` |

**Cost.** While the recheck of a backlog
outlasts each block, the node refuses new transactions.

If no proposer's filter covers the skipped blocks, the transactions wait for
[the hashes of those blocks](replay-after-snapshot.md). Without the condition on the rules, a
proposer of 2c8fdea executed one twice (`TestUncheckedTransactionsReachNoProposerOfAnEarlierRelease`).
