# A transaction with two origins let later ones pass their predecessors

**Found by:** the [record of clients](../decisions/record-runs.md), in seeds 33005 and 33007, and then by a new test with random schedules.

**Symptom:** With an external application, nodes restarted during a halt. Afterwards a few transactions executed up to five blocks before others that their origin had accepted earlier.
In seed 33007, each followed one that its client had sent to two nodes.

**Cause:** The pool has a shared transaction once, at the first position that it has seen. These places took that position for the one in every stream.

| Place | Mistake | Fix |
|---|---|---|
| A holder's restoration | A restored record joined the streams of the record before it. For a shared one, that could be only the second origin's, so it was resent without its predecessors. This matches both seeds | All records of an origin join one further stream |
| Shares | A shared transaction that one stream held back used the share of its other stream, although its predecessor there came later in the pool | The pool keeps the order of each stream, and a stream has room only for its first item that is not taken |
| Resends | They left out predecessors that only the node's own order links, or that are held back and undelivered | The node's own order counts as a stream, and the list ends at any undelivered item |
| `data/stream-peers` | It lacks the shared predecessors that the node has accepted too, so its items passed those while they were held back | The node's own items precede them in that stream |
| A snapshot, or an eviction | It discarded the other origin's predecessors, and the node's own shared transaction kept its position behind them | A snapshot restores the order of the node's log, and forgets all streams. An eviction ends the stream, and evicts all other origins' items if the node's own are then out of that order |

**Options for the shares:** To end the second stream at the shared transaction's first position would hold back its predecessors too, behind an omitted backlog for good. To move the transaction would let the first origin's successors pass it.

| Build | Schedules with a violation |
|---|---|
| With the first fix only | 235 of 300 |
| With the first three | 2 of 300 |
| With the first four | 1 of 1,500, in which an origin had hidden its earlier transactions. A real node does that only while it lacks blocks, and then reports them as dropped |
| The same, with nodes that take up their log after each block, as real ones do | 0 of 1,200 |
| The same, in schedules with refusals, snapshots and restarted streams | 21 of 600 |
| With all five | 0 of 1,200 |

Another model found the fault of the resends without any shared transaction: an origin resent one that no batch had brought, whose only stream was the unknown one, without its predecessor. Its script now passes six attempts.

The first version of the snapshot's fix could crash a node that was both holder and origin of a refused transaction, since a resend read the stream that it no longer had. Another model found that by reading (`TestRefusedBackupOfALocalTransactionIsResentAfterASnapshot`).
A third reached the same panic on real processes, with a saved transaction that a client had sent to the node too. The node then hung without a log line, since the work loop waited for its goroutines before it passed the panic on.
Both are fixed (`TestSavedTransactionThatBecameLocalIsResentAfterASnapshot`, `TestPanicOfTheWorkLoopEndsRun`).

**Cost:** 8 bytes for each stream of a pending transaction, and one pass over those after each block. After such an eviction, the node proposes nothing of a stream until that starts again.

**Tests:** `TestRestoredRecordPassesNoPredecessorAcrossASharedTransaction`, `TestHeldTransactionPassesNoPredecessorAtItsSecondOrigin`, `TestResendOfAnUnbatchedTransactionIncludesItsPredecessor`,
`TestSnapshotEndsThePositionOfASharedTransactionAtItsOtherOrigin`, `TestEvictionEndsThePositionOfASharedTransactionAtItsOtherOrigin` and `TestRandomCrashesAndSharedTransactionsKeepTheOrderOfEachOrigin`.
