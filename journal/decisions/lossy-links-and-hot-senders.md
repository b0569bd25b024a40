# Lossy links, hot senders and withheld proposals

## Problem

After [the first work on overload](overload-on-lanes.md), four layouts of `scenarios/pace` still failed their pace, and `wide-lossy.json` had never run.

Unless stated, figures are from virtual time with `--machine server`, one run each. **Runs of one variant differ by about 0.05 blocks a second and a quarter of the p99,**
and more with a hot sender, whose node is random. Lags and byte counts come from a temporary build. The p99 runs from a transfer's arrival at its client to its commit.

| Layout at `55ffb2a6`, worst first | Blocks/s | p99, s | Worst key, % | Cause |
|---|---|---|---|---|
| `wide-lossy.json` | 0.78 | 32 | 90 | Regions stay seconds behind |
| `small-offenders.json` | 0.87 | 16 | 100 | Timeouts grow through consecutive withholders |
| `mixed-sizes.json` | 0.92, and 0.80 in its burst | 30 | 100 | Regions stay seconds behind |
| `hot-sender.json` | 0.98, at 2,061 tx/s | 23 | 100 | One request of 512 KB takes about a second |
| `thin-burst.json` | 0.99 | 44 | 100 | The clients' backlog |
| `uneven-links.json` | 1.00 | 16 | 100 | The clients' backlog |

## Regions that stay behind

After the burst of `mixed-sizes.json`, a region was 3 to 5 s behind in several lanes, even at a third of the earlier rate. A trace showed a congestion collapse.
Each repair asked one distant peer for the whole backlog, and timed out after 860 ms. It left the same first batches in that connection, which also delayed its other lanes.

A node whose parent is distant now requests each missing batch at another peer, and each peer for one at a time. [An earlier attempt](lane-trees.md#options) at that
was inconclusive. Here only the node at which a lane enters its region requests, and a peer that has not answered gets no further request.

`mixed-sizes.json`, shortened to 24 s with its burst, and `wide-lossy.json`, shortened to 54 validators and 40 s. Each row adds to the one above:

| Variant | Mixed: blocks/s; tx/s | Mixed: lag of the worst lane at the p90 node, 5 s after the burst | Wide: p99, s | Wide: suspect peers |
|---|---|---|---|---|
| Before | 0.89; 1,138 | 5.2 s | 25.6 | 8 |
| Requests, if the lane nearly fills the parent's window | 1.00; 1,325 and 1,276 | 1.3 and 0.9 s | 25.1 | 8 |
| For any parent beyond 50 ms, and a late answer refunds 10 s of penalty. This row also has the choice of lanes below | 1.00; 1,273 | | 23.9 | 2 |
| **The delay does not grow with duplicates, and an overdue batch brings its successors** | 1.00; 1,313 | | 19.0 | 1.3 |

In a seeded test whose connections each carry 40% of a lane, the worst latency is 1.2 to 1.5 s. With 2% loss, duplicates rise from about 17% of the bytes to 24%.
A node with eight peers takes its own requests for a full downlink, and stops them for 2 s at a time.

The penalties were a second fault. A repair that loses its race costs the peer 10 s, and with packet loss most do. So nearly all good distant peers were suspect,
and nodes chose peers that were themselves behind.

## A very hot sender

A client with one request in flight sends 512 KB per acceptance, which waits for the slowest of about 60 submissions. Equal shares put 20 KB on each distant connection.

| Variant, on `hot-sender.json` shortened to 32 s | Committed tx/s from 5 s on | p99, s |
|---|---|---|
| Before; with the requests above | 2,471; 2,133 | 12.1; 14.9 |
| **A large request takes the lanes with the earliest expected acceptance, and is flushed at once** | 2,512 and 2,641 | 10.2 and 7.1 |

| Variant, with the burst at 3 s of 36 | Mean time of a full request, ms | p99, s |
|---|---|---|
| The choice among all lanes | 1,085 | 7.9 and 8.5 |
| Direct round trips, half the weight for the queue, twice that of an indirect path (not kept) | 1,015 | 7.2 and 8.9 |
| **Active lanes first,** which was meant to save batches | 803 | 5.3 and 5.2 |

The gain of the last row is probably in part the luck of the sender's nodes: the whole layout did not repeat it.
From a distant region, a submission takes 350 to 550 ms at the median and about 1 s at the p99. Three round trips and one retransmission would be 0.8 s (calculated).

## Refusals while the lanes have room

A client moves after 5 s, and restarts at 32 transfers after a refusal. At its new node it has no share, so with 144 origins the quota gave the busiest sender about 30 tx/s for 30 s.
Nodes behind lossy links also lowered their own copy of the limit to a fifth of the traffic, and then applied a quota for good.

| Variant | p99 in s: `mixed-sizes`, `thin-burst`, `wide-lossy`, `hot-pair-and-withholders`. The first three are shortened |
|---|---|
| Before, with the changes above | 15.7, 25.2, 19.0, not run |
| A quota only after the lanes name a price (not kept) | 15.8, 28.3, 20.1, not run |
| The equal part doubles while there is room, and a node with a far lower limit than the traffic starts no quota | 16.2, 27.4, 24.3, 18.1 |
| A node's own measurement starts a quota of 1 s, instead of 5 | 13.6, 27.0, not run, 12.5 |
| **A decrease starts from the recent peak of the rate** | Not run, 25.6, 17.2, 11.6 |

Only the last layout gains beyond the noise. It has room, and the others have none. There the p99 is the time in which the clients' backlog drains,
since the lowest fees and the busiest senders go last. Seeded tests show each rule alone.

## A slowdown cost a quarter of the capacity

On a host that was 86% busy, real processes committed 2,465 tx/s of `overload-collapse.json`. Earlier runs had 2,399 to 2,430, which we had blamed on the host.
A slowdown doubles the seal period to 400 ms, but the saved credit grew only with the concentration, which is 1 at full lanes. Owners sealed 300 ms of their share in each period.

| Virtual time with a forced slowdown of 1.5, 24 s | Committed tx/s | p99, s | Refused |
|---|---|---|---|
| Before | 2,443 | 14.3 | 14,555 |
| **The credit follows the slowdown** | 3,092 | 3.4 | 256 |

The lost quarter may have protected a starved host, so a chain that is behind its pace keeps the earlier credit. These runs had 41 real nodes on six cores that other work also used.
That work varied, so they do not separate the variants.

| `overload-collapse.json`, in its window | Host busy, % | Blocks/s | Committed tx/s |
|---|---|---|---|
| Before | 86 | 0.84 | 2,177 |
| The credit follows the slowdown | 84; 88 | 0.60; 0.44 | 1,871; 1,369 |
| **Only while the chain keeps its pace** | 75 | 1.00 | 3,107 |

## Withheld proposals

Four withholders with consecutive turns made one height of `small-offenders.json` take 7.1 s, since silent rounds lengthen the timeouts. The next block was cut to a sixteenth,
and the schedule took the height for a halt. A proposer that has prevoted for its own block is not slow, so such a round no longer counts. That height now takes 4.1 s in virtual time, and 4.7 s
on real processes. A withholder that also withholds its prevote costs as much as before.

## Tried, and not kept

| Option | Result |
|---|---|
| A target lag of up to 360 ms while no link or core looks busy | The limit overshoots, and then falls further. `wide-lossy` commits 1,648 instead of 1,703 tx/s, and `thin-burst` leaves 12,682 submissions unanswered. Other runs left 92 to 9,855 |
| The schedule keeps a lag of six intervals that has accumulated over several heights | `small-offenders.json` made 0.82 blocks a second, since one height alone exceeded six |
| With 1% loss and a forced slowdown of 2.5: requests too; also no concentration | A p99 of 3.8 and 3.0 s, against 3.5. More lanes would cost a saturated host more |

| Not built | Why |
|---|---|
| Compressed submissions | They would save a quarter of a hot sender's bytes, but let any peer make an owner expand and hash a megabyte |
| A second copy of a late submission | It helps only if either acknowledgement counts, which changes the rule of acceptance |
| Ending a round early if the fetch is too slow | The invalid block of 2.4 MB arrives steadily in 3.2 s. A proposer would pick a size just under any threshold |

## Results

Blocks a second over the whole run; p99 in seconds; refused; unanswered. A run of 60 s reaches about 0.98. **Bold** runs failed a `pace` window.

The real processes ran on one 32-core machine, two to four layouts at a time, which kept it 70 to 86% busy. They predate the fix of the slowdown's credit.
The worst key signed every block, except in `rolling-restarts.json` on real processes, with 95.6%. [A restarted primary's replay](returns.md) probably causes that. The earlier code did not run on that machine.

| Layout | Virtual time at `61334297` | Real processes at `19ed8f80` |
|---|---|---|
| `cut-on-slow-links.json` | 0.98; 2.2; 2,383; 0 | 0.98; 3.4; 143; 0 |
| `backlog-with-room.json` | 0.98; 1.7; 0; 0 | 0.98; 2.8; 103; 0 |
| `overload-collapse.json` | 0.98; 2.4; 0; 0 | 0.98; 24; 24,881; 414 |
| The same at twice its burst | | 0.98; 38; 172,186; 981 |
| `mixed-sizes.json` | 0.98; 15; 4,545; 382 | 0.98; 15; 4,980; 1,107 and 0.98; 11; 5,912; 326 |
| `small-offenders.json` | 0.95; 6.0; 782; 56 | **0.87; 8.6; 3,882; 133** and 0.92; 6.9; 1,486; 929 |
| `hot-sender.json` | 1.00; 14; 1,428; 14 | **0.98; 17; 47; 2,059** and **0.98; 22; 1,865; 55** |
| `thin-burst.json` | 0.99; 46; 136,345; 2,151 | 0.99; 47; 145,302; 23,520 |
| `repeated-bursts.json` | 0.98; 4.7; 753; 135 | 0.97; 6.7; 1,236; 360 |
| `hot-pair-and-withholders.json` | 0.93; 10; 7,544; 158 | **0.93; 15; 8,655; 1,984** and **0.95; 19; 17,752; 3,738** |
| `wide-lossy.json` | | 0.95; 24; 15,590; 4,691 |
| `uneven-links.json` | | 1.00; 16; 41,973; 5,552 |
| `regional-cuts.json` | | 1.00; 3.1; 1,087; 3 |
| `rolling-restarts.json` | | 0.99; 3.7; 19; 930 |
| `jisoo-internet.json` alone, 50 s without faults, with 1% loss, 50 Mbit/s, a sender of 30% and 4 s at 6,000 tx/s | | 0.98; 5.1; 27; 0 |

The refusals of `cut-on-slow-links.json` fall into the first second in the runs that we traced, before the nodes serve clients.
`repeated-bursts.json` passed as written. `hot-pair-and-withholders.json` failed at first, and shaped the last two rules of the quota, so it is no longer an independent check.

## What is left

- **One sender with one request in flight gets about 350 to 500 kB/s** at 1 to 1.5% loss, depending on its node's distance from another site. Its backlog grows beyond that.
- **The p99 of an overload is the time in which the clients' backlog drains.** Links of 10 Mbit/s carry about 700 kB/s of transactions, 56% of their rate.
- With 1% loss over 250 ms the lanes carry about 1.5 MB/s, and with 2% over 350 ms about 0.7.
- A block of invalid transactions costs 3.3 s on 20 Mbit/s, and a withheld one 0.6 to 1.2 s.
- `congested-bare-quorum.json` is unchanged: it stalled for 14 and 19 s in virtual time, and 5.9 s in one run of real processes. Its thin nodes must download the blocks that they missed.
- 61 real nodes on six cores that other work also used made 0.33 blocks a second in `rolling-restarts.json`, and halted for over 20 s while restarted nodes caught up.
