# One stream and one log for each accepting node

## Problem

Three scripts in `test/known` failed on 0.3.0. An accepted transaction was only in the memory of two nodes (`pending_lost_in_joint_crash.py`).
A restarted node did not know its backlog, so new transactions passed it (`order_after_crash.py`). Links joined transactions and named no origin,
so one sent to two nodes released its successors early (`order_after_shared_transaction.py`). This closes what
[takeover-reorders](../bugs/takeover-reorders.md), [takeover-gap-reorders](../bugs/takeover-gap-reorders.md) and
[shared-transaction-reorders](../bugs/shared-transaction-reorders.md) left open. The log fixes the first two scripts, and the links the third.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Link | A 20-byte hash of the previous pending entry. The header has at most 33 bytes, or 13 without a link | Origin and sequence number: forgeable without a signature of 64 bytes |
| The predecessor has committed, and the proposer never saw it | The origin resends *excerpts*: an entry's ID, its pending transactions and its nearest pending predecessor. They are stated, not verified; a relay could reorder by copying transactions anyway | Resealing at each block would cut off the new entries that the holder forwards. `Origin.Reseal` is for a transport of whole entries |
| Expiry at a proposer | A transaction inherits the arrival height of its resend's first excerpt | Expiring all at once would empty the pool just before a turn |
| Order of a takeover | One holder gets the whole pending stream, oldest first, before an acceptance | Links in backups, with a timeout of 60 blocks that reordered |
| Adopted transactions | Appended to the holder's own stream | A stream for each origin, which a client of the holder could pass |
| Built-in application | The same log, but no links, and concurrent backups as before. Nonces give the order | Waiting until every predecessor has a backup: a new holder would block clients while a full pool moves |
| Log | Segments of additions and removals. The oldest is deleted after its remaining records are copied | Pebble's `record`, which cannot continue after damage. Rewriting the pool every 250 ms in a halt, now deleted |

## A client that changes nodes

The original `order_after_failover.py` continued at the holder, and now passes. The script now continues at another node, where the last write
passed 98 earlier ones. That node has never seen the backlog, and the transactions name no sender. It would have to hear from every node that may
hold one, including the crashed one. A client that first sends its pending transactions to the new node keeps its order (the script's control).

## Cost

One busy machine, four cores, ext4. Nine nodes, 1,000 transfers/s, 20 s, three alternating runs. No request was unanswered.

| | Before | After |
|---|---|---|
| Acceptance p50, ms | 88.6, 2.1, 2.6 | 7.0, 8.0, 7.2 |
| Acceptance p99, ms | 310.8, 15.4, 16.4 | 20.7, 16.0, 29.8 |
| Refusals | 849, 40, 109 | 27, 34, 100 |
| CPU per node and block, ms | 86, 87, 102 | 104, 114, 110 |
| Transfer p50, s | 1.06, 1.18, 1.17 | 1.39, 1.37, 1.40 |
| Transfer p99, s | 2.41, 2.02, 2.06 | 3.03, 2.15, 3.03 |

The transfer latency is unexplained. In 15 virtual runs of 10 s each, the p50 was 0.97 to 1.46 s before (median 1.23) and 1.15 to 1.48 after (1.33).
The p99 exceeded 2.5 s in 5 and 8 runs; in those inspected, an early block was empty. The ranges overlap, but do not exclude a regression.
[Longer runs](local-pace-faults.md#streams-and-the-transfer-latency) showed none.

`BenchmarkCommitLatency`, 3,000 separate submissions a second, three runs:

| Logs on one disk | Syncs/s | p50, ms | p99, ms | Cores in all |
|---|---|---|---|---|
| 1 | 90 to 92 | 7.3 to 7.7 | 19 to 30 | 0.12 to 0.15 |
| 260 | 2,940 to 2,968 | 0.6 to 1.1 | 11 to 15 | 0.47 to 0.50 |

At 11.5 submissions a second, a node has nothing to group. By calculation, an interval of 100 ms instead of 10 would save a third of those
syncs, and limit a sequential client to 10 requests a second.

## Mistakes

A model that wrote none of the code found four within 20 minutes. Each has a test.

- A holder removed an undecided proposal's transactions but kept their links (`TestFailedProposalReleasesNoSuccessor`).
- A renewal on arrival passed its predecessor's in the inbox (`TestRenewalDoesNotPassAnUncheckedPredecessor`).
- A submission passed saved transactions that had waited for skipped blocks (`TestSavedTransactionsPrecedeSubmissionsOnceSkippedBlocksArrive`).
- A full pool could evict an entry twice, which the log's assertion turned into a panic (`TestRandomSubmissionsEvictNoEntryTwice`).
