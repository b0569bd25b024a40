# A node's answers went back in height

**Found by.** A model that wrote none of the code, testing polling clients.

**Symptom.** `abci_query` showed height H, and `status` then H-1. With an external application, `tx` showed a commit that the next query
lacked.

**Cause.** Methods read three sources. The built-in application shows a block from FinalizeBlock on, the store after its write, and an
external application after Commit. During a catch-up the store also shows blocks that are not synced.

**Fix.** The server publishes one state, after Commit and once it is durable. An answer of the application that is ahead waits for it.

**Test.** `TestNoMethodShowsBlockBeforeApplicationCommitsIt`, `TestHeightShownDuringCatchUpSurvivesPowerLoss`.

**Cost.** A query can wait for one block's sync. A catch-up syncs up to four times a second.
