# One rate limit, and little admitted in a halt

## Problem

After [the backups](backups.md), overloads on thin links no longer collapsed at once, but they left thousands of [submissions unanswered](../bugs/submissions-without-deadline.md).
A temporary build counted each node's bytes and limits. Its figures changed the list of causes.

| Suspected | Measured at `3569047f`, on nine validators with 25 Mbit/s |
|---|---|
| Entries that are sealed again after a timeout | 1 to 2% of the lanes' bytes |
| Transactions that cross the lanes again | 3% after a burst and 11% after a halt |
| Backups | 1.2 times the submissions, and 2.4 to 4 times in a halt. They cross one link, and a lane's bytes cross all |
| The swing of the rate limit | It was a spread: at one moment, owners had limits from 0.26 to 3.7 MB/s |

Each owner lowered its rate for the lag at which the lanes reached it. Its own lane does not cause that lag, so an owner behind a good link never slowed down.

Unless stated, figures are from virtual time with `--machine server`, one run each. **Runs of one variant differ by about 4% in their rate.**
"Saturated" is 32 validators and their standbys as real processes on five cores, on a host that also ran other work.

## The lag of a quorum

Each owner reports its lag in its batches, and all follow the lowest report that a quorum does not exceed. A status would be up to 2 s older.

The burst is four times 1 MB/s for 15 s, on nine validators with 25 Mbit/s. The rate is that from 25 to 45 s, while the clients' backlog drains.

| Variant | Transfers/s |
|---|---|
| Each owner's own lag, over the 30 s after the burst | 1,464; 1,473 |
| The median of the reports | 1,606 |
| The same, with owners' queues of 600 ms instead of 200 | 1,644 |
| Two thirds of the reports | 1,751 |
| The same with a target of 80, 300 and 600 ms | 1,618; 1,590; 1,386 |
| The same with slower increases and smaller decreases (not kept) | 1,755 |
| **Two thirds of the power** | 1,794; 1,678 |

Three rules followed from what this broke.

- **Reports wait in the queues that they describe.** The first decrease came a second later, and `thin-burst.json` fell to 0.31 and 0.62 blocks a second in two of three runs.
  An owner's own lag therefore still lowers its limit to about the current rate. Four runs then kept the pace, at 2% below the earlier rate.
- **One false signal now slows every lane.** A failover causes a lag too, so the first decrease stays above the usual rate. A lag that persists at the minimal rate is a longer path, and fades.
- **The median included the owner's own lane,** and a zero. With five validators it was the lowest lag of the other four.

| Five validators, 0.1% loss, 500 transfers/s of 4 KB | Worst window of 20 s, blocks/s | Transfers/s |
|---|---|---|
| With the own lane, in successive builds | 0.70; 0.95; 0.75; 1.00; 0.90 | 407; 427; 376; 475; 442 |
| The upper median of the others, with stalled lanes | 1.00; 1.00 | 426; 386 |
| Late signers lower the limit at any pace | 1.00; 1.00 | 445; 407 |
| **The lower median of the others** | 1.00; 1.00; 1.00 | 474; 477; 412 |

Stalled lanes were left out, since the loss of a site would make every owner report a lag.

## A saturated shared host

No node's own load shows that, and a slowdown lengthens the target lag fourfold. The limit therefore stayed at its maximum.

| Saturated, with two bursts of transactions up to 24 KB | Blocks/s in the two bursts | p99, s |
|---|---|---|
| Before | 0.59; 0.62 | 26.6 |
| The limit falls while the chain is slow and the node has a slowdown | 1.00; 0.75. It went on to 650 kB/s | 16.5 |
| **A slowdown lengthens the target only while the chain keeps its pace** | 1.00; 0.94 | 18.3 |

The first rule against late outboxes refused everything behind one late submission, which caused three quarters of the refusals on that host. It now needs 48 KiB that no owner has taken.

## Halts

The lanes had saved three full blocks, so a halt of 20 s at 2,500 transfers a second admitted nearly all of its load. Validators that returned had to fetch and verify it within the first rounds.

| Saturated, 40% of the power off for 20 s | Blocks/s in the 17 s after the return, and in the next 20 | p99, s | Repeated transactions in the lanes | Refused |
|---|---|---|---|---|
| Before, two runs | 0.29, 0.75; 0.12, 0.30 | 41.9; 46.5 | 16%; 15% | 101,182; 91,553 |
| The lanes take 256 KiB more after three intervals | 0.29, 1.10 | 38.1 | 10% | 326,826 |
| And an origin with a waiting entry needs twice its price | 0.53, 1.25 | 35.8 | 3% | 348,573 |

In the second row, 6 MB waited in outboxes, because a client that changes nodes leaves a copy at each. The committed rule allows 1 MiB, so that a chain with little traffic accepts through a halt of minutes.
**The cost is three times as many refusals during a halt.**

With 200 validators in virtual time, the same halt ends in a p99 of 26.7 s, with 318,025 refusals. 142 submissions were unanswered, in the window of the power loss.

## Acceptance

A transfer's answer waited for the period of submissions and for a lane's owner, although only its backup protects it. It now waits for those only behind a backlog.

| 30 validators, 3,000 transfers/s | Acceptance p50; p99, ms | CPU per node and block, ms |
|---|---|---|
| Virtual time, before, with failovers | 100; 222 | 80 |
| Virtual time, after, without | 34; 116 | 82 |
| Real processes on five cores, before, two runs | 181; 586 and 266; 702 | 82; 79 |
| After, alternating with those | 230; 860 and 99; 343 | 87; 83 |

Clients that wait for each answer send more requests, which probably explains the CPU time. On a saturated host the gain is not shown.
If the origin fails within its period of submissions, its holder proposes the transfer after 7 blocks.

## What is left

- The p99 of an overload is still the time in which the clients' backlog drains. Links of 25 Mbit/s with 0.1% loss carry about half their rate in transactions.
- When a distant validator leaves the lanes and returns, the committed rate can fall to 60% for 20 s.
- The last 30 s of `steady_load_on_lossy_paths.py` had 75, 84, 91, 100 and 105% of its first rate, in five later runs in virtual time. A trace of the worst showed the cause. The farthest validator cannot receive 2 MB a second, and leaves the lanes.
  The other four are then all needed. Two nodes at once then reported five times the target lag, at loads under 20%, so the limit fell to 0.8 MB/s. The likely cause is that each of four lanes needs most of what one lossy connection carries.
  A higher limit would cost the quorum its pace, so a fix must spread a lane over more connections. None was tried.
- On 260 one-core machines at 10,000 transfers a second, the median acceptance fell from 314 to 175 ms, and its p99 rose from 1.0 to 1.8 s (one run each). For 25 s the busiest sender
  was at a node that accepted only about 190 kB a second. Whether that node's core, its holder or its lanes were the limit is not known. A slow holder is replaced only after a timeout.
- A first burst on thin links overshoots for about 2 s, since the limit starts at 2.5 MiB/s.
- **Backups still cost `hot-sender.json` about a tenth of its rate.** With `--machine small` and the seeds of [their measurement](backups.md#costs), it commits 2,050, 1,936 and 2,084 transfers a second.
  About 5,000 transfers a run miss their deadline for lack of a backup, in requests of 512 KB. They are now refused, and their client changes nodes.
