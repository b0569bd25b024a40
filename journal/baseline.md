# Baseline

The tag `baseline` is commit `c823bc17ef993cbeed4d789d05cf45bfaf27a603`, the first that ran `scenarios/jisoo.json` from
start to finish. It already had claims, the halt proof and migration, because the signer was designed for them from
the start; the provisional cold-start rule was never written.

## The first run

32 virtual cores of an AMD EPYC (Zen 5), 260 nodes and 143 signers. Compilers, model checks and small networks ran
beside it and took about a third of the machine, so this is a run under contention, not a fair timing.

| Measure | Result |
| --- | --- |
| Conflicting signatures; forks | 0 of 26,909; 0 |
| Probes | 4,800 conflicting requests, none signed |
| Worst key | 95.16% of blocks, longest missed run 2 |
| Pace | **failed**: 0.35 blocks/s, 2,780 transfers/s |
| Sign latency | p50 116, p99 679 ms; 17 refused, 0 unanswered |
| Proposal to decision | p50 1,687, p99 4,654 ms |
| CPU | 0.224 s per node and block, at about 8,000 transactions a block; host 96% |
| Largest node | 471 MiB |

The load arrives whether or not the chain keeps up. Once a block took longer than a second, the next one was larger
and took longer still, until blocks reached the 2 MiB limit of 10,161 transactions. Senders then resubmitted 828,167
transactions. Five of the six missed blocks had only precommits that were signed in time but reached the next proposer
after its window had closed.

A system-wide profile of `steady.json` on nearly the same code put 52% of the nodes' CPU in transaction signatures
(half of that in point decompression), 9% in vote signatures and 5% in SHA-256.

## A wrong guess about measuring

We ran the network under `nice -n -10` and took it to be protected from the other work. The kernel had
`sched_autogroup_enabled=1`, under which a nice value orders only the tasks of one login session. With the priority on
the scheduler group instead, `steady.json` went through at 0.90 blocks/s and 0.094 s per node and block on the same busy
machine. Later comparisons with this commit were made on an otherwise idle one; they are in docs/performance.md.
