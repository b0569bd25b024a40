# Trees for the lanes

## Problem

At 10,000 tx/s, one copy of all transactions takes about a third of a small machine's core in packets alone. Each batch must therefore
reach each node once, over about 24 peers, any of which can fail or lie. Package `internal/lane/tree` does that.

## Design

The starting point was one rule: subscribe at a peer whose status shows a batch that is 150 ms overdue, and keep whichever of the two
sources delivers first. That rule never replaces a parent that is 149 ms late, at any hop, and it needs frequent statuses. These were added:

- **A status carries the age of each tip.** Its arrival minus that age is when the batch would have arrived from that peer. So a node
  measures every peer's lead without a common clock. It tries at most four better peers a second, and only a delivery confirms a lead.
- **A node sends 25 statuses a second in all,** in place of four to each peer. A missing batch shows in the next status of any peer.
- **A lane's first announcer is its first parent,** so a tree exists before the first batch.
- **A parent reports a cost,** from its children and its load. It invites 2.5 copies of all lanes, and accepts repairs up to half of its uplink.
  One limit for both would starve the followers of a hub.
- **A batch's hash covers the hash of its body.** The proof of a conflict then has 272 bytes, and can be flooded.

These five were built together, so none has a figure of its own.

## Options

`scenario mesh --machine small`, in virtual time: 260 nodes with the layout of `peak.json`. **Each figure is from one run, and runs are not
deterministic.** Latency is the p99 from submission to arrival at the last node, by window of 5 s. Each row adds one change to the one above,
unless it says otherwise. Package `lane` changed between some rows, as marked.

| 10,000 tx/s, no fault, from 5 s after the load's step | Median; busiest CPU | Latency, s | Duplicate bytes | Mean depth | Parent changes per node and s |
|---|---|---|---|---|---|
| The first copy wins a race | 64%; 84 to 86% | 0.78 to 0.79 | 1.3 to 2.1% | 3.6 to 3.7 | 0.7 to 1.3 |
| A less loaded candidate may be 60 ms later, and load costs more | 65%; 73 to 75% | 0.81 to 0.99 | 2.9 to 3.6% | 3.9 to 4.1 | 2.5 to 3.1 |
| **All kept changes below,** and a load up to 60% costs nothing; newer `lane` | 66 to 67%; 76 to 77% | 0.75 to 0.82 | 2.2 to 3.4% | 3.8 to 4.1 | 1.9 to 3.0 |

The first version had a cost for load, but a cheaper and slower candidate always lost its race.

| 3,000 tx/s, the nodes of the smallest 27% withhold | Latency in the four windows after the onset, s | Timeouts per node and s, first window |
|---|---|---|
| First version | 5.5, 5.1, 5.5, 3.3 | 2.3 |
| After timeouts, prefer peers that delivered within 2.5 s (also has the handicap and the omitted backlog) | 4.0, 2.0, 2.5, 1.7 | 1.5 |

Two thirds of the power had each transaction within 0.8 s from the second window on, in both.

| 1% loss, 10,000 tx/s | Latency in the three windows after the step, s | Duplicate bytes, last window | Every node caught up 5 s after the load |
|---|---|---|---|
| First version | 2.8, 5.8, 7.4 | 10% | No |
| A distant candidate omits the backlog (also has the handicap) | 3.1, 3.6, 7.1 | 10% | No |
| Pacing, and pulls of single batches from several peers; newer `lane` | 3.0, 5.5, 7.5 | 11% | No |
| The same, but no backlog is omitted | 3.5, 9.4, 9.1 | 11% | No |
| Pulls, and one distant subscription in 4 s for a node with a near parent | 2.4, 4.4, 7.6 | 6% | No |
| **That limit without pulls** | 2.1, 2.8, 3.0 | 5% | Yes |
| The limit only above 5% duplicates | 4.5, 10.7, 9.3 | 10% | No |
| **That limit without pulls,** again | 3.0, 5.2, 8.1 | 7% | No |
| The same, with a window of 144 KiB for a connection with one lane (not kept) | 3.1, 6.5, 8.5 | 8% | No |

Where nodes did not catch up, the latency omits their missing transactions, and is too low.

At 1% loss, TCP carries about 90 KB/s over a round trip of 200 ms (calculated), which is one lane. The wrong guess was that a lane therefore
needs several connections. Pulls provided them, and did not help. The commit "Limit distant repairs, and try pulls of single batches" has them.
The duplicates suggest another cause: all nodes of the distant region repair at once, and fill every connection into it with the same backlog.
The limit addresses that, but its one good run did not repeat. It is kept because the last window delivered 9,800 to 10,000 tx/s to a quorum in all
four runs with it, and 7,800 to 9,400 in the five others. The omitted backlog rests on one pair of runs, whose difference is within the noise.

Two faults showed only in the seeded tests, which have no TCP:

| Fault | Change | Before | After |
|---|---|---|---|
| Half of 16 nodes slow to 300 KB/s. Backlogs for new children fill their queues, which causes more repairs | Pace the cursors at 90% of the uplink, newest batch first | 3 of 8 seeds stay at a p99 of 5.5 to 9.1 s | At most 0.36 s |
| 11 of 40 nodes report false tips, and refuse | Penalties that decay, and disconnection | 8,539 subscriptions in 10 s | About 400 |

An owner that evicted all children but one could leave its whole tree behind a slow node, so it now keeps two.

## With compression

One run per row, at 260 nodes and 10,000 tx/s, with the [limits from measured time](lanes.md#limits-from-measured-time). Times are the p99 in the last window.

| 1% loss | Delivered tx/s | To a quorum; to all nodes, s | Every node caught up |
|---|---|---|---|
| Before | 8,021 | 3.9; 9.7 | No |
| **Compression and those limits,** two runs | 9,834; 9,954 | 1.6; 7.7 and 1.1; 3.0 | No; yes |
| Also 36 lanes, sealed every 300 ms (not kept) | 8,309 | 2.9; 4.8 | No |
| Also a cost for lanes above 80 KB/s, and timeouts that follow a lane's lag (not kept) | 10,075 | 3.1; 7.1 | No |

Near lanes carry 110 to 140 KB/s, and those of the distant region under 20. The wrong guess was that equal lanes would fit a lossy connection:
the submissions then cross those connections too.

| 121 small nodes withhold | Delivered tx/s in three windows | p99 to a quorum, s | Accepted transactions that some node lacks |
|---|---|---|---|
| Before | 5,223; 8,625; 7,637 | 6.0; 5.0; 4.5 | 73,000 |
| Compression and those limits | 7,916; 10,079; 9,075 | 4.3; 6.0; 4.2 | 60,000 |
| **Also suspect children are evicted first, and an overloaded node serves 0.75 copies** | 7,906; 9,478; 9,014 | 4.5; 3.6; 2.8 | 23,000 |
| The same at 3,000 tx/s | 2,980; 2,954; 3,038 | 3.1; 0.6; 0.6 | 25 |

Two later changes were not run at this size. Lanes probe different unproven peers at one time, which takes a seeded test from 1.5 to 1.1 s. And a withholder
is disconnected only while no lane advances. Disconnections had raised the timeouts from 0.06 to 0.75 per node and second, since unknown peers replaced known
ones. They also hit honest nodes on thin links, and removed withholders whose votes a bare quorum needed.

Proposals fetch missing data as parts of the block, so the fetch of single batches was deleted.

## Open

- **At 1% loss and 10,000 tx/s, the distant region is 3 to 8 s behind.** A busy lane exceeds what one connection carries.
- With 121 nodes withholding, about 1,500 of 10,000 tx/s are refused, and the last node is 6 to 12 s behind. At 3,000 tx/s it is 4 to 9 s.
- A region that is cut off for 10 s misses the batches that have expired by then.
- With the smallest 27% dark at 3,000 tx/s, the latency is 2.2 to 2.4 s around the onset, and then 0.7 to 1.0 s (first version).
- Parents keep changing in a steady state, which costs about 3% in duplicates.
- A joiner's parent chooses its first batch, and nothing limits the rate of a peer's subscriptions or announcements except the transport.
