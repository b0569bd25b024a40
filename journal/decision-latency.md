# Decision latency: verify transactions at a low priority

## Problem

The first full-size `steady.json` kept its pace, but took 519 ms at p50 and 840 ms at p99 from proposal to decision, against a
target of 500 ms at p99. The work before a decision is about 20 ms per node, which is 165 ms for 260 nodes on 32 cores.

A node started its 43 ms of transaction signature checks when it precommitted. The first nodes to get there filled all cores, and
the others' validation, signing and vote handling queued behind them in the kernel.

## Options

`steady.json` cut to 25 s, one run each, on the shared machine with other load present:

| Variant | Decision p50; p99, ms | Signing p99, ms | Blocks a second |
|---|---|---|---|
| Start at the precommit | 519; 840 | 266 | 1.00 |
| Start after the decision | 258; 356 | 102 | 0.96 |
| At the precommit, on a `SCHED_IDLE` thread | 291; 761 | 83 | 0.96 |
| At the precommit, on a thread with nice +15 | 280; 382 | 89 | 1.00 |

Starting after the decision is the simplest, but leaves the cores idle during link delays, which `jisoo.json` cannot afford. The
idle class was expected to win and had twice the p99. The likely cause, not confirmed, is that a fully starved thread holds up its
process's garbage collector.

## Decision

The checks run on a thread with nice +15 (`internal/platform/lowpriority`), and start as soon as the block is valid. The mempool's
small batches stay on the calling goroutine, since a client waits for them.
