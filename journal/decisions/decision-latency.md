# Decision latency: when to verify transactions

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

## The first decision, and why it was wrong

We chose a thread with nice +15, started as soon as the block was valid (commit cfee777). It won on the benchmark, where every
competitor of that thread is another node's vote.

Then the promise check saw two halts take 40 s to resume on a saturated host, and named the thread as a suspect. We ran four
validators at 3,000 tx/s on two cores, beside six busy loops. One run each, all four at the same time on different cores:

| Nice increment | Blocks a second | Transfers a second | Decision p99, ms |
|---|---|---|---|
| 0 | 0.96 | 2,856 | 378 |
| 4 | 0.64 | 2,139 | 692 |
| 7 | 0.40 | 1,335 | 1,413 |
| 15 | 0.08 | 215 | 3,359 |

It is a priority inversion: once the block is decided, the whole node waits for its least important thread. A backup job on a
validator's machine would have done the same.

Repeating the work at the normal priority after 2 s did not cure it (0.12 blocks/s, against 0.08). The starved thread keeps one of
the runtime's processors, and probably holds up the garbage collector too. Raising the thread's priority again needs a privilege.

## Decision

No thread has a lowered priority. The checks start at the decision, or 100 ms after the node's own precommit if the decision has
not come by then. On a fast network that is "after the decision", which had the best latency above. On a slow one the checks
overlap the wait for the precommits.

## The signing requests of 10 s in `jisoo.json`

They are not a delay in the node or the signer. We ran that scenario's last cut, which leaves `dc-a` with one replica of three for
10 s, and read the history. Every request above 4 s was a primary's prevote, 28 in all, and each ended within 2 s of the cut's end.
No majority was reachable from there, so waiting was the only safe answer. The standbys voted meanwhile.

## Is the delay only for the benchmark machine?

We replaced it by a rule without a timer: start at the prevote if the node had no idle time before the proposal, and otherwise at the decision (`bfbf230`).
On 260 one-core machines at 3,000 tx/s, the median node then finished executing about 50 ms after its decision, against about 30 ms with the delay. One run each,
in builds that differ in other ways. The delay already hides most of the checks there, so it stays.
