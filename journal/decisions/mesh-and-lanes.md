# Mesh and lanes

## Problem

In 0.3.0 a transaction crosses the network twice within one block's deadline: to the proposer, and from it. One slow height leaves a backlog that
slows the next. All of it, and every vote, passes through 16 to 64 relays. The chain tops out at 4,200 tx/s, and 1,000 small machines make 0.17 blocks/s.

## Options

Real processes, 32 validators:

| Scenario | 0.3.0, three or four runs | Broadcast first, through the relays, one or two runs |
|---|---|---|
| `cut-on-slow-links` | 0.69 to 0.78 blocks/s; p99 16 to 23 s; worst key 84 to 94% | 1.00; 2.7 s; 100% |
| `backlog-with-room`, 3,200 tx/s offered | 1,680 to 2,420 tx/s; p99 21 to 28 s | 3,190; 2.4 s |
| `overload-collapse` | 0.80 to 0.92 blocks/s; 850 to 1,090 tx/s | 1.04; 2,156 |

So broadcasting first is right. But with 260 one-core nodes in virtual time, that prototype saturates its relays: 0.5 blocks/s at 3,000 tx/s, and almost
none at 5,000, of which 0.3.0 commits 4,060. Also worse, at 50 Mbit/s: a higher threshold for a full chain (0.63 blocks/s), and credits from the proposer (0.57).

A separate, optimistic simulator then compared designs. Each figure is the median of three seeds.

| 200 validators | p99 to commit at 3,000; 5,000 tx/s, s | Highest rate at full pace | Its p99, s | Its median; busiest core |
|---|---|---|---|---|
| Streamed slices on the relays' grid | 1.72; 1.84 | 6,000. At 7,000, two seeds collapsed | 2.27 | 44%; 78% |
| Four coded lanes on that grid | 2.11; 2.38 | 6,800 | 3.30 | 55%; 94% |
| **24 uncoded lanes on a mesh** | 1.89; 1.94 | 10,000 | 2.25 | 68%; 83% |

| Votes of 1,000 validators | Decision p99, s | Most peers | Blocks/s, 27% dark | Blocks/s after a 6 s stall, costs ×1.3 |
|---|---|---|---|---|
| Relays | 0.75 | 1,059 | Not run | 0.73 |
| Aggregation grid without repair | 0.65 | 64 | 0.13 | Not run |
| **Flood on the mesh** | 0.51 | 36 | 0.99 | 1.31, catching up |

There, lanes lost the pace at 10,000 tx/s with 1% packet loss (they held 7,000), with 30% higher CPU costs (7,500), and when the smallest 27% withheld (0.37 blocks/s).
Availability certificates were rejected by calculation, at 1.15 cores for 1,000 validators. So was announcing each transaction's hash to 24 peers, which costs four times a transfer.

## Decision

Build the mesh and the lanes alone, as pure state machines, and measure them at full size before anything depends on them.
[The design page](../../docs/design/mesh-and-lanes.md) describes both the packages and the measurement.
The parts have their own entries: [lanes](lanes.md), [peers](mesh-topology.md), [trees](lane-trees.md).

The mesh's own alternatives were reasoned about, not built, so no gain was measured by itself.

| Question | Choice | Rejected |
|---|---|---|
| Statuses | One that is half due joins a data packet. The interval is announced, and the trees set it to 40 ms per peer | 250 ms for every peer: 4% of a small core with 24 peers |
| Backpressure | Each packet acknowledges bytes. That is pure, and also bounds what waits for the receiver's loop | The send queue's length, which does not see the kernel's buffers |
| Order of a status | Behind the data, so a peer that reports a batch to its child has sent it | A channel of higher priority |
| Signatures | One per batch, in the loop. Those of transactions in a second goroutine | Transactions in the loop: 17 ms per batch of 1,000, ahead of future votes |

## Roofline

Percent of one small core at 10,000 tx/s, calculated from the costs of virtual time, for one copy of 2.1 MB/s in each direction.

| Work | Count per second | Percent |
|---|---|---|
| Full segments, and an acknowledgement for every two, at 70 µs | 4,350 | 30.5 |
| Transaction signatures, at 17 µs | 10,000 | 17.0 |
| Hash and check of each transaction, at 5.7 µs | 10,000 | 5.7 |
| Encryption, and the hashes of batches and entries | 2.1 MB, twice each | 1.5 |
| **Total; on the slowest machine, ×1.41** | | **55; 77** |

The simulator's own roofline was 43% with votes and execution, at 55 µs a packet and 12 µs a signature.

## Results

Virtual time at small-machine costs, `6a50172d`, the layout and skew of `peak.json`, one run per row. Each figure is that of the worst 5 s window.
Nothing was refused, unanswered, missing or out of order, except as stated.

| Run | Seed | Delivered tx/s | p99 of acceptance; to a quorum; to all nodes, s | Median; busiest core, % |
|---|---|---|---|---|
| 3,000 tx/s, 5 to 15 s | 1 | 2,991 | 0.49; 0.44; 0.62 | 22; 40 |
| | 2 | 2,947 | 0.55; 0.47; 0.66 | 23; 34 |
| | 3 | 2,978 | 0.51; 0.47; 0.61 | 23; 39 |
| The 5 s after a step from 3,000 to 10,000 | 2 | 9,509 | 0.64; 0.72; 0.97 | 65; 84 |
| | 3 | 9,247 | 0.80; 0.95; 1.12 | 65; 85 |
| | 41 | 9,359 | 0.83; 0.97; 1.24 | 64; 87 |
| The next 10 s | 2 | 9,996 | 0.53; 0.57; 0.72 | 67; 78 |
| | 3 | 9,868 | 0.61; 0.71; 0.82 | 68; 79 |
| | 41 | 9,900 | 0.61; 0.65; 1.13 | 67; 78 |
| Then a cut between the data centers, for 12 s | 41 | 9,981 | 1.57; 1.66; 1.75 | 67; 78 |
| Then a power loss of 60 nodes. 396 unanswered in the 5 s before | 41 | 9,793 | 1.17; 1.30; 1.44 | 67; 77 |
| Then their return. About 130 refused, 7 unanswered | 41 | 9,163 | 1.26; 1.45; 1.81 | 73; 98 |
| 1,060 nodes, 3,000 tx/s, 5 to 15 s | 37 | 2,983 | 0.50; 0.47; 0.67 | 23; 34 |

The cost per node does not grow with the network. At 10,000 tx/s the median is 1.2 times the roofline, and the busiest node is at that of the slowest machine,
although it sends only half a copy. That leaves 7 points below the goal of 75% for the whole node, and execution alone will take 4.4. With votes, the goal
is therefore likely to be missed at 10,000 tx/s. By interpolation, 7,500 tx/s takes 51%.

Not run at this size: rolling restarts, sentries, followers, and the faults of 1,060 nodes. Real sockets have carried only five nodes, so the CPU time
of a real process has not been compared with that of 0.3.0.

With compressed batches (`a4d9b977`, one run), the median core is at 21% at 3,000 tx/s, and at 61 to 63% at 10,000. An idle network takes 1.6%, and 2.9% of the busiest core.

## Wrong guesses and failures

- The budget was 50% of the median core and 65% of the busiest. The first is below the roofline. Only fewer bytes per transfer, cheaper packets or cheaper signatures can lower it much.
- The first trees disconnected correct peers as withholders: 4 times after a site's power loss, and 75 times after a region's isolation. Their seeded tests had passed. Neither fault causes a disconnection now.
- The measurement first kept a copy of each batch per node, 5.9 of its 7.1 GB. Virtual nodes now share equal batches.

## Compression

Packets were within a fifth of the roofline, so only fewer bytes help. Batches of 17 KB with transfers of `peak.json`'s skew and random memos, on a busy host:

| Codec | Size | Encode; decode, µs per KB |
|---|---|---|
| **S2** | 83.8% | 1.4; 0.5 |
| S2, better | 83.2% | 6.6; 0.6 |
| Zstandard | 80.3% | 29; 1.0 |

The load generator padded with zeros, which would have made the gain false, so its memos are now random. Dropping the signature's hint would save 4.6 µs of
packets and cost 20 (calculated). Statuses and duplicates are about a point each, and were left alone.

| One run each, with the changes of [lanes](lanes.md#limits-from-measured-time) | Median core before; after, % | p99 of acceptance before; after, s |
|---|---|---|
| First 5 s at 3,000 tx/s | 21.5; 20.2 | 0.50; **0.68** |
| 3,000 tx/s | 22.2; 21.3 | 0.55; 0.47 |
| 10,000 tx/s, two windows | 66.8 and 66.3; 63.0 and 61.1 | 0.58 and 0.57; 0.56 and 0.53 |

## An isolated site

It accepted again once its distant connections had timed out. Requiring commits would have stopped a halted chain with one site, so a node remembers
the loss until three commits. Three more causes showed only afterwards:

- **A new local connection looked distant,** since its first round trip is the duration of a handshake. The seeded tests passed, while at 260 nodes the
  region still admitted 70% of its load, and its streams then waited up to 26 s. Such a connection now proves nothing for 3 s.
- **A distant tip could pass a batch that its holder had skipped.** An echo now proves a copy for only 2 s.
- **The opposite error:** on a busy host, a peer that died after a second was remembered as another site. That is the suspected cause of one failed test. Only connections of 4 s are remembered.

With 90 nodes at 600 tx/s and Asia isolated for 10 s, the first of these alone (one run each): all 90 nodes lacked accepted transactions without it, and only the
region's 23 with it. The p99 to a quorum in the two windows after the return was 4.8 and 1.3 s without, and 3.6 and 0.3 with. It was not run again at 260 nodes.

## A cut link

A submission took a direct connection to the owner until the statuses showed the cut, for up to 2 s. It now follows only the link that delivered the last batch.
A seeded test reroutes within 0.6 s. This was not measured at 260 nodes, where the p99 of acceptance at a cut was 1.28 s before.

## Open faults

- **A region needs about 4 s to return,** and blocks must bring it the batches that have expired.
- **A site whose nodes all restart in isolation** takes itself for the only one.
- **Nodes whose links barely carry the load stay behind.** `congested-bare-quorum.json` fails: four nodes at 4 Mbit/s do not catch up within 30 s of a halt. The cause is unknown.

## The whole node

The build tag `mesh` selects the path, and not a setting: it disappears with the relays, and every existing test runs on the mesh unchanged with `GOFLAGS=-tags=mesh,integration`.
Virtual time, 260 small machines, from 8 to 25 s, one run each:

| Commit | Offered tx/s | Committed | Blocks/s | p99, s | Median; busiest core, % | What limited it |
|---|---|---|---|---|---|---|
| Before the pool, with forwarding over the mesh | 3,000 | 204 | 1.00 | 16.8 | 15; 30 | Forwarding needs relays |
| `383a46bd` | 3,000 | 2,986 | 1.00 | 1.7 | 29; 47 | |
| `383a46bd` | 10,000 | 6,214 | 1.00 | 12.1 | 69; 90 | Blocks of 2 MiB |
| `da36fe96` | 10,000 | 9,491 | 0.94 | 7.3 | 77; 100 | The slowest machine received 38 Mbit/s, where others received 17, and missed its proposals |
| `1a29296d` | 10,000 | 10,024 | 1.00 | 2.7 | 72; 92 | The turns of the two slowest proposers |
| `9b13a4fe`, another seed | 10,000 | 9,944 | 1.00 | 2.4 | | |

We had expected the whole node to miss 10,000 tx/s. Compression of batches, and hashes and verdicts that execution takes from the pool, left enough room.
We had not expected [the collapse as real processes](mesh-real-processes.md), which virtual time cannot show.

## Left to build

1. **A site's return at peak load.** With all of `peak.json` at 7,500 tx/s (`3bcf0b58`, seed 5), one key missed 3 blocks after the return, and 31,983 submissions were refused.
   Three nodes were still behind after 23 s. The busiest received 39 Mbit/s at 97% of its core, so it presumably takes both lanes and blocks.
2. **[Thin links](mesh-thin-links.md),** and 1,060 whole nodes under load.
3. **Size.** The path has about 17,900 lines, against the 14,500 of the one that it replaces.
4. The deletion of relays, forwarding and the chunk grid, once the new path passes every scenario and is better. `node/meshnet` still takes the type `Topic` from `gossip`.
5. A run on separate machines. If lanes lose there, streamed slices on the mesh are next: 1,000 validators need the mesh either way.
