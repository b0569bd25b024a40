# The mesh as real processes

## Problem

The mesh met its goals in virtual time, where each node has its own cores, and collapsed as real processes that share them.
`jisoo.json` (260 nodes, 3,000 tx/s) on a quiet machine with 32 cores, which gives each node about 110 ms of CPU a second. Three alternated runs:

| | 0.3.0 | Mesh at `9b13a4fe` |
|---|---|---|
| Blocks/s | 0.90, 1.00, 0.99 | 0.46, 0.59, 0.52 |
| CPU per node and block, ms | 108, 87, 84 | 244, 190, 221 |
| Writes per node and block | 171, 135, 134 | 552, 410, 512 |
| kB per node and block | 1,351, 1,090, 1,094 | 2,876, 2,080, 2,981 |
| p99 of a transfer, s | 19.7, 2.5, 2.8 | 110, 94, 63 |
| Host, % | 83, 74, 72 | 94 to 95 |

The mesh committed 2,191, 2,388 and 2,660 tx/s, with a median acceptance of 1.2 to 1.5 s. It left 200,000 to 266,000 transfers unanswered, and clients
resubmitted about 500,000. The worst key signed every block, and nothing forked. The goal is 70 ms per block, and 88 at most.

**The changes below did not end that collapse.** They were measured on a busy, shared machine, with fewer real nodes or in virtual time, where the pace returned to 0.98.
The same three runs at `671b6f32` gave 0.57, 0.67 and 0.65 blocks/s, with 192, 166 and 170 ms and 281, 242 and 248 writes per node and block, and the host at 93%.
The p99 of a transfer fell to 20, 16 and 11 s, and 2,814 to 2,950 tx/s committed. Clients still resubmitted 305,000 to 408,000 transfers.

## Profile

42 real nodes (32 validators) with the load of `jisoo.json` and no faults, for 30 s. Milliseconds per node and second, summed over all nodes' CPU profiles, one run per column.
The last column has the first variant of the slowdown, described below.

| | Relays, 8 cores | Mesh, 8 cores | Mesh, 4 cores | The same with a slowdown of 3 |
|---|---|---|---|---|
| Transaction signatures, for the pool or the block | 17.4 | 23.5 | 22.5 | 18.2 |
| Transaction signatures, at admission and at an owner | 5.6 | 3.6 | 3.0 | 2.8 |
| Signatures of batches; of votes and others | 0; 1.5 | 2.6; 2.2 | 2.3; 2.5 | 1.6; 2.0 |
| Execution and storage | 9.6 | 10.2 | 9.8 | 10.2 |
| RPC | 12.4 | 6.4 | 4.9 | 4.2 |
| Reads, writes and the emulated links | 19.5 | 11.2 | 8.7 | 8.0 |
| The runtime's scheduler | 8.5 | 6.3 | 3.7 | 3.8 |
| Garbage collection | 2.0 | 2.7 | 2.7 | 2.4 |
| Pool | 2.2 | 4.5 | 3.8 | 2.6 |
| Lanes and trees, with compression and hashes | | 4.6 | 4.2 | 3.3 |
| Votes, statements, recipes, the loop and the rest | 2.1 | 6.7 | 6.3 | 6.2 |
| **Total** | **80.8** | **84.5** | **74.4** | **65.3** |
| The report's CPU per block, with signers and what profiles miss | 97.9 | 101.6 | 88.4 | 78.0 |
| Writes; kB per block | 225; 1,059 | 171; 616 | 173; 623 | 131; 577 |

So the first guess was wrong: without faults, the mesh costs about as much as the relays. It saves on sockets and RPC, and loses on signatures, which it verifies
every 200 ms (7.8 µs each) instead of once per block (5.8 µs). Allocation is 6% of the total, collection 3%, and the decoding of batches 2%.

At 260 nodes in virtual time, a node sends 157 packets a second: 53 with batches, 36 with its own votes, 28 with forwarded ones, 22 with submissions and
replies, 15 statuses and 3 recipes. That model charges 85 ms per block at server costs.

## Why a shortage became a collapse

A temporary patch made all virtual processes queue for one set of cores, and counted packets by their first message. That reproduced the collapse:
260 nodes on 26 cores hold the pace until the killed primaries return, and then stay near 0.5 blocks/s.

1. **No node saw the shortage.** Its load is its own CPU time, about 5% of two threads. The overload delay comes from pings, which a link with statuses sends once a minute.
2. **Slow blocks started rounds of statements.** With their identities they reached 100 packets per node and second, and a signature per node and round.
3. **Fixed timeouts took late data for lost data.** Subscriptions rose fivefold, and the bytes of batches by half.
4. **Dead lanes circulated, also without a shortage.** A node followed a dropped lane again at any announcement, announced it, and displaced another. At 62 nodes that
   still cost 20 to 35 withdrawals per node and second, 45 s after the kill.
5. **Clients multiplied the load.** After 3 s without an answer they resubmit all of a node's pending transfers elsewhere, and the lanes carry them again.

## Decision

The event loop measures how late it wakes for its timer while it is idle. Each millisecond of the mean above 1.5 ms adds 1 to a *slowdown*, up to 3, which then decays by a
tenth each second. [The design page](../../docs/design/mesh-and-lanes.md#load) lists what it lengthens. At about 85% utilization of four cores, the mean was 1 to 5 ms.
A dropped lane is followed again only once a peer offers a later batch.

Not built: the kernel's run-queue statistics, which exist only on Linux. A higher `Load` on a starved node would lower the lanes' rate and refuse a load that the host can carry.

## Options

Virtual time with shared cores, at server costs, one run per row. Each row includes those above it, except as stated. First, 62 nodes on 5 cores, with the first 80 s of `jisoo.json`:

| | Blocks/s | CPU per block, ms | Writes | p99 of a transfer, s | Unanswered | Resubmitted |
|---|---|---|---|---|---|---|
| Before | 0.76 | 102 | 270 | 38.1 | 59,014 | 122,771 |
| Only the end of dead lanes | 0.79 | 98 | 251 | 34.9 | 43,887 | 98,396 |
| Only the slowdown: submissions, repairs and the echo timeout up to ×4; seals up to 400 ms; votes and statuses ×2 | 0.96 | 72 | 165 | 6.0 | 12,240 | 14,411 |
| Both | 0.97 | 71 | 152 | 5.0 | 5,404 | 14,424 |
| Statements and routes slow down too, and the withdrawal of a stalled lane waits for a packet | 0.99 | 68 | 135 | 4.7 | 6,496 | 6,064 |
| Submissions ×2, seals up to 300 ms | 0.97 | 71 | 142 | 4.1 | 3,203 | 6,872 |
| **Chosen: all that a client or vote waits for ×2, the echo timeout ×1.5** | 0.94 | 73 | 148 | 4.4 | 476 | 7,291 |

The last row gives up a little CPU time for answers. With a fourfold echo timeout, a submission to a killed owner was repeated only after 2.8 s: on real processes that
left 1,613 transfers unanswered, against 176 without any slowdown.

260 nodes, with the kill of all primaries:

| | Cores | Blocks/s | CPU per block, ms | Writes | p99 of a transfer, s | Unanswered | Resubmitted |
|---|---|---|---|---|---|---|---|
| Before, 40 s | 24 | 0.75 | 111 | 278 | 10.0 | 14,768 | 47,880 |
| Only the slowdown, which **failed** too | 24 | 0.70 | 113 | 263 | 14.1 | 32,311 | 64,914 |
| Before, 45 s | 26 | 0.78 | 113 | 277 | 7.5 | 9,046 | 32,939 |
| The fifth row above, 45 s | 26 | 0.98 | 77 | 142 | 4.5 | 3,287 | 5,910 |
| **The chosen row, 85 s, also with the cut and the power loss** | 26 | 0.99 | 78 | 148 | 3.9 | 856 | 7,760 |

## Real processes

50 nodes (40 validators) and the load generator on four cores, which is under 80 ms per node and second. 45 s with a kill of all primaries, alternated.
Other programs used those cores at times.

| Two runs each | Blocks/s | Tx/s | CPU per block, ms | Writes | p99 of a transfer, s | Resubmitted | Pace |
|---|---|---|---|---|---|---|---|
| Relays | 0.80, 0.80 | 2,663, 2,691 | 90, 91 | 224, 233 | 13.7, 13.1 | 75,472, 82,904 | Failed |
| Mesh before | 0.98, 0.98 | 2,259, 2,155 | 77, 77 | 178, 184 | 11.3, 12.9 | 643, 872 | Failed |
| Mesh after | 0.91, 0.98 | 2,823, 2,865 | 80, 75 | 151, 140 | 5.7, 5.1 | 27,591, 16,339 | Held |

The earlier mesh refused almost nothing here, so the load generator had probably fallen behind its schedule. With 42 nodes, the earlier mesh held the pace
(88 ms, 184 writes), and the relays did not (0.87 blocks/s). The collapse of 260 nodes did not appear at this size, except when under 50 ms were left for a node.

## Latency in virtual time

No node's slowdown left zero, since each has its own cores. 62 small machines, with a kill of all primaries, from 5 to 40 s: the p99 of a transfer was 2.1 s before
and 1.7 s after, and that of acceptance 0.87 and 0.60 s. The medians were equal. In the first 7 s of a chain, seven seeds had 0 to 938 refusals before, and 443 to 2,052
after. Whether that is more than noise is open.

## Remaining work

[A later profile of 260 nodes](cpu-per-block.md) corrects the one above. At that size, votes cost 9 ms and sockets with the scheduler 23, so the mesh is not as cheap as the relays.

- **The model with shared cores predicted a pace that real nodes miss.** It leaves out the load generator and the kernel's fair scheduling.
- **The goal of 70 ms is not met.** Real processes take 75 to 82 ms in a slowdown, and 88 without. Signatures and execution are 40% of it.
- **A slowdown costs latency:** the median acceptance rises from about 0.3 s to 0.4 to 0.9 s.
- **Virtual time cannot share cores,** so no scenario covers the slowdown. Only unit tests do.
- **The overload delay still lacks samples on the mesh.** Statements follow the slowdown, but dials and the signer's pings do not.
- **Route announcements take 20 to 60 packets per node and second** for over 20 s after a kill.
- **Resubmitted transfers cross the lanes again.**
