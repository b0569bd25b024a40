# Final measurements

The figures are in [docs/performance.md](../docs/performance.md). Failed runs are listed beside the later ones.

## Surprises

- **No CPU gain over `baseline`.** Alternated three times on an idle machine, `steady.json` cost 0.081 to 0.085 s per node and
  block at the tag, and 0.081 to 0.083 s at `55cedc2`. The tag's 0.224 s in [baseline.md](baseline.md) is `jisoo.json` under
  contention, with 8,000 transactions a block. We did not run `jisoo.json` at the tag on an idle machine, so that row of the
  manual does not show what the code gained. Decision p99 did fall, from 433 to 513 ms to 396 to 420.
- **The alternated runs predate the removal of the low-priority verifier** ([decision-latency.md](decision-latency.md)). One
  run after it gave 0.079 s and 329 ms, on another virtual machine, so we claim no gain from it.
- **CometBFT cost 0.66 s per node and block, not 0.22.** With 3,000 tx/s offered regardless of progress, its blocks grew to
  about 6,000 transactions and 4.3 s. Its throughput, 1,308 and 1,460 tx/s in two runs, is near the earlier 1,250.
- **One seed in three exceeded the memory limit**: 303 MiB against 300, after 266 on the first seed. The report passed, since
  the checker does not judge memory. We did not profile that run.
- **In `seventy-return.json` six keys missed one block**, height 110, after the return in which all of the operator's processes
  were silently rolled back. [commit-during-halt.md](commit-during-halt.md) has the likely cause.

## Steal time decides the verdict

| Scenario | Commit | Conditions | Blocks a second | CPU-s per node and block |
|---|---|---|---|---|
| `jisoo.json` | `ed414b0` | Shared machine | 0.95, passed | 0.092 |
| `jisoo.json` | `0bcb440` | 20% steal time, seven fuzzers | 0.61, failed | 0.139 |
| `jisoo.json` | `cf2cfc8` | 14 to 26% steal time | About 0.75, stopped at 75 s | |
| `jisoo.json`, three seeds | `f2b5623`, `e2333cd` | Idle machine | 0.98 to 0.99, passed | 0.082 to 0.089 |
| `dark-stake.json` | `85a3257` | 16 to 19% steal time | 0.65, failed | 0.144 |
| `dark-stake.json` | `d157751` | Idle machine, after that failure | 0.98, passed | 0.092 |

The commits differ too, so the table suggests the cause and does not isolate it.
