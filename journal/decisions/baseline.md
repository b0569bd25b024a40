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

## On an idle machine

These runs of the tag were made after most of the work, one of each, on an otherwise idle machine of the same type.

| Scenario | Verdict | Blocks/s | CPU-s per node and block | Decision p99, ms | Signing p99, ms; refused; unanswered | Largest node, MiB | Worst key |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `jisoo.json`, seed 12 | Passed | 0.93 | 0.096 | 1,616 | 214; 6; 0 | 319 | 100% |
| `seventy-return.json` | Passed | | 0.088 | 1,244 | 175; 103; 176 | 353 | 99.22% |
| `dark-stake.json` | Passed | 0.99 | 0.086 | 617 | 134; 0; 0 | 235 | 100% |
| `steady.json` at 5,000 tx/s | **Failed** pace | 0.73 | 0.147 | 1,028 | 205; 3; 0 | 182 | 100% |

So the first run's 95.16% came from the contention and not from the code. The first and fourth commits of the four returns came
after 2.2 and 7.5 s, 2.0 and 11.1 s, 5.7 and 11.3 s, and 11.0 and 17.8 s.

The tag has no `haltsafe bench signer`. We measured its signer with the driver of `1f34f18`, and with that commit's count of log
syncs, which is the only change to the signer itself:

```sh
git checkout baseline
git checkout 1f34f18 -- internal/testnet/signerbench internal/cli/bench_signer.go \
  internal/signer/control/control.go internal/signer/server/metrics.go
sed -i /LimitThreads/d internal/testnet/signerbench/child.go
go run ./cmd/haltsafe bench signer --duration 2s --runs 3
```

Of its 18 failover rows, run once each, two native ones had a long request: 246 ms with replica `b` killed, and 119 ms with the
witness killed. The other seven native rows stayed under 27 ms. The likely cause is a fault of that driver ([signer-speed.md](signer-speed.md#the-slow-failover-that-was-none)).
