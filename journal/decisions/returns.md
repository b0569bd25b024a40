# The return of many nodes

## Problem

On real processes, `jisoo.json` lost pace at each return of 60 nodes, and had a p99 of 6 s from submission to commit. [An earlier entry](failovers-under-load.md) removed the
feedback through the lanes. What remained was the returning nodes' own work, on a host with about four of 32 cores to spare.

## Profile

`perf record -a -g` over the 8 s after a power loss ended, in a shortened `jisoo-internet.json` at `55ffb2a6`. In CPU seconds beyond those of a steady chain. The rows overlap.

| Work | Returning nodes | The other nodes |
|---|---|---|
| Replay of up to 55 blocks, of which the state's hash is 5.4 | 13.3 | |
| Catch-up of 16 blocks: execution; decoding; signatures of the last blocks | 9.0; 1.8; 2.1 | 1.6 to serve them |
| Page faults; garbage collection | 7.0; 4.5 | 1.7; 1.6 |
| Rebuilding the segments' indexes, which are not synced | 6.9 | |
| The scrub, which includes 1.5 of that | 2.8 | |
| Address records; handshakes | 1.6; 1.4 | 0.9 for handshakes |
| Statements | 1.3 | 3.5 |

The returning nodes took 12.4 cores in their first second, and 8 to 10 in the next five. No row dominates, and the restore of the standbys in `jisoo.json` needs six times as many blocks.
So a lower priority promised more than any cheaper step.

## A low priority

A start, and the execution of old blocks, run on a thread whose nice value is 10 higher.

| Option | Verdict |
|---|---|
| A lower priority for the process | Not built. An unprivileged process cannot raise it again |
| `SCHED_IDLE`, or a nice value of 19 | Not built. Beside one busy process per core, a start would take 70 to 340 times as long, instead of 10 |
| The scrub at that priority too | Not built. Its node votes, and a garbage collection waits for every running thread |
| **One locked thread for each call, which ends with it** | Chosen |

A copy of `jisoo.json` of 108 s, with its kill, its power loss, and the restore of the standbys from 74 s earlier. 260 real nodes on a 32-core machine, one run each, alternated. The worst key signed every block.

| Cores | | Blocks/s | Longest interval, s | p99 of a transfer; of acceptance, s | Refused; unanswered; resubmitted |
|---|---|---|---|---|---|
| 32 | `f4274ff8` | 1.00 | 1.4 | 3.29; 0.99 | 58; 1,093; 3,145 |
| 32 | With the priority | 0.99 | 1.2 | 2.38; 0.70 | 2; 960; 3,106 |
| 26 | `f4274ff8` | 0.95 | 2.2 | 4.38; 1.25 | 179; 1,164; 28,850 |
| 26 | With the priority | 1.00 | 1.3 | 3.22; 0.96 | 158; 1,287; 4,512 |

The cost is a later return. On 26 cores, the standbys voted again after about 28 s instead of 16, and on 32 after 12 s in both runs.

A catch-up keeps the normal priority unless it advances three times as fast as the chain, so that it ends on any host. The first form also judged the lag by a block's age alone.
With blocks of 6 s, that would have lowered the priority of a voter that was two blocks behind. It now needs four blocks too.

## The nearest peers

On 260 separate machines at 10,000 tx/s (`d45cbd08`), a site's return cost six blocks, and a standby applied one block 1.7 s late, so its key missed it. The nodes measured a load of under 40%,
which omits the blocks that they serve, so no budget applied. We infer that the nearest peers filled their uplinks.

A server's rate now starts at 2 MB/s and doubles every 5 s. A fixed cap was not built, since a catch-up behind one sentry might then never end.
In virtual time, with the links of `jisoo-internet.json`, server costs and 6,000 tx/s, in the 13 s around a return. One run each. It was not repeated on separate machines.

| | Longest interval, s | p99 of a decision; of a transfer, ms | Returning nodes that decide the second; fourth block after it |
|---|---|---|---|
| Before | 1.27 | 456; 1,834 | 30; 57 |
| After | 1.14 | 338; 1,706 | 0; 53 |

## Rolling restarts

In `rolling-restarts.json`, the standbys die 2 s after some primaries start, so a slower return costs votes. Its first 53 s as real processes, with four variants side by side on six saturated cores each.
Three runs. A fourth, in which the hypervisor withheld the cores, made 0.19 to 0.25 blocks/s in all variants. There the low priority lengthened a replay from under 1 s to up to 4.3.

| | Worst key, % | Blocks/s | p99 of a transfer, s |
|---|---|---|---|
| Neither change | 92.5, 91.1, 84.8 | 0.77, 0.87, 0.89 | 6.2, 5.4, 6.9 |
| The low priority | 84.1, 86.0, 86.0 | 0.85, 0.96, 0.96 | 5.9, 5.1, 5.5 |
| Both | 84.8, 95.8, 86.0 | 0.89, 0.92, 0.96 | 5.9, 5.7, 5.0 |
| Both, but a start at the normal priority | 85.4, 88.9, 91.3 | 0.79, 0.87, 0.89 | 6.4, 5.8, 5.4 |

Every variant misses votes, since the replay alone takes 1 to 2 s there. Three runs cannot exclude that the priority costs a key one or two blocks more.
A node does not know whether its key's other node votes.

In four seeds of virtual time at `ccf310a7`, with `--machine small`, the worst key signed 97.1 to 100%. Every miss fell in the 2.2 s after the standbys died. In the two that were traced, the primary was still
catching up, and first voted 3.8 and 6.0 s after its start. It needed up to 1.8 s for one block. Nothing was changed.

## An isolated site

Its nodes held their clients for about 3 s. Their own lanes continued, so they counted as cut off only once the last distant peer was unusable, and they then waited for three commits.
Shortening that wait alone changed nothing on real processes. A node now refuses once three distant peers are overdue, none has been heard for 800 ms, and a commit is half an interval late.
In virtual time with 260 nodes, the transfers that took over 1.9 s in that cut fell from 2,108 to 986. One run each, with other changes between them.

## A host that lacks a quarter of its CPU time

In two whole runs of `jisoo.json`, the hypervisor withheld 1,178 and 525 CPU seconds. Heights then took up to 16 s, with or without a return, and the runs made 0.62 and 0.89 blocks/s.

To reproduce that, 42 real nodes ran on four cores, and on two of them for 15 s. Proposers then sign after the voters' timeout of about 500 ms. Each failed turn is also skipped at the
next height, so a height that ends in round 5 is followed by ones that end in rounds 4, 3, 2 and 1. We suspected that this feeds itself. Two runs each, alternated, on a busy host:

| | Blocks/s | Longest interval, s | p99 of a transfer, s | Resubmitted |
|---|---|---|---|---|
| `f754ac0a`, except that no turn counts as failed while the overload delay is positive | 0.80, 0.82 | 6.0, 9.1 | 14.0, 14.3 | 134,448, 96,324 |
| Timeouts also grow by 10 times the event loop's lateness beyond 80 ms | 0.76, 0.69 | 12.2, 10.3 | 18.6, 16.8 | 151,359, 157,617 |

Neither was kept. The overload delay stayed zero at the node that we read. The lateness was 60 to 300 ms in the shortage and 30 to 130 outside it, so it hardly separates them.
The first row regained its pace within 10 s of getting its cores back. A host that has no time to spare afterwards does not, since a backlog needs the same work later.

## Whole runs

One run each, on real processes, with the low priority and the changes up to `d7023d25`. They predate the limit on a server's rate, and the rule for an isolated site.

| Scenario | Worst key, % | Blocks/s | p99 of a transfer; of acceptance, s | Refused; unanswered; resubmitted | CPU per node and block, ms |
|---|---|---|---|---|---|
| `jisoo-internet.json` | 100 | 1.00, and in each window | 3.26; 0.95 | 1,063; 958; 3,689 | 97 |
| `jisoo.json`, with 525 CPU seconds withheld | 100 | 0.89 | 21.1; 2.5 | 14,971; 9,371; 147,193 | 104 |

The second kept its pace from 64 s on. The steady latency leaves little margin: its p99 is about 2.3 s in `jisoo.json`, and under 1.6 in virtual time, where no slowdown lengthens the periods.
In virtual time, a copy of `peak.json` of 52 s with only its power loss made 1.00 blocks/s with a p99 of 7.7 s (`f4274ff8`). A priority changes nothing there, since each node has its own core.

## Not built

| Option | At most, of the CPU seconds above |
|---|---|
| Replay hashes the state only at checkpoints and at its end | 5.4, which now have a low priority |
| A read by height rebuilds only a segment's offsets | About 5, of which 2 have the normal priority |
| Index files are synced | About 4. But all nodes of a host would flush 1 MB more at the same height |
| A snapshot replaces a backlog of 32 MiB, instead of 128 | Not estimated. The node would lack those blocks for a minute |
