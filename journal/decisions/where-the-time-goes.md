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

## 260 machines after the changes, at `f1979c37`

The same two runs with new seeds, on another set of machines. That build has [the deadline and the shared rate limit](one-rate-limit.md), [the catch-up in parts](catch-up-in-parts.md),
[the cheaper runtime](cpu-per-block.md) and [round windows](round-windows.md). It lacks most of [the changes to the pace](pace-under-saturation.md), and the limit on a server's share of its uplink.

| | Before | After |
|---|---|---|
| 10,000 tx/s: blocks/s | 1.00 | 1.00 |
| Prevoted: half; 90%; last, ms | 142; 212; 429 | 140; 197; 384 |
| Precommitted | 306; 334; 594 | 296; 336; 593 |
| Decided | 437; 481; 709 | 435; 469; 803 |
| Median node: computing; waiting for a core, ms a second | 242; 480 | 240; 510 |
| Acceptance from 30 to 60 s: median; p99, in steps of 5 s, ms | 269 to 300; 697 to 1,069 | 103 to 136; 507 to 620 |
| Its p99 from 65 s on | 699 to 1,668 | **1,307 to 2,034** |
| Transfer p99 of the first 40 s | 2.8 s | **5.1 s**, around one height of three rounds |
| The power loss and return: blocks/s; worst key | 0.96; 100% | **0.84**; 100% |
| Stolen time in that return: median; 90th percentile, % | 11; 24 | 13; 39 |
| 24,000 tx/s: committed; blocks/s | 12,194; 0.75 | 11,097; 0.70 |
| Refused; unanswered in that whole run | 479,073; 5,542 | 846,469; 367 |
| A halt: the median node's CPU; kB sent a second | 12%; 358 | 6%; 134 |
| First; fourth commit after it, s | 3.3; 9.8 | **5.1; 12.0** |

**The changes did not make these machines faster.** They answer nearly every submission, accept sooner at the median, and halve the cost of a halt. The later resumption is the price of round windows:
the first three heights end in rounds 3, 3 and 4. One run on other machines cannot show whether the lower pace in the return is a regression. Its late proposals waited for several different machines, of which
a tenth lost over 39% of their core. The cause of the higher p99 of acceptance is not confirmed either. It began with the partition, and is mostly one busy sender's.

## One host after the changes, at `5786a171`

`jisoo.json`, alternated with `3569047f` on a quiet 32-core machine. These are the two runs of each from which the hypervisor withheld nothing. [Performance](../../docs/performance.md#200-validators-on-one-machine) has all six.
The run queue and the disk were not sampled again.

| | Before | After | Limit |
|---|---|---|---|
| Prevoted: half; 90%; last, ms | 114; 139; 164 and 124; 147; 166 | 131; 155; 168 and 126; 145; 160 | |
| Precommitted | 231; 252; 277 and 246; 270; 296 | 248; 266; 281 and 236; 257; 273 | |
| Decided | 466; 530; 630 and 492; 562; 668 | 477; 542; 645 and 457; 526; 618 | 90 |
| Acceptance: median; p99, ms | 313; 1,065 and 327; 1,142 | 110; 631 and 115; 839 | 15; 90 |
| Submission to commit: median; p99, s | 1.60; 3.29 and 1.65; 3.31 | 1.54; 2.77 and 1.53; 3.36 | 0.6; 1.15 |
| CPU per node and block, ms; host busy, % | 92; 78 and 96; 81 | 85; 73 and 87; 74 | 45 |

CPU time is now within twice its floor. A decision is as slow as before. One of these runs [missed a vote](../bugs/missed-vote-in-main-job.md).

## 1,000 validators

At most 500 machines were available, so question 3 stays open for one-core machines. This is [the earlier layout](thousand-machines.md#method) of 495 machines, but each node and its signer were pinned to one core
within half a second of their start. A node could borrow only its neighbor's share of the link, and the tunnel either core. Two runs at `72d99aa0`, with every host's history, took 320 core-hours.

| | `thousand-loaded.json`, 3,000 tx/s | The same layout at 10,000 tx/s, 80 s | Limit |
|---|---|---|---|
| Blocks/s; worst key | 1.00; 100% | 1.00; 100% | 1 |
| Prevoted: half; 90%; last, ms | 99; 159; 267 | 134; 205; 420 | |
| Precommitted | 292; 319; 462 | 345; 378; 628 | |
| Decided | 469; 500; 620 | 540; 573; 730 | 270 for the last |
| Acceptance: median of the whole run; p99, ms | 245; 527 | 243; 1,456 | 15; 155 |
| Submission to commit: median; p99, s | 1.5; not separated from the halt | 1.5; 3.0 | 0.9; 1.4 |
| Median node with its signer: computing; waiting for a core, ms a second | 150; 120 | 230; 250 | |
| Median machine: busy; of which tunnel; stolen, % | 34; 9; 3 | 54; 17; 5 | |
| Sending, of the link; disk busy, % | 9; 1.3 | 20; 2.0 | |

Here each continent has a third of the outsiders, so the quorum of Europe and America is barely enough, and a decision in Asia needs about 270 ms. The machines' clocks differ by tens of milliseconds.

**These machines mostly wait for distance.** Asia has 60 to 91% of the last tenth in each phase. No node was last in more than 9 of 79 heights.
The second run's verdict was a failure only because our file had a window over its ramp from 6,000 tx/s, which was expected to commit 9,000.

| After 350 validators return | Seconds |
|---|---|
| Round 2 has a proposal, which they must skip | 4.7 |
| Round 3, the first that they may sign, fails: its proposal follows the first nil prevotes | 6.2 |
| The first commit, in round 4 | 7.2 |
| The second and third, in rounds 3 and 4 | 9.6; 13.3 |
| The fourth | 15.3 |

The median machine was 60% busy in those 20 s. The launch, at which all 1,000 keys need a halt proof and a grant, took 19 s to its first commit at the node that we read.

## What stands in the way

| Target | Measurement | Cause |
|---|---|---|
| A p99 of 2.5 s in `jisoo.json` | 2.8 and 3.4 s | A decision takes five times its limit on the shared host, and the nodes' slowdown lengthens each period. [Capping it](pace-under-saturation.md#the-slowest-transfers-of-the-main-job) gave 2.3 s in a short copy, for 8 ms of CPU time |
| A p99 of 3 s in `jisoo-internet.json` | 4.6 s, in one run | The host was 82% busy. It was not profiled |
| 0.95 blocks/s through a site's return at 10,000 tx/s | 0.96 and 0.84 | The return adds 12 to 15 points to machines that are 64% busy. The slowest then precommit up to 2 s late, and proposers wait for them |
| 90% of the peak rate in an overload | 11,100 to 12,200 tx/s, where 10,000 hold and the drain reaches 11,800 to 12,200 | The peak itself was not searched for. Full blocks would carry 19,182, but they come at 0.7 to 0.75 a second, for the same reason |
| An answer to every submission | 367 of 2.4 million in the overload run, with those at nodes that lost power | Not traced. A machine that loses half of its core, or the load's own, can delay an answer beyond the 0.5 s between the node's deadline and the client's |
