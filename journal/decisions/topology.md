# Topology: a few nodes are relays

This page describes the first release. [chunk-dissemination.md](chunk-dissemination.md) records what has changed since.

## Problem

A full mesh has 33,670 connections at 260 nodes and 499,500 at 1,000. Each needs a handshake, buffers and keepalives, because
a cut link or a machine without power sends nothing. The data path also needs any two nodes to be few hops apart: with 8 nodes
per core, every hop waits for the scheduler.

## Options

| Option | Connections at 260; 1,000 | Why not |
|---|---|---|
| Full mesh | 33,670; 499,500 | Built for the direct-vote experiment ([vote-aggregation.md](vote-aggregation.md)). Not run at 1,000 |
| Grid, each node linked to its row and column | about 4,000; 31,000 | Not built. A shard takes three hops, and two of them pass through a single node each, so with 30% dark only half the shards arrive |
| Random graph with flooding | about 1,000; 4,000 | Not built. Four or more hops, and every message arrives several times |
| The heaviest validators as hubs | as chosen | Not built. With equal stake the first 16 can all be down while the chain is live, and a node cannot prove which validator it serves |
| **The lowest reachable node IDs as relays** | 4,024; 61,920 | Chosen first; now [ranked by stake](#ranking-by-stake) |

"Lowest reachable IDs" needs no agreement: a node does not have to know that it is a relay, it just serves whoever connects.
Dead relays are replaced by the next IDs, each side of a partition converges on its own set, and a small network is a full
mesh with the same code. Peer exchange only has to spread the lowest 128 addresses.

The price: a relay uploads 19 MiB per block at 260 nodes and uses about four times the network CPU of another node. And node
keys are free, so an attacker can grind the lowest IDs and censor. We left that open at first, thinking that ranking by
validator needs a new signer message.

## Ranking by stake

It needs none: the admin home holds the consensus keys, and signs each node credential when it issues it.

| Order | Verdict |
|---|---|
| A hash of the ID and a recent block | Not built. IDs are free, so an attacker draws new ones after each block, and every rotation costs a round of handshakes |
| Validators drawn by stake, with a fixed or predictable seed | Not built. Consensus keys can be ground too, and a minimal stake then wins a draw |
| The next proposers | Not built. Fair by stake, but the set changes at every block |
| One node per validator, by descending power | Not built. Nodes that know of a dead primary and nodes that do not would disagree about its standby |
| **Two nodes per validator, by descending power** | Chosen. No input is free, except among equal stakes |

Its weakness is a flat distribution: among 200 equal validators, 8 with a little more stake take all 16 relays. The load of relaying also
moves to the largest validators.

A seed's rank is unknown until its record arrives, so seeds are now dialed in the configured order instead of by ID.

40 validators and 52 nodes, with `jisoo.json`'s network, 1,000 transactions a second, a kill of the primaries and a cut between the sites, for 40 s.
49e1d39 and 10190cf ran side by side on seeds 1 to 3, on a host with a load average above 100, so only the comparison means anything.

| | Lowest IDs | By stake |
|---|---|---|
| Worst key | 100% in all | 100% in all |
| Decision p50, ms | 331, 340, 322 | 338, 324, 343 |
| Decision p99, ms | 720, 677, 567 | 726, 660, 626 |
| CPU per node and block, ms | 70.3, 69.7, 73.1 | 69.4, 72.4, 75.0 |

The two were not compared at 200 validators or on an idle machine. An endorsed record costs three signature checks instead of one.

## What failed

The runs are `experiments/dissemination -design aggregated -nodes 1000 -validators 1000` on the shared 32-core machine, once each,
except where stated. There were 48 relays at that size then ([block-dissemination.md](block-dissemination.md) says why there are 64).

1. **The first start of 1,000 nodes collapsed.** A dial counted as failed after one second, and the node tried the next ID. The
   relays were merely busy with 1,000 handshakes each, so every node dialed more of them. After 30 s there were 125,000
   connections instead of 47,000, still rising, and no height completed. Now a node has at most 8 promising dials, a TCP
   connection counts as alive until its handshake times out, replacements are paced at four a second, and a process computes one
   handshake at a time, so that it keeps serving its other links. The count then settled near 48,000.
2. **Then the idle network used about 26 cores.** Keepalives on 48 links, round-trip probes and repair at 4 Hz cost 200 to
   300 µs a message with 1,000 processes evicting each other's caches. The intervals now grow with the relay set, so a node's
   idle rate is constant. With that and a 3 s block interval, every node completed every height, at 45 ms of CPU per node and
   height, 62% of it vote signatures. These two changes were not measured apart.
3. **Aggregators were chosen by index into the relay list.** Two nodes whose lists differed in length then chose unrelated
   aggregators, exactly when a fault made the lists differ. Found by reading, and replaced by rendezvous hashing.
4. **On 256 one-core machines, relays drowned in repair.** Each had a quarter of a core, sent 15,000 messages a second and grew
   to 1 GiB. Nodes republished all their votes every 2 s during the first halt proof, and an aggregator forwarded each minority
   vote again to 48 relays. Stalled nodes also kept sending inventories to a relay that was seconds behind, and each stale one got
   a full answer. Now a vote is published and forwarded once, a peer has one inventory in flight, an answer holds only the last
   ended round and what follows, and answers have a byte budget.

The common cause of 1, 2 and 4: a timeout that reads "slow" as "lost" and reacts with more work. The repair delay now follows
the measured time to a quorum for the same reason.

## Memory of a relay

In `jisoo.json` the largest node reached 290 MiB against a limit of 300, while the median was about 75. The 16 largest were the
16 relays. The first guess was the send queues toward silent peers, but they share one copy of each shard. Heap profiles taken at
the peak (90 to 106 MB live, which the garbage collector doubles) showed:

- 31 to 45 MB of send buffers in the link emulation, one shard copy per peer. A real network keeps those in the kernel.
- Up to 16 MB of pooled 128 KiB frames, each holding a 200-byte vote that waited for the gossip mutex. Small messages now use a
  1 KiB buffer of their connection.

Limiting the emulation's buffers during a cut and pooling them gained little: 230 MiB before, 194 to 225 after, on a 22 s cut scenario.
Mapping them outside the Go heap gave 201 MiB against 253 on a 40 s scenario with a cut and a power loss. That was one run each,
on a host with 22% steal time, where neither kept its pace.

Later heap profiles, at 190 to 210 MiB, showed that those mappings of 512 KiB became resident in full as connections took turns with
them, and that catch-up responses outgrew them onto the heap (16 to 36 MB). The emulation now queues in chunks of 128 KiB. The
signature verifier also stopped allocating 1 MB a block. What remains of a relay's 200 MiB on an overloaded host: 28 of program
text that all processes share, 42 to 58 mapped outside the heap, and twice a live heap of 32 to 54 MB. Of that heap, 13 to 21 MB are
the 132 KiB buffers of writers that are blocked by a cut or, we suspect, wait for a lock of the emulation.

## At 10,000 validators

Relays stop at 64, so each would hold 10,000 connections and upload 140 MB per block. That needs a second tier of relays. Before
that, vote signatures become the limit: 17,000 a block, about 0.3 s on every node, which needs aggregate signatures.
