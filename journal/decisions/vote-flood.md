# Votes on the mesh, and the wait for late precommits

## Problem

In 0.3.0 every vote passes through relays, each of which has a connection to every node. With 1,000 validators that makes 0.17 blocks/s.
[A simulator](mesh-and-lanes.md) chose a flood over three feeds. It left open whether a precommit of every key reaches an arbitrary proposer in time.
[The design page](../../docs/design/votes.md) describes the result.

All figures are from virtual time at small-machine costs, **one run each**. Six runs of one build of the flood alone gave a p99 of 307 to 351 ms for the commit, and 553
to 633 for the last precommit, so smaller differences prove nothing.

## The flood alone

A temporary harness, which is not in the repository, ran the overlay, the feeds and the votes on the layout of `peak.json`, with a status every second. Each node prevoted
0 to 160 ms into each second, by its region, and signing took 5 to 30 ms. Times count from that second. *Last* is when a node had all 200 precommits.

| Flush interval before; after the decision, ms | Own votes go to | Commit p50; p99, ms | Last p50; p99, ms | Median; busiest core, % |
|---|---|---|---|---|
| 20; 40 | All peers | 232; 307 | 474; 557 | 7.2; 12.6 |
| 40; 60 | All peers | 277; 370 | 570; 696 | 6.5; 11.7 |
| 60; 80 | All peers | 313; 420 | 618; 706 | 6.1; 10.6 |
| 40; 60, with two feeds | All peers | 297; 360 | 523; 690 | 6.0; 11.0 |
| 40; 60 | Eight, and more by power | 290; 357 | 541; 642 | 5.5; 9.6 |
| 30; 30 | Eight, and more by power | 267; 346 | 508; 596 | 6.3; 12.6 |
| **30; 30** | **The same, but precommits to all** | 276; 339 | 516; 598 | 6.9; 12.0 |
| The same with 1,060 nodes and 1,000 equal validators | | 496; 527 | 612; 657 | 16.6; 27.6 |

The last precommit sets the pace, because the next proposer waits for it. So the longer intervals, which save under 1% of a core, lost.

With 200 validators, packets and socket calls are two thirds of the cost. Signatures take 1.1% of a core, and the fixed cost of their batches 1.0%.
With 1,000 the roofline is 1,670 signatures a second at 37 µs, or 6.2%, and verification takes 7.7%. Packets take another 8.7% there, since each vote arrives three times.

| 172 of 260 nodes withhold | Commit p99, ms | Last p50; p99, ms |
|---|---|---|
| Six slots, 20; 40 ms | 1,102 | 1,204; 1,397 |
| Twelve slots for a node whose feeds are useless, 40; 60 ms | 425 | 598; 727 |
| The same with two feeds | 425 | 669; 807 |
| Twelve slots, 30 ms, own precommits to eight peers | 399 | Never |
| **Twelve slots, 30 ms, own precommits to all** | 401 | 524; 624 |

An own precommit now goes to all peers only if no feed echoes it ([cpu-per-block.md](cpu-per-block.md)).

We had expected repair alone to cope with withholders. But they take slots and offer none, so many nodes had no correct feed and lived on repair.
With eight recipients, we infer that some withholder's own precommit reached only withholders. A correct node's would be repaired, but late.

**Withdrawn: trying another peer in place of a feed that is rarely first.** The p99 of the last precommit fell from 547 to 482 ms. With withholders it rose from 585
to 1,264, since a slow feed is the backup for a fast one.

Reasoned, and not measured alone:

| Choice | Rejected |
|---|---|
| Verify votes in the event loop | The loop's job queue, where they would wait for transactions |
| A status joins an urgent packet only within an eighth of its interval | A half, as for other packets. Own precommits would then bunch all statuses at one instant of each second |
| Subscribers leave a feed that is over 85% busy | The feed evicts them. When all nodes are busy, that leaves nobody to subscribe to |

## The wait for late precommits

A proposer waits up to 1.5 s for a regular signer, and voters allow it 500 ms. In 0.3.0 its early body tells them to wait longer. The mesh has no such body, but every node
sees the late precommits. So a voter now starts its timeout when the proposer's wait would end. That also covers round 1 after a killed proposer, without the cost of
[the withdrawn fix](local-pace-faults.md): nothing is added unless a precommit is really missing. A proposer whose own precommit is missing gets no extra time.

The mesh also has no congestion flags. The simulator's replacement was to wait at most 300 ms once a block is an interval overdue.

| Option | Verdict |
|---|---|
| No replacement | One small validator whose precommit comes 950 ms after each decision holds the chain at 0.86 blocks/s (`TestSignerThatIsAlwaysLateDoesNotSetPace`) |
| 300 ms for everybody, once overdue | Not built. A failover often follows a slow height, and its keys would lose the next block |
| **300 ms for a signer that was late in 3 of 8 commits, once three intervals overdue** | The same test gives a block a second. Keys that are 1.3 s late stay in five commits in a row, or in three after a stall |

Two attempts to show that fault in a scenario failed. A validator with a slow disk or a long route falls further behind with each height, misses a commit, and is then no regular signer.

After a power loss of 30% of the stake, three dead proposers in a row each cost a timeout, and the height took 4.0 s. After one timeout, nodes now vote past a proposer that has been
silent since before the last commit. Only `TestProposersThatFailTogetherCostOneTimeout` shows that gain.

## Whole nodes

| Run, at 3,000 tx/s unless stated | Blocks/s | Worst key | Longest height, s |
|---|---|---|---|
| `jisoo-internet.json` in 82 s: killed primaries, a power loss of dc-a, throttled primaries, throttled outsiders | 0.99 | 100% | 1.2 |
| The first 35 s of `dark-stake.json`, with the onset | 0.97 | 100% | 4.0 |
| The layout of `jisoo-internet.json` for 30 s. 125 small validators with 26% of the power withhold | 1.00 | 100% | 1.8 |
| The same for 40 s. 15 large validators with 30% withhold, their own proposals too | 0.97 | 100% | 2.6 |
| `peak.json` in 42 s, with its cut and power loss, at 10,000 tx/s. It **failed** with 8,230 tx/s, and 60,926 refusals | 0.98 | 100% | 1.8 |
| `cut-on-slow-links.json` | 1.00 | 100% | 1.2 |
| Its layout at 1,000 tx/s, with three kills of three large validators and three power losses of dc-a | 1.00 | 100% | 1.8 |
| Its layout at 1,000 tx/s, 12 Mbit/s and 3% loss, with two kills, a power loss and a regional cut. One key per node, and nine | 0.99 | 100% | 1.9 |

On real processes, with the 12 validators of `smoke.json`, two were killed five times. Round 1 committed in each of the three heights that we saw lose their proposer, within 1.6 s.

## Open faults

- **Several validators that take turns at being late** can still slow the chain. Each may be late twice in eight commits. Beyond five intervals of lag, the wait is 1 s.
- **A key that loses its whole signer can miss the block in flight.** In `two-sites.json`, whose chain halts then, that happened with two seeds of five, and with one in 0.3.0.
