# The mesh on separate machines

## Questions

One 32-core machine gives each of 260 nodes about a tenth of a core, so it cannot run 10,000 tx/s. Virtual time can, but its costs are a model,
which was fitted to the relays and has already missed [one collapse](mesh-real-processes.md). Only separate machines answer these:

1. What rate do 200 validators on 260 one-core machines sustain at 0.98 blocks/s, with 100 Mbit/s each and 1,500-byte packets?
2. Does `--machine small` predict their CPU time? The run with 1,000 machines depends on that.
3. At 3,000 tx/s and 1% loss, do the pace and every vote survive a real partition and a real power loss, and does the clients' record hold?

The smallest layout that answers them is that of [the earlier runs](multi-machine.md#200-validators-on-260-one-core-machines): one machine per node,
three for the signers and one for the load.

## Method

Two runs at `88a2f733`, on the layout of `peak.json`, with its round trips but no jitter. The signers' four-core machines and the load's eight-core machine
were uncapped and lost no packets. The machines were held for about 16 minutes, or 74 core-hours.

| Run | Seed | Load | Faults |
|---|---|---|---|
| Steps | 301 | 3,000, 5,000, 7,500 and 10,000 tx/s for 30 s each, then 3,000 for 15 s | 0.1% loss |
| Faults | 302 | 3,000 tx/s for 100 s | 1% loss. A partition between the data centers was scheduled from 33 to 45 s. `dc-a` lost power near 58 s, and restarted at 72 s |

The power loss drops unsynced writes, and the hosts answer with resets. The checker had all 264 histories of each run.

## Answers

**1. The sustained rate is at least 7,500 tx/s, and below 10,000.** At 10,000 the chain committed 9,822 at 0.88 blocks/s. The relays had ended at 4,200.

| Offered tx/s | Blocks/s | Committed tx/s | Decision p99, ms | Acceptance p99, s | Submission to commit p99, s | Refused; unanswered |
|---|---|---|---|---|---|---|
| 3,000 | 1.00 | 2,983 | 446 | 0.73 | 2.3 | 0; 1 |
| 5,000 | 1.00 | 4,995 | 475 | 0.82 | 2.3 | 0; 0 |
| 7,500 | 1.00 | 7,484 | 567 | 0.92 | 2.8 | 4; 8 |
| 10,000 | 0.88 | 9,822 | 728 | 1.33 | 3.6 | 44; 0 |

The five slowest heights were all decided in round 0. In four, the proposal came 1.2 to 1.7 s after the last block, and the decision 0.35 to 0.55 s after that.
So the proposers were late, and the votes were not. They [waited for the precommits of two starved machines](late-proposals.md).
Once the load fell, the chain made up its three blocks within 15 s.

The checker failed this run. One window missed 0.9 blocks/s. The other four failed only because our file gave 10,000 as its base rate and the lower steps
as bursts, so that each window was expected to commit 9,000.

**2. The model is close for the median machine, and too kind to the worst.** Shares of a core, from the kernel's counters on all 260 machines:

| Offered tx/s | Haltsafe's processes: median; busiest | Whole machine: median; busiest | Stolen by the hypervisor: median; 95th percentile; worst | `--machine small`: median; busiest |
|---|---|---|---|---|
| 3,000 | 13; 24 | 37; 82 | 6; 42; 61 | 29; 47 |
| 5,000 | 16; 29 | 44; 92 | 5; 39; 60 | |
| 7,500 | 20; 35 | 55; 96 | 6; 38; 66 | 59; 73 |
| 10,000 | 23; 37 | 61; 96 | 6; 37; 57 | 72; 86 |

The whole machine includes the stolen time, the tunnel and the kernel. Those are about two thirds of it. The model underestimates the fixed cost and
overestimates that of a transaction, and it has no machine that loses half of its core. 1,000 validators raise the fixed cost, so expect their slowest machines to saturate.

**3. Yes.** Through the partition and the power loss, no block took over 1.17 s, every key signed every block, nothing was refused, and the clients' record held.
The relays had fallen to 0.60 and 0.82 blocks/s, and missed votes.

| Run | Offered tx/s, and window | Blocks/s | Committed tx/s | Worst key, % | Decision p99, ms | Acceptance p99, s | Submission to commit p99, s | Refused; unanswered |
|---|---|---|---|---|---|---|---|---|
| Faults at 3,000 with 1% loss | No fault, 20 s | 1.00 | 3,025 | 100 | 434 | 0.86 | 2.5 | 0; 0 |
| | The cut, 25 s | 1.00 | 2,995 | 100 | 457 | 0.85 | 2.3 | 0; 1 |
| | The power loss, 50 s | 1.00 | 2,999 | 100 | 487 | 1.11 | 2.8 | 0; 435 |

Each figure is from one run. 10,000 tx/s through faults was not tried.

## A second look at 10,000 transfers a second

Three changes act only on machines that are starved or have one real core, which neither one host nor virtual time has: proposers no longer wait for
validators that miss commits, a node uses one thread unless it is busy, and its load counts against one processor. The same 264 machines answer:

4. Do 10,000 tx/s now keep 0.98 blocks/s, over a window of more than a minute?
5. What do a real partition and a real power loss cost at that rate?

Two runs at `d45cbd08` used the same layout with 0.1% loss, and 58 core-hours. The three changes were not measured apart.

| Run | Window | Blocks/s | Committed tx/s | Submission to commit p99, s | Worst key, % | Refused; unanswered |
|---|---|---|---|---|---|---|
| Steps, seed 311 | 3,000 tx/s, 15 s | 1.00 | 2,984 | 2.8 | 100 | 0; 0 |
| | 7,500, 22 s | 1.00 | 7,526 | 2.6 | 100 | 10; 0 |
| | 10,000, 75 s | 0.97 | 9,934 | 3.5 | 100 | 0; 0 |
| Faults at 10,000, seed 312 | No fault, 20 s | 1.05 | 11,104 | 3.5 | 100 | 60; 0 |
| | A partition from 26 to 38 s, 25 s | 1.04 | 10,049 | 3.0 | 100 | 5; 0 |
| | `dc-a` without power from 53 to 67 s, 50 s | 0.88 | 9,942 | 6.7 | 97.7 | 4,990; 1,165 |

**4. Nearly.** The window had 73 of its 75 blocks, up from 0.88. One failed round, 2.5 s before its end, cost 1.2 s. The second run began at 10,000 tx/s without a ramp,
lost about four blocks in its first 5 s, and made them up in the next two windows.

**5. A partition costs nothing, and the return from a power loss costs six blocks and one vote.** The slow heights came 3 to 8 s after the 60 primaries had restarted.
One key's precommit was signed 1.8 s after the commit, and missed the next block. The checker failed that window's pace, and found no other violation.
