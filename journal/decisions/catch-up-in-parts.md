# Catch-up in parts

## Problem

A distant node that had left the lanes fetched each block whole, over one connection. With 0.1 to 0.3% loss over 200 ms, that carries 100 to 400 kB/s, so a block took 4 to 7 s.
The window then shrank to six blocks, which is about the chain's own rate, and the node followed the lanes again only three blocks behind. It [could stay behind for good](../bugs/distant-node-stays-behind.md).
Each node of a returning region also fetched its own copy across the ocean.

## Options

| Option | Verdict |
|---|---|
| A larger window of whole blocks | Not built. It raises the rate, but the lag stays that of one block's transfer |
| Byte ranges of a block from several peers | Not built. It repeats the fetch of [recipes](recipes.md), without verified parts, and a region shares nothing |
| **A hint and parts, from a peer that is 40 ms or more away** | Chosen. The path existed for nodes that follow the lanes, three blocks deep |
| A hint from every peer | In rolling restarts among near peers, a return took 4.6, 4.9 and 3.1 s in the median, against 4.1, 3.1 and 3.1. Each source must also read the block |
| The choice once for each block, by the best peer | When that peer was busy, a distant one sent the whole block, in 6 to 7 s. The choice is now made for each request |

A server keeps a requested block for 10 s, where each commit had dropped it. It serves old blocks only with what its load lacks to 85%, and at most a quarter of its uplink.
A node accepts a hint only if most peers are within 48 blocks of it. The first version accepted any, so one peer could name an old block that no other serves, and trickle its parts.
Hints arrive 16 blocks ahead, and up to eight blocks are assembled at once, lowest first.

## Results

Seconds from a node's first request until it commits three blocks in a row within 0.6 s of the first node: the median, and the slowest node. One run each, in virtual time unless stated.
The limit is the backlog over what the chain leaves of the link.

| Layout | Limit | Before | Parts | Also an earlier join, and the choice for each request |
|---|---|---|---|---|
| 9 of 39 nodes, 215 ms away, cut off for 17 s. 30 Mbit/s, 0.3% loss, 0.64 MB/s | 4 | 25.6; not within 30 | 16.6; 24.5 | 12.5; 13.5 |
| The same as real processes on three saturated cores, two runs | 4 | Not within 26 | | 15.8; 17.6 and 12.5; 13.6 |
| Two nodes 200 ms away, paused for 20 s. 100 Mbit/s, 0.1% loss, 1.6 MB/s | 3.2 | Not within 55 | 11.1 | 8.7, with the earlier join alone |
| The same, paused for 8 s at 2.4 MB/s | 2.1 | Not within 55 | 12.1 | 8.6 |
| The same as real processes, paused for 20 s at 2.8 MB/s | 6.4 | Not within 40 | | 19.4 |
| 3 of 10 nodes with empty disks, at 3 MB/s | 11 | 21.8; 47.2 | | 17.3; 23.2 |
| 10 of 40 small machines after a power loss of 12 s, at 10,000 tx/s | About 4, for the core | 19.4; not within 21 | | 12.5; 13.8 |
| Rolling restarts of 4 s among near peers, 40 Mbit/s, three groups | 1 | 4.2, 5.1, 3.1 | 3.9, 4.9, 4.0 | 4.1, 3.1, 3.1, with a join at once |

The chain kept 0.97 to 1.00 blocks/s in all but one of these runs. In the first on saturated cores it made 0.78 during the return, beside 1.00 for the old build, whose region did not return.
With the cores exchanged, both made 1.00. In a profile of such a return, the servers' reads took 5% of the busy time, since every peer reads every block.

A node joins the lanes early only after 2 s, and with under half a core. One that lacks CPU time is faster without them, since certified results save it the signature checks.

### Large blocks

Later runs with the empty disks took 27 to 33 s, and showed servers idle for seconds. Three nodes each asked for eight blocks of 3 MB, a server holds 16, and it dropped the one that it had read first,
which was the lowest. The requester then took it for a withholder until its restart of 4 s. Three runs of each, which end 32 s after the return:

| Each row adds to the one above | Median node, s | Nodes back in time |
|---|---|---|
| None | 26, and twice over 32 | All in one run |
| All peers are asked after 500 ms | 24, 29, and over 32 | All in two runs |
| A peer that has dropped the block is asked again, and keeps it for 10 s instead of 3 | Over 32 | All in no run |
| **At most 12 MiB at once, eviction by the last request, and reads of 16 MiB/s instead of 8** | 19, 21, 22 | All, within 27 s |

The first three rows differ by no more than their noise, and each rule rests on its unit test. The chain kept its pace, but committed only 650 to 700 of 750 tx/s, as before any change.

With the last row, in one run each, the region took 10.3 and 13.1 s, and the pair at 1.6 MB/s 8.7. Two layouts were slower than in the first table: the real pair at 2.8 MB/s took 23.7 s,
on another seed and a busier host, and the small machines 15.3 and 21.6. Their two runs in between had taken 12.1 to 13.8, and 16.5 to 18.2.

## Batches that never arrive

A node that ends a halt lacks the batches from before its start. It waited for them as for late ones: 150 ms, 600 ms on a saturated host, and up to 4 s with a full downlink.
A recipe now states each batch's age, in one byte. On 50 Mbit/s in virtual time, which has neither condition, blocks of 3.9 MB took 1.4 to 1.8 s against 1.5 before: no gain.
The link needs 0.7 s for one, and also carries the lanes' backlog. Only the unit test shows the shorter wait.

A trace of real processes showed 13 to 100% of some blocks omitted while a backlog drained, because their batches were over 8 s old. A batch with uncommitted transactions now stays four times as long.
Three layouts in virtual time omitted nothing with either rule, so again only the unit test shows the gain.

## What stands in the way

- **Round trips.** A distant block takes about eight: the hint, the offers, the manifest, two or three requests, and a lost packet. A manifest in the hint would save one.
- **The handover.** The last blocks wait for the 3 s of batches with which a lane starts, which takes 2 to 3 s.
- **A returning small machine is bound by its core,** at three blocks a second, since it also passes parts to its site.
- **A quorum that needs nodes on 4 Mbit/s, at a load of 85% of their links.** Six runs each made 0.50 to 0.67 blocks/s before and 0.45 to 0.65 after, with stalls of 10 to 21 and 8 to 16 s, or one to the end of the run.
  The lanes and the parts bring some transactions twice. Starting only three blocks with a full downlink made 0.50 to 0.60, and was not kept.
- **A node's own work.** After a power loss at 3,000 tx/s, a real process took about 600 ms more CPU time than a steady one. Its start took 270, of which rebuilt indexes were 75.
  State hashes took 95 in all. Each of the [options](returns.md#not-built) would save about a tenth, mostly at a low priority, so none was built.
