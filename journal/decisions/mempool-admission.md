# Accept only what will commit, and report only what is final

## Problem

At eight times capacity, 34% of the accepted transfers expired without a log line, and SIGTERM lost the rest of the pool. One account could
fill the pool behind a nonce gap for free, or with 65 KB memos at fee 1. A proposer that reversed its block made `broadcast_tx_commit`
report failure for 144 transfers that then succeeded. "Not found" on a cut-off node led the documented retry to pay twice.

## Congestion

A pool limit in bytes says nothing about delay: a node's share of the blocks depends on how many other nodes are loaded.

| Option | Why not |
| --- | --- |
| A smaller pool | Right for one loaded node or for 260, never for both |
| Refuse while the oldest transaction is overdue, as CoDel does | By reasoning, not built: it refuses until the whole backlog has drained, and then leaves blocks empty |
| Refuse when backlog over drain rate exceeds 20 blocks | An idle node's rate is zero, so it would refuse the first burst |
| **Both conditions, for each fee level** | Chosen. The overshoot is four blocks of arrivals |

In `TestEveryAcceptedTransactionCommitsUnderOverload` every block stays full and nothing waits over 40 blocks.

## Surviving the node

| Option | Why not |
| --- | --- |
| A log on disk | Does nothing while the node is down, and costs a sync per request |
| Wait for the proposer's acknowledgement | A round trip across the world, and a proposer that misses its turn drops the copy |
| **Wait for one near peer, which stores the bytes unchecked and takes over on disconnection** | Chosen. Two small messages per batch, and no signature check |

The same mechanism hands the pool over at shutdown, and makes a cut-off node refuse before any halt timeout. The holder is sticky: with
random holders, a sender's nonces would be split among nodes, each with gaps.

A wrong guess in the test: after two failures it expected exactly one backup. A stopping host closes its links one at a time, and repairs its
backup in between, so two peers can take over. That is harmless.

## Finality

A result in a block is the outcome only if it used the nonce, or if the bytes can never be valid. A replay (code 4) is the subtle case: it can
never succeed later, but may have succeeded in a pruned block. Reporting it as failure is the double payment again, so a used nonce is
"failed" only if the node searched every block since the transaction was signed. That also needs hashes that cannot be altered; a test flips
every bit of a transfer.

Replacement by fee was left out. Two `--no-wait` payments in a row get the same nonce, and the second would silently cancel the first.

## The test that hung in 2 of 10 runs

A flush read the upcoming proposers, and only then took its queue and stamped it with the current height. If blocks committed in between,
the transactions went to past proposers and counted as just sent. A live chain resent them two blocks later; the test committed no further
block. The flush now takes the queue first. `TestTransactionSentToPastProposersIsSentAgain` forces that order, and hangs on the old code.

## An external application's check state

Holding one lock from `Commit` through the whole recheck, as CometBFT does, would delay the next block by the size of the pool. Here the lock
covers one `CheckTx`, and whoever wants to check a new transaction first finishes the recheck queue.

## A backlog that stalls a bare quorum

The promise check wrote `liveness/congested-bare-quorum.json`: 70% of the power online, four of those validators on 4 Mbit/s, and clients that go on
submitting through a halt. The chain made one block in the 45 s after the halt. With a hundredth of the load it made 42, so the cause was transaction traffic.

| Build, two runs each after the first | Blocks in 45 s | Busiest node, MB a block |
|---|---|---|
| Before | 1 | 190 |
| A stalled chain counts as full: a holder sends each new proposer 4 KiB, not its backlog. Timeouts are long while under 3/4 of the power is reachable | 7, 2 | 18, 24 |
| Each transaction remembers its holder, so a retry or a new holder does not get the whole pool again | 4, 7 | 20, 13 |

Both faults were the same kind: work that was repeated in full on every timeout, where the work itself caused the timeouts.

The scenario's first window still fails in most runs, for another reason. The slow nodes are about 20 blocks behind when they become needed, and take 35 to 70 s for
what their link could carry in about 20. Chunk repair and catch-up fetch the same blocks, and chunks take up to half of the link. Delaying repair by 4 s while a node is
far behind did not cure it, and 20 s passed one run of four, so we dropped that. One fetcher for both paths, with one limit on the bytes in flight, is the fix to build.

The same check lost 52 to 115 accepted transfers in each of three runs, with one node failing at a time. An origin's backups were split over two holders, and the
one with the later nonces refused them for their gap when it took over. The limits on gaps now apply only to clients.
