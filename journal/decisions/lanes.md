# Lanes: ownership, capacity and acceptance

The [design](mesh-and-lanes.md) gave 24 lanes to the heaviest nodes, sealed each every 125 ms, and accepted an entry on its echo.
Simulated, it accepted after 1.2 s at the p99. It ignored fees, trusted a configured capacity, and let 24 validators censor.
`internal/lane` departs from it as follows.

## What each mechanism gains by itself

Each row removes one mechanism from a seeded test of the package. Those networks have at most 40 nodes, and no CPU time or TCP.

| Mechanism | With it (the test's bound) | Without it |
|---|---|---|
| Origins fill only as many lanes as the load needs | At most 65 batches/s at a quarter of the capacity | 107 |
| An owner in another site acknowledges | p99 under 410 ms over a round trip of 300 | 420 ms. Not isolated at 260 nodes |
| An origin avoids a lane for 30 s after a timeout | With the 13 best ranked of 40 censoring, p99 under 5 s, then 0.6 | Unfinished after 20 s |
| Tickets are drawn by power and validator key | Eight nodes of one validator own one lane | Eight |
| Two queues, shared 3 to 1 | Nodes without stake get 15 to 33% of a full chain | 50% |
| Blocks give credit | A halt admits under 5,000 of 7,000 transactions | All |
| The rate limit falls while a third of the power is above 85% load | 2,800 to 3,800 tx/s where a modelled load saturates at 4,000 | All 8,000 |
| Owners announce a minimum price | The price that a refusal names is accepted | Refused |
| Silence of all lanes counts as a cut | Under load, refusal within 0.9 s | Still admits |
| An origin reseals when most of its complete entries do not commit | A lost batch is replaced within 18 blocks | It is not |
| A queue above 100 ms widens the draw to all lanes | A hot origin's p99 is under 0.6 s | The same: no gain is shown |

## Tuning

26 seeded nodes, a round trip of 120 ms, two seeds. The p99 of acceptance is in ms.

| Change, alone | Step from 23% to 75% of the capacity | Twice the capacity |
|---|---|---|
| None | 502; 535 | 2,302; 2,142 |
| The rate estimate rises at once | 420; 460 | 1,861; 2,000 |
| Saved credit of 1 s, from 0.5 | 400; 403 | 2,146; 2,057 |
| Origins refuse at a queue of 200 ms, from 400 | 502; 535 | 1,664; 1,582 |
| The price that a third of the lanes admit, from a quarter | 502; 535 | 1,801; 1,903 |
| The queue of a lane in the origin's site counts twice | 502; 548 | 1,722; 1,821 |
| All, as committed | 402; 423 | 1,181; 1,403 |

**The gain at a step did not carry over to 260 nodes, and the onset of overload became worse.** The small network was the wrong judge.
The following are single runs of `scenario mesh`, in virtual time at small-machine costs with the layout of peak.json. The later binary
also has other owners and newer trees, and predates the last correction of the rate limit. Times are the p99 of acceptance and of arrival at all nodes, in s.

| Window of 5 s | Before tuning | After |
|---|---|---|
| 3,000 tx/s; median CPU 22%; none refused | 0.49; 0.68 | 0.55; 0.63 |
| Step to 10,000; none refused | 1.06; 1.48 | 1.21; 1.48 |
| 10,000; median CPU 64 to 67%; none refused | 0.58; 0.78 | 0.59; 0.85 |
| 25,000 offered, onset | 2.83; 3.41 | 3.71; 4.31 |
| 25,000 offered, last window | 2.41; 3.16; 12,723 tx/s delivered, 11,162 refused | 2.15; 2.78; 11,532 delivered, 12,932 refused |
| The next window, at 3,000 | 1.87; 2.60; 145 tx/s refused | 0.63; 1.40; 194 refused |
| Transactions sealed twice in that run | 1,492 | 11,464 |
| Validators 1 to 5 censor, at 3,000: acceptance in three windows | Not run | 3.03, 1.07, 0.70 |
| Power loss of dc-a, at 3,000: acceptance in two windows | 2.34, 0.63; 56 unanswered just before it | Not run |
| One hot origin, at 10,000: worst window after the first; none refused | Not run | 0.65; 0.85 |
| Mixed sizes, at 3,000: worst window; none refused | Not run | 1.66; 2.32 |

## Limits from measured time

On links of 10 Mbit/s, 3,000 tx/s collapsed to 124 delivered, with over half of the bytes duplicates: no core was busy, so nothing lowered the rate.
A batch now carries its owner's clock, and the median lane's delay above its minimum counts as load. The saved credit is 300 ms, and the limit starts
at 2.5 MiB/s whatever is configured. These were measured together with compression and the [uplink estimate](mesh-topology.md), at 260 nodes, in one run each.

| Run | Before | After |
|---|---|---|
| 10 Mbit/s, 3,000 tx/s, last window | 124 tx/s; nearly all unanswered | 3,023 tx/s; p99 of acceptance 0.66 s. The first 10 s have 5 to 6 s, and 2,400 tx/s are refused over two windows |
| 30 Mbit/s, 10,000 tx/s, last window | Not run | 10,099 tx/s; 0.70 s; none refused |
| 25,000 tx/s offered, onset; capacity of 2.5 MiB before, 4 after | 4.95 s | 3.55 s |
| The same, last window | 11,854 tx/s; 1.94 s | 13,697 tx/s; 1.75 s |

In a seeded test with half the needed uplink and no load reports, the backlog is not drained after 20 s without the lag. With it the rate oscillates
around half of the link's. Refusing at an origin's own lag of 600 ms lowered the p99 of acceptance from 11 to 8 s there.

A client that waits for each answer paid both periods. While the lanes are nearly idle it now takes under 10 ms per transaction in the seeded test.

## Failed or rejected

- Tickets by node ID, in the first version, let one validator own every lane.
- Setting the rate limit from the observed rate alone admitted 5,055 tx/s where 4,000 saturate: bursts kept it from falling.
- A cubic return to the rate that last caused lag changed nothing (12.5 s against 12.1), since that rate was overestimated.
- A seed alone does not protect the draw: it is public for a whole term, and keys can be rotated. So keys that are newer than the seed rank last.
- Queues by price, and eviction, were not built. A cheap entry may have been accepted, and its successors wait for it whatever they pay.

## Admission after a site's return

peak.json at 260 small machines, with a power loss from 10 to 18 s, in one run. The rate limit falls from 3.4 to 1.4 MB/s, and stays below 2.3 to the
end at 32 s: 6,994 transfers a second from 18 s on. The guess was that the 60 nodes that catch up set the limit with their load. Counting them as idle
lowered the owners' measured load by at most 0.07, and mostly by 0.01 or less, so that was not kept. The other nodes are at 0.83 with 10,000 transfers a second
before any fault. The limit had begun to fall before the return, at a load of 0.92, and the load then stays at 0.70 to 0.86 for two thirds of the bytes.
So the limit follows real load, and the cause to look for is the packets of repairs and catch-up.

## Open problems

- Acceptance misses 0.6 s after a step of the load and with mixed sizes. CPU exceeds its budgets; about half of it is packets.
- In overload, acceptance takes 3.6 s at the onset and 1.8 s afterwards. Origins admit everything until two thirds of the lanes have announced a price.
- A faulty hop cannot fake an acknowledgement, but it can misstate the owner's site, and a faulty peer its tip.
- A node with stake can fill the staked queue.
- Receivers enforce a lane's rate, but not its block credit, so a faulty owner can go on sealing in a halt.
