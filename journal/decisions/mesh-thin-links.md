# Thin links on the mesh

## Problem

`congested-bare-quorum.json` offers 400 kB/s to 22 nodes, four of which have links of 500 kB/s. After 25 s, 30% of the power fails, and the quorum needs
those four. The mesh then stalled for 32 s, and committed twice in the last 45 s. The limit is 30 s, and the relays need 11 to 20 s.

All figures are from virtual time. **Runs are not deterministic, and one variant spreads over 10 s and more,** so only the first and last rows below differ for certain.

## What the links carried

A temporary build counted bytes by protocol, and stamped each packet. This is one thin node, in kB/s, before any change.

| Time since the throttle | Batches; of which duplicates | Proposals and block parts | Catch-up | Median age of a packet; maximum, s | State |
|---|---|---|---|---|---|
| Before | 394; 10 | 4 | 0 | 0.004; 0.2 | Statuses and votes add 30 |
| 2 to 10 s | 180 to 450; 125 to 240 | up to 66 | 0 | 0.2 to 3.4; 7 | Each late batch starts a repair |
| 14 to 26 s | 65 to 450, all discarded | 4 to 74 | 0 | 2.7 to 4.8; 18 | The lanes are paused, and the backlog still arrives |
| 36 to 56 s | 0, and 250 once | up to 66 | 250 to 1,000, by whole blocks | 0.1 to 2.8; 35 | Catch-up and the fetch download one block twice |

The load is 90% of the link, and a router queue of 100 ms overflows with any burst. TCP then delivers about 350 kB/s, and single connections stall for seconds.
So these nodes must fall behind, and what matters is that every byte is useful. There were five kinds of waste.

1. A node took its own queue for a late parent, and asked a second peer.
2. It discarded a lane's first batches if their request had timed out, and asked again.
3. It fetched a proposed block that catch-up was also downloading, partly from the other thin nodes.
4. After catching up it opened a lane, sealed its clients' backlog, and sent that to all peers: 5 to 7 MB into its uplink, ahead of its votes.
5. After the stall, rounds with blocks of 4 and 2 MB timed out at every height, and each download was lost. 48 parts in flight also delayed the signer's answers.

## Options

Each row adds to the one above. A gap is the longest up to 62 s, and commits are those of the last 45 s.

| Change | Gaps, s | Commits | Passed |
|---|---|---|---|
| None (short form) | 32, 32 | 2, in an earlier run | 0 of 2 |
| Statuses carry a time. With a full downlink: no repairs or trials, and a fetch waits 4 s | 17, 20; short form 22, 32 | 3, 1 | 2 of 4 |
| 8 parts in flight | 32, 18 | 4, 2 | 0 of 2 |
| A halt with full downlinks lowers the lanes' rate and credit | 30, 16 | 4, 9 | 2 of 2 |
| It also bounds blocks, and both recover by commit | 28, 22, 17, 20 | 17, 17, 14, 8 | 4 of 4 |
| A repair's 4 s count from its request. The fetch does not wait (not kept) | 22, 18 | 16, 18 | 2 of 2 |
| A late answer starts a lane. A queue that most nodes report is ignored (not kept) | 33, 32 | 20, 12 | 0 of 2 |
| Instead, a status that waits at its sender carries no time (short form) | 27, 27 | | 2 of 2 |
| No fetch while behind, a pause at two blocks, and the fetch waits while batches arrive (short form) | 20, 25, 26, 32 | | 3 of 4 |
| **A thin node opens no lane** | **19, 19, 17, 18, 21** | **19, 17, 14, 10, 18** | **5 of 5** |

In a seeded test, a link that carries 78% of the lanes for 8 s received 2.1 MB of duplicates, and now receives under 0.1 MB.

The cost elsewhere:

| Scenario | Before | After |
|---|---|---|
| `peak.json` with 50 validators on small machines, and one site lost for 8 s: tx/s before; from 2 s before the loss | 10,005; 8,828 | 9,942; 9,180. With the first four changes, 9,904; 9,838 |
| The same: median core; p99 of a transfer; unanswered requests | 63%; 6.1 s; 6,243 | 63%; 7.5 s; 10,853. With the first four changes, 64%; 4.6 s; 472 |
| The same with seeds 42 and 43: tx/s from 2 s before the loss; p99, s. Seed 43 fails `pace` in both | 9,663 and 8,347; 3.4 and 8.7 | 10,050 and 8,817; 3.0 and 8.2 |
| `bare-quorum-slow-links.json`: resumption, s | 18.8, 29.6, 27.9, 26.8 | 29.5, 22.0, 26.7, 29.0, 28.0 |

In one of those last five runs, a standby did not report the halt at 19.9 s, which fails the scenario. The cause is unknown.

These were not built:

| Option | Why not |
|---|---|
| A window of the receiver over all its peers | Acknowledgements wait for a status, up to 0.8 s. A window of one router queue would need a packet per batch |
| Leave the lanes as soon as the downlink is full | If all links are thin, all nodes leave |
| Admission follows thin nodes on a live chain too | A tenth of the power could hold the chain at 256 KiB/s |

## Wrong guesses

- **The batches in flight were the whole cause.** Without duplicates the nodes caught up in 15 s, and the chain still failed on its next blocks.
- **Late statuses from most peers mean a full downlink.** Full uplinks everywhere look the same. In `TestLagLowersRateLimit`, the lowest admitted rate of eight seeds fell
  from 1,881 to 1,120 tx/s.

## What is left

- Catch-up averages 310 kB/s over these links, and one node waited 16 s for a block with its link idle. It downloads whole blocks, although the node had received many of their batches.
- The chain then carries about half of the offered load. The first flag needs a status of most peers, about 1 s, and repairs run until then.
- The uplink estimate does not follow a link below 500 kB/s. A thin node that never falls behind keeps its lane.
- In a halt the lanes carry 1.3 to 1.9 times their earlier rate for 10 s, until their credit ends, and clients resubmit meanwhile. That was not changed.
- `early-bodies.json` has a transfer p99 of 20 s. No block commits there for up to 19 s, of which 14 s are a scripted halt, so that is probably the cause.
- `bare-quorum-slow-links.json` has long links, not thin ones, and gains nothing.
- `TestLagLowersRateLimit` depends on its seed. Of 12 seeds, 2 missed its limits before, and 5 do with four more bytes in a status.
