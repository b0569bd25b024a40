# From submission to commit

## Problem and roofline

With no fault at all, the slowest 1% of transfers took 5.1 s in `jisoo.json` and 5.8 s in `jisoo-internet.json`. The targets are 1.6 and 2.2 s,
through every failover.

A transfer must reach a proposer, wait for a proposal, and be decided. The unluckiest waits a whole interval, so the floor of the p99 is
1 s, plus a one-way trip (50 or 100 ms), plus the first decision (about 100 or 165 ms): **1.15 and 1.27 s**. With today's first decisions, about
0.3 and 0.5 s, it is 1.35 and 1.6 s. A transfer that misses one block is therefore late, and the p99 allows 1.8 and 2.7 s of traffic to do so.

Four things made them miss.

- Each batch went through another random relay, with no acknowledgement. Over half of the load comes from senders with more than a transfer
  a second, and one lost or overtaken batch blocks all their later nonces.
- One small block reset every node's size limit ([block-size.md](block-size.md)), so its backlog took several blocks.
- After a small block, every node resent up to 2 MiB.
- A cut-off node kept accepting, because a neighbor in its own site confirmed the backups.

## The holder forwards

The peer that stores the backup ([mempool-admission.md](mempool-admission.md)) is now also the first hop. That makes the hop acknowledged and
ordered, and saves a message. It is a near relay, outside the node's site if there is one. After about 100 ms of silence the batch goes to 2, 4
and 8 more, and the new holder gets everything again. A node whose transactions miss both proposers draws another holder.

200 validators on one quiet 32-core machine, one short run each. `1d9ef6e` has the holder, the shared resend budget, earlier refusal and the new size
limit; we did not measure those apart. Windows are 8 to 19 s. The host saturates at about 85%, which it reaches in most faults.

| Window | p99, s: `9eaee96` | `1d9ef6e` | Refused; unanswered: `9eaee96` | `1d9ef6e` |
|---|---|---|---|---|
| `jisoo.json`, no fault | 5.1 | 1.46 | 0; 16 | 0; 0 |
| dc-a cut from dc-b | 13.9 | 3.9 | 0; 173 | 2,485; 15 |
| dc-a isolated, and its return | 13.3 | 4.9 | 2,073; 2,168 | 1,202; 721 |
| `jisoo-internet.json`, no fault | 5.8 | 1.78 | 0; 0 | 0; 0 |
| Primaries at 10 Mbit/s | 9.5 | 17.2 | 1; 198 | 11,134; 213 |

CPU per node and block fell from 101 to 89 ms. In the last row blocks rose from 0.56 to 0.81 a second, but the backlog never cleared, and low fees waited.

## A wrong guess: a second route

A holder in dc-b cannot reach a proposer in dc-a during the cut, so origins also sent directly to the next proposer (`47087eb` has it). On 260
one-core machines at 3,000 tx/s, that build made 0.75 blocks a second against 0.96. It had a larger size floor and another start of the signature checks too, but in nearly every
height the last node to execute was an upcoming proposer, 0.2 to 1.1 s behind the median. **The proposer's core is the bottleneck**, and each packet counts.

| Change | Effect on a proposer |
|---|---|
| No direct route; holders flush every 100 ms | At most 640 batches a second |
| The holder keeps the second proposer's copy until the first block shows what is missing | It receives and checks one block of transactions, not two |
| Checks gather for 50 ms | About 17 µs a signature, not 100 |
| On one core, no checks between a decision and the end of its execution | With two threads on a busy host this only left blocks half empty, so it applies to one core alone |

These effects are calculated, and were not timed separately. With 32 validators at 1,000 tx/s, where the host has CPU to spare, the p99 through both cuts and
a power loss was 1.45 s, with 394 refused and 101 unanswered of 62,000.

Not built: acknowledgements from proposers, which double their packets; and a cache of verified transactions, which no longer helps the next proposer now that it
does not see the current block's.

## Overload

Twelve validators on three continents at 50 Mbit/s, offered 14,000 tx/s from the fifth second. One run each on a busy machine, the last two side by side.

| | Committed tx/s | Blocks/s | Unanswered |
|---|---|---|---|
| Refusal at a backlog of four blocks, and the shared resend budget | 3,309 | 0.76 | 61,084 |
| The hedge delay grows with the pool, which a new holder must receive | 4,859 | 0.90 | 3,883 |
| Also, a backlogged node forwards new transactions only within its budget | 6,686 | 0.95 | 14 |

Both were feedback loops: a slow reply moved a whole pool, and each resubmission by a client went to the proposers at once. The budget is a node's share of the
recent blocks, so all nodes together send about one block whatever their backlogs are.

## The final design misses its targets in faults

`83992eb` against the baseline `85867cb`, 200 validators at 3,000 tx/s on a quiet 32-core machine, one run each. None had a conflict or a fork.

| Run | Blocks/s | Worst key | Transfer p50; p99, s | Decision p50; p99, ms | CPU, ms | Busiest, MB | Refused; unanswered |
|---|---|---|---|---|---|---|---|
| `jisoo.json`, baseline | 0.98 | 100% | 1.10; 2.7 | 353; 1,012 | 73 | 23.8 | 0; not counted |
| `jisoo.json` | 1.00 | 99.4% | 1.26; 7.7 | 476; 1,028 | 96 | 2.6 | 2,661; 1,886 |
| `jisoo-internet.json`, baseline, 25 s without a fault | 0.12 | 100% | 10; 24 | 2,919; 5,689 | 372 | 93.5 | 0; not counted |
| `jisoo-internet.json` | 0.76 | 91.7% | 2.9; 63 | 853; 2,145 | 133 | 3.6 | 256,991; 2,992 |
| Its first 95 s | 0.97 | 100% | 1.5; 6.3 | 674; 1,209 | 101 | 3.2 | 3,888; 788 |
| The same with a floor of half the maximum block | 0.77 | 98.6% | 2.2; 15 | 897; 1,575 | 134 | 3.9 | 24,396; 983 |
| 30 Mbit/s, 40 s, after 75 s to start | 0.55 | 95.2% | 5.4; 33 | 1,176; 1,826 | 155 | 2.6 | 23,383; 375 |
| 27% withholding, 50 s | 0.54 | 100% | 7.4; 39 | 854; 1,227 | 158 | 3.2 | 42,711; 231 |

At 85% use, the host gives each of 260 nodes 105 ms a second. A block without a fault takes 81 to 89 ms, so 60 restarts or catch-ups saturate it.

We first blamed the size floor, which cannot clear a backlog below 0.875 blocks a second. A higher floor made it worse. A floor lower than today's is untried.
What remains is a suspicion, since these runs were not profiled: a slow chain costs more per block. In profiles of earlier builds on a busy host, verifying
signed statements took 6 to 26% of the nodes' CPU, and transaction signatures 18 to 31%. Clients also resubmit after 5 s.

## Why a backlog sustained itself

A profile of the full size without faults (0.73 blocks/s, 125 ms per node and block, beside other work) and timelines per height showed four loops.

1. A late block made every node poll for statements, which took 9% of the CPU and made the next block late ([signed-statements.md](signed-statements.md)).
2. A holder forwarded a transaction twice and then left it to its origin. After a fault, an origin that had just inherited a busy sender counted as
   backlogged and sent only its old share of a block, although blocks had room. Now the holder forwards to each proposer in turn whatever the
   last block lacks, for three blocks, and shares apply only while the chain is full.
3. The origins' resend budgets added up to half of the largest block, whatever blocks really took. It is now 1.25 recent blocks.
4. The load generator signed each transfer when it was due, so a saturated host delayed the submissions. It now signs ahead.

The schedule also makes up for six intervals instead of four, and a new node takes its phase from the first proposal that it sees.

## The shares did not hold

On 260 machines, any backlog still kept the chain at 0.46 to 0.83 blocks/s, and the last precommit of nearly every height was the next proposer's. We first
read that as its core being too small. Then we read the byte counters during `dark-stake.json`: each proposer received about 17 MB of transactions for a block
of 0.7 MB. Temporary log lines gave the sum over all nodes, in MB a height, once the chain was full:

| Build, one run each | From holders | From origins |
|---|---|---|
| Shares are checked per 4 KiB instead of per batch of up to 128 KB. Large submissions no longer bypass them | 7 to 36 | 2.5, to each of up to three proposers |
| A holder's share is 1.25 times what it sent and a block took, instead of twice what it held and a block took | 0.5 to 4.5 | The same |

Clients give a waiting transaction to further nodes, so several holders had each one, and all took credit for it. Their shares doubled with every block.
Origins now send to one proposer. Their 2.5 MB remain: copies rank alike everywhere, so several nodes resend the same ones. Routing each sender through one relay
that removes duplicates would end that, and is not built.

## Three seeds on a quiet machine

`jisoo.json`, seeds 1 to 3. The first two rows alternated; the third ran later on another machine. Seed 1 had the most contention from the hypervisor each time.

| Commit | Worst key, % | Submission to commit p99, s | Decision p50, ms | CPU per node and block, ms | Messages per node and block |
|---|---|---|---|---|---|
| `85867cb` | 100, 100, 100 | 2.7, 2.5, 2.6 | 320, 294, 292 | 69, 66, 65 | 44 |
| `9ea0eea` | 99.4, 100, 99.4 | 9.2, 3.6, 2.7 | 454, 425, 415 | 92, 84, 82 | 136 to 150 |
| `0907089` | 99.4, 100, 100 | 8.5, 2.4, 2.5 | 479, 406, 407 | 94, 80, 82 | |

In the last row's miss, two keys signed a precommit that the next proposer did not record, each just after a kill of 60 nodes. On uncapped links the grid costs a quarter more CPU
than the relays did, for a tenth of the busiest node's bytes. In a profile on capped links, a quarter of all CPU went with the number of messages: scheduler, sockets,
TLS and link emulation. Another quarter verified transactions. With 260 nodes on 32 cores, each 10 ms of CPU before the decision delays it by 80 ms.
