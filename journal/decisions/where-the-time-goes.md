# Where the time goes

## Questions for separate machines

One host gives each of 260 nodes a tenth of a core, so it can run neither 10,000 tx/s nor 1,000 validators. Virtual time has no machine that loses half of its core, and no real disk.
Backups of transactions, and the limit on a catch-up server's rate, have never run on separate machines.

1. On 260 one-core machines, do 10,000 tx/s keep 0.98 blocks/s, and 0.95 with every vote through a site's power loss and return? Where does a height's time go?
2. What do those machines commit when clients offer over twice that, and after a halt? Is every submission answered?
3. On about 1,000 one-core machines, does the chain keep its pace, and resume within 30 s?

## Method

`go run ./phases -from 10s -to 50s HISTORY...` in `experiments` reads a run's history. For each height it takes the times, after the signature of the deciding proposal, at which half, 90% and
all of the keys had signed, and of the nodes had decided. The tables give the median height. Shares of time are differences of the kernel's counters, read every 5 s: `/proc/stat`, `/proc/diskstats`,
`/proc/net/dev`, and each thread's `schedstat`. Each column is one run.

The separate machines are those of [the earlier runs](mesh-on-separate-machines.md#method), with the round trips of `peak.json`, 100 Mbit/s, 0.1% loss and 1,500-byte packets.
A tunnel shares each core, and processor speeds differ by up to a factor of two.

The limits are counted as follows:

- **A decision** needs three one-way trips within two thirds of the power, one trip to the median node, and two signatures with a flush and a round trip of 10 ms each. In `jisoo.json` that quorum lies
  in Europe, which gives about 50 ms. The votes' signatures take each node 5 ms, so 260 nodes on 32 cores add 40. With three continents it is [165 to 300 ms](multi-machine.md#200-validators-on-260-one-core-machines).
- **A transfer** needs a trip to the proposer, a decision, and the wait for the next proposal: half an interval at the median, and a whole one for the slowest 1%.
- **An acceptance** needs two flushes, and a round trip to the nearest other site.
- **A node's CPU time** has [a floor](cpu-per-block.md#roofline) of 45 ms a second at 3,000 tx/s. 19 of those grow with the rate, which gives 90 at 10,000.

## Before the changes, at `3569047f`

| | `jisoo.json`: 260 nodes on 32 cores, 3,000 tx/s, with its faults | Its limit | 260 one-core machines, 10,000 tx/s, 40 s without a fault | Its limit |
|---|---|---|---|---|
| Blocks/s; worst key | 0.99; 100% | 1 | 1.00; 100% | 1 |
| Prevoted: half; 90%; last, ms | 94; 143; 204 | | 142; 212; 429 | |
| Precommitted | 237; 262; 293 | | 306; 334; 594 | |
| Decided | 473; 539; 645 | 90 | 437; 481; 709 | 165 to 300 |
| Acceptance: median; p99, ms | 343; 1,252 | 15; 90 | 314; 1,010 | 15; 155 |
| Submission to commit: median; p99, s | 1.67; 3.88 | 0.6; 1.15 | 1.51; 2.82 | 0.75; 1.3 |
| Refused; unanswered | 1,361; 978 | | 22; 3 | |
| Median node: computing, ms a second | 89 | 45 | 242, and 220 for its tunnel | 90 |
| Its threads wait for a core, ms a second | 546 | | 480 | |
| Machine: user; kernel; stolen; idle, % | 58; 19; 2; 21 | | 64 busy, of which 6 are stolen; 36 idle | |
| Sending | 745 kB/s a node, uncapped | 600 | 2.2 MB/s, 18% of the link | 2.0 |
| Disk | 250 MB/s in 11,400 writes. The idle cores wait for it 2% of the time | | Busy 2.5% of the time | |

The medians of the separate machines' requests are those of the whole run.

**One host is short of CPU time in bursts.** A node waits six times as long for a core as it runs, although a fifth of the host is idle: all nodes verify and execute a block at the same moment.
The precommits' quorum forms after about 250 ms, and the median node needs another 220 ms to receive and verify it. We infer that it waits behind the nodes that already execute. No node is regularly last. The last tenth is in `us` and `dc-a`.
The slowest heights and transfers follow the return of 60 nodes.

**Separate machines mostly wait for distance, and their tail is a few slow machines.** The last tenth is in Asia for 58% of the votes. The last of all was the same validator in 19 of 40 heights, on a machine
that lost 59% of its core to the hypervisor. It decides a height only after it has executed the one before.

| 260 machines, other windows | Blocks/s | Committed tx/s | Decided: half; 90%; last, ms | Median machine busy, % | Transfer p99, s | Refused; unanswered |
|---|---|---|---|---|---|---|
| 10,000 tx/s, and a partition of 12 s between the data centers | 1.00 | 9,907 | 442; 484; 767 | | 3.1 | 38; 4 |
| A power loss of `dc-a` for 12 s, in 50 s. The decisions are those after its return | 0.96 | 10,170 | 546; 584; 1,556 | 76 | 3.6 | 138; 814 |
| 24,000 tx/s for 20 s | 0.75 | 12,194 | 642; 694; 1,716 | 83 | 35 | 113,162; 3,840 |
| The next 25 s, at 6,000 | 0.88 | 12,232 | | 70 | 33 | 60,545; 1,098 |
| The 20 s after a halt of 15 s, at 6,000 | 0.60 | | | 69 | 21 | 133,730; 409 |

The worst key signed every block of both runs, and the clients' record held. The halt ended 3.3 s after the return, and the fourth commit came after 9.8 s.
The first run's verdict was a failure all the same: our request for a profile reached a restarted process before its signal handler did, and ended it.

### What that chose

1. CPU time per node, since one host has none to spare.
2. A deadline for each submission, and an admission that does not stay low. After the burst, blocks were little more than half full while clients were refused.
3. The heights after a halt, which lost rounds and took 1.3 to 1.7 s for a decision.

**Not changed: the wait for late precommits.** Of the 14 proposals that came over 1.25 s after the previous one in the first run, seven had waited for that one slow validator, which holds 0.1% of the power. In the overload another
cost 3 s in four heights, which is most of that window's loss. [The rule](late-proposals.md) bounds this lag at three intervals, and the chain made it up both times. A proposer cannot tell such a machine from
an operator's standby that is slow in a failover: one was 0.2 to 0.5 s late four times in a row in the same run. Every vote of the operator comes before the pace of a short window.
