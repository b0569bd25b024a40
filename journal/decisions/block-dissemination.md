# Blocks: erasure-coded shards, not compact blocks

This page describes the first release. [chunk-dissemination.md](chunk-dissemination.md) records what has changed since.

## Problem

Every node needs each 600 KB block. Either the block carries the transactions, or a gossiped mempool delivers them beforehand and the
block lists short IDs.

## Options

`experiments/dissemination` runs 260 processes at 3,000 transactions a second. Latency ends when a node holds every transaction of the
block. Verifying the block's signatures costs the same in both designs and is left out.

- `-design erasure` is the product: transactions go to the next two proposers, and the block travels as 8 + 8 shards.
- `-design compact` is that design at its cheapest. Each transaction reaches each node exactly once, through one relay, unchecked. The
  block is 8 bytes per transaction. Nothing repairs a lost transaction.

Three rounds of 6 heights, alternated, on the shared 32-core machine, whose other load grew during the third:

| Design | CPU per node and block, ms | Messages | KiB received | Busiest sender, MiB | Latency p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Erasure | 17.2, 15.6, 17.0 | 34 | 1,180 | 19 | 64, 52, 128 | 148, 91, 294 |
| Compact | 18.8, 18.5, 18.6 | 80 | 730 | 12 | 17, 20, 37 | 56, 56, 107 |

## Decision

Compact blocks won on latency, by 30 to 90 ms, and on bytes. That was not the expected result. Erasure coding was kept:

- It uses 8 to 16% less CPU here, and CPU is what limits the main job.
- Its figures already include tolerance of any 8 lost relays. In the compact design one dead relay withholds a sixteenth of the
  transactions, so every block needs a repair round trip. Sending each transaction twice would remove its advantage in bytes.
- In the compact design every node stores every pending transaction, valid or not, or else checks it in small batches.

Where uplinks and not cores are scarce, compact blocks deserve another look.

## The relay's uplink

With 500 validators on 256 one-core machines the chain made 0.73 blocks a second. The time from proposal to polka grew by 0.1 ms per
transaction: a relay pushed 42 MB per block through a link of about 70 MB/s. Three changes went in together, so their separate gains
are unknown: 48 relays instead of 32, 12 of the 16 shards per node where there are lanes, and a different order of recipients for
each shard. The busiest relay then sent 20 MB per block, and the chain made 0.97 blocks a second (one run each).

## Resending a backlog

The mempool first resent up to one block's worth of pending transactions per node, every two blocks. In a run of `jisoo.json` on a busy
host (32% steal time, read just after the run), the chain fell to 0.45 blocks a second, clients resubmitted 3.6 million
transactions, and the bytes per node and block rose from 1.4 to 2.4 MB. A node now resends about three times what it last got
committed while blocks are large. The gain under that overload has not been measured.
