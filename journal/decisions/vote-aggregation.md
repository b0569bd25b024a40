# Votes: aggregated, not sent to everyone

This page describes the first release. [chunk-dissemination.md](chunk-dissemination.md) records what has changed since.

## Problem

Sending each vote to every node takes one hop, but at 260 nodes it is 520 messages per node and block, and at 1,000 it needs a full
mesh. Aggregation takes three hops: voter, aggregator, relay, subscriber.

## Options

`experiments/dissemination` runs 260 processes with the stake of `jisoo.json`, real TLS and signatures, and no consensus, signer or
disk. All nodes prevote at the same instant, precommit on a polka, and stop the clock at the commit. Both designs verify one batch per
step, heaviest first. The direct design has no repair and no reachability, which favors it. Three rounds of 6 heights, alternated, on
the shared 32-core machine, whose other load grew during the third:

| Design | CPU per node and block, ms | Messages received | Latency p50, ms | p99, ms |
|---|---|---|---|---|
| `-design direct` | 34.8, 34.7, 38.1 | 521 | 311, 406, 754 | 435, 589, 2,043 |
| `-design aggregated` | 14.0, 14.1, 14.1 | 28 | 80, 94, 122 | 118, 223, 200 |

In its third run the direct design left 617 of 1,560 heights incomplete. With 8 nodes per core, one hop of 520 messages takes longer
than three hops of a few. On separate idle machines direct votes should be faster by two local hops; that was not measured. With a
third of the nodes 88 ms away (`-wan`), one earlier run of the aggregated design took 131 ms at p50 and 169 ms at p99.

## Decision

Aggregate. The details, and why:

- **Four aggregators per step**, so that 30% of the nodes falling silent takes all four in under 1% of the steps. The next four get
  the votes 300 ms later.
- **An aggregator sends to the relays, not to every node.** At 1,000 validators a bundle is 43 KB, and one aggregator would upload
  43 MB per step. The extra hop is short, because one of a node's two feeders is near it.
- **Every hop verifies before it sends.** That adds a batch to each hop, but an invalid signature then convicts its sender. The cost
  shows at 1,000 validators on quarter cores, where a step took 360 ms against 160 ms at 500.
- **Late precommits go only to the next two proposers**, who also ask the relays for any that are missing. Everyone else sees them
  in the next block.

## What is left

Signatures are about 40% of the 14 ms. A bundle holds the first votes to arrive, about 135, although the 35 heaviest validators are
a quorum. Delaying the prevotes of light validators would save an estimated 2 ms per node and block, but would make a quorum wait for
distant heavy ones. It was not built. Verifying votes with `internal/signature` instead of the library's batch verifier gained nothing
up to 135 signatures (3.0 against 3.2 ms) and 16% at 667. Votes now use it, for its fewer allocations
([thousand-validators.md](thousand-validators.md)).

We also tried to get the heavy validators' prevotes first without delaying any: relays sent every shard first to the validators with
more than the mean power. On a saturated host the order did not survive the kernel's run queues. Vote verification in gossip took
9.4% of all CPU against 9.2% before, one profile each, and the change was dropped.
