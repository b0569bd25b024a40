# How much a proposer puts in a block

## Problem

Transactions arrive whether or not the chain keeps up. The first proposers took everything in the mempool, up to
`max_block_bytes` (2 MiB, about 10,000 transfers). On a saturated host that is unstable: a block that takes 2 s leaves
6,000 transactions for the next, which takes longer again.

We saw it twice. The baseline run of `jisoo.json` settled at 10,161 transactions and 3 to 5 s a block, and lost
precommits because they reached the next proposer too late. And in `seventy-return.json` the backlog of a 20 s halt
made blocks of 2.5 s, so the fourth commit came 6.4 to 7.3 s after the first.

## Options

| Option | Verdict |
| --- | --- |
| Lower `max_block_bytes` to 1 MiB | Not built. It caps the chain just above 5,000 tx/s for good, on any hardware, and leaves no room to drain a backlog at that rate. |
| Limit growth only (1.25 times the last block) | Not built. It delays the collapse by a few blocks, but never shrinks a block. |
| Scale by the last block's duration, with a floor | Chosen. |

The limit is the last block's size times `interval / duration`, at most 1.25 times that size, and never below a third
of `max_block_bytes`. The duration is this node's own, from the block's arrival to the end of its execution, so it
needs no clock agreement and no state in the header. A halt, a restart or catch-up gives the floor.

The floor matters: a chain whose latency alone exceeds the interval would otherwise shrink its blocks to nothing. The
price is that such a chain stays at a third of the maximum until its operators lengthen `block_interval_ms`.

## A wrong guess

We first argued that the limit was useless. With a fixed cost of 9 core-seconds a block and 15.5 per second of
transactions, the interval at full utilization is 9 / (cores - 15.5) whatever the block size, and large blocks are the
cheaper way to drain a backlog. That is right for throughput, but the figure that counts is the worst key's share of
blocks, and that depends on votes not queueing behind 150 ms of signature checks on every node.

## Result

`jisoo.json` went from 0.35 blocks/s and 95.16% (baseline) to 0.95 blocks/s and 100%, and the largest node from 471 to
290 MiB, one run each. That is not the gain of this change alone: the second run also had scheduler priority over the
other work on the machine (see baseline.md). In that run, the five slowest blocks held 2,971 to 4,143 transactions, and
the chain was back at a block a second ten seconds after the 60 restored standbys had started.

## The floor became a rate

A floor of a third of `max_block_bytes` is 3,426 transfers a block. Once a height takes more than 1.14 s, that is below 3,000 a
second, and the backlog grows without bound, although larger blocks would spread the fixed cost of a height. Clients then resubmit,
which costs more CPU. So the floor now counts per block interval that the last height took, up to two of them.

`steady.json` cut to 40 s under `taskset -c 0-10`, about two thirds of the cores that it needs, on an otherwise idle machine.
Alternated, with `maxFloorIntervals` at 1 and 2. Every run failed its pace, kept the worst key at 100%, refused no transaction, and left no
signing request unanswered (0 to 3 refused):

| Floor | Blocks/s | tx/s | Uncommitted at the end | Resubmitted, thousands | Transaction p99, s | Decision p99, ms |
|---|---|---|---|---|---|---|
| Per block | 0.60, 0.68, 0.78 | 1,931, 2,304, 2,474 | 30,746, 19,521, 17,584 | 190, 122, 107 | 25, 14, 17 | 1,393, 1,109, 1,249 |
| Per interval | 0.68, 0.60, 0.68 | 2,673, 2,556, 2,618 | 2,745, 180, 1,333 | 59, 99, 84 | 7, 10, 11 | 1,224, 1,354, 1,278 |

The price should be fewer blocks a second, though these runs do not separate it from the noise. It is affordable because a
transaction now costs much less ([transaction-signatures.md](transaction-signatures.md)). That change also lifted the highest rate:
with all 32 cores, 5,000 and 7,000 tx/s each held 1.00 blocks a second in the pace window (one run of 40 s each, host 70% and 85% busy).

An earlier attempt at this comparison showed nothing. With 50 validators, their clients and the full load on three cores, both
variants collapsed to 344 to 1,384 tx/s, in blocks that were mostly below either floor, while clients resubmitted 331,000 to 485,000
times in 50 s. Each resubmission to another node is verified there again. Nothing limits that feedback.

## Does overload waste work?

We expected the resubmissions to fill the profile. They do not (`perf record -g` over all processes, one run each, shared machine):

| | 50 validators, 3,000 tx/s, 3 cores | 200 validators, 5,000 tx/s, 22 cores |
|---|---|---|
| Committed in the pace window | 2,049 tx/s at 0.40 blocks/s | 3,667 tx/s at 0.63 blocks/s |
| Resubmitted; refused | 166,000; 0 | 179,000; 0 |
| Transaction signatures, of the nodes' CPU | 38% | 52% |
| All checks of the mempool, repeated ones included | 7% | Under 3% |
| Failed rounds after the start | 0 | 0 |

- On three cores, 65 nodes take about 3.4 s for a full block of 6,853 transfers, so their limit is 2,000 tx/s. Runs fall below that
  through nearly empty blocks in the middle of a backlog. After each, the size limit starts again at 3,426.
- At 5,000 tx/s, most blocks held about the floor's rate of 3,426 transfers a second. That is this entry's trade of throughput for
  block rate. We estimate 4,150 tx/s at 0.42 blocks/s with full blocks.

Two guesses at the cause of the empty blocks gained nothing, and were dropped. Networks of 40 s ran side by side, on three cores each.
Only the figures of one row compare; the first row predates the gradual growth of the floor.

| Guess | Change | tx/s without | tx/s with |
|---|---|---|---|
| A repeat reaches the first of its two proposers too late | Repeat to three | 1,929, 1,850, 1,773 | 2,113, 2,074, 1,830; to four: 1,610, 1,685, 2,010 |
| The same, run again | | 1,532, 1,317, 1,526, 1,520, 1,630 | 1,453, 1,587, 1,469, 1,531, 1,480 |
| The proposer has not yet checked what it has received | It waits up to 200 ms for those checks | 1,655, 1,386, 1,988, 1,713 | 1,650, 1,631, 1,742, 1,830 |

The cause is still unknown. The clients share the three cores, and may stall. With a fourth core for them no nearly empty block came after
the first seconds, but heights took longer, and three runs gave 866 to 1,164 tx/s against 1,229 to 1,374. We did not profile those.

## Does the gradual floor cost throughput?

[Resuming after a halt](resume-after-halt.md) made the floor rise by at most 1.25 a block, and the rows above suggested a loss under overload. We alternated `c5a696b`
with and without that change: `steady.json` cut to 40 s, on 16 cores of the slower machine. Every run failed its pace and kept the worst key at 100%.

| Floor | Blocks/s | tx/s | Decision p99, ms |
|---|---|---|---|
| At once | 0.49, 0.54, 0.51 | 2,597, 2,589, 2,767 | 1,898, 1,986, 1,839 |
| Gradual | 0.54, 0.69, 0.66 | 2,362, 2,745, 2,662 | 1,757, 1,203, 1,434 |

Throughput is the same within the noise, and blocks come sooner.

## An estimate instead of the last size

The limit was 1.25 times the last block, so one congested proposer sent it back to the floor, 14% above the load. Now each node keeps an estimate. A fast
block can only raise it, a slow one lowers it by at most 30%, and a halt resets it. The duration starts at the proposal, so it includes dissemination.

The floor is per block again. We removed its growth, put back half of it, and removed it once more. One run each, with other changes in the same builds:

| Floor on a slow height | Primaries at 10 Mbit/s: blocks/s; tx/s | Offered 10,000 on one host: tx/s | 260 machines at 3,000: blocks/s |
|---|---|---|---|
| Up to twice | 0.56; 2,659 | 3,915 to 4,617 | |
| Up to 1.5 times | 0.56; 2,302, on a noisy host | 2,825 to 3,445, likewise | 0.75 |
| Fixed | 0.81; 2,747 | 2,525 to 3,527 | 0.88 to 0.96 |

A growing floor helps a host that runs 400 processes, where a height has a large fixed cost. On real links each further 100 KB costs about 60 ms, and the chain stays slow.
