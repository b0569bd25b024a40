# Final measurements

The current figures are in [docs/performance.md](../../docs/performance.md). This entry has three rounds of measurements, the latest first.

## Third round

- **The second round's slow failovers came from the benchmark**, not from the signer ([signer-speed.md](signer-speed.md#the-slow-failover-that-was-none)).
  We had put them in the README as a limit. Running one row by itself would have shown it in a minute.
- **Speed work brought in a double signature**, which the simulator cannot find: its adversary forges no bundles. A reading of the diff found it
  within minutes ([resume-after-halt.md](resume-after-halt.md)).
- Against the second round (`12970ed`, not alternated): CPU per node and block went from 0.063 to 0.068 s to 0.060 to 0.062, the fourth commit on own disks from 6.0 s to
  4.5 to 5.3, and the one-node privval p99 from 16.5 to 18.5 ms to 14.6 to 15.4. The slowest restored return did not improve: 8.7 s against 8.1 to 9.0, although the
  shortened copy that we tuned on gave 5.3 to 6.5.
- One run of three at 5,000 tx/s fell to 0.96 blocks/s, with a signing p99 of 555 ms and no steal time. We did not examine it. At `cde148c` one run of 40 s held 7,000 tx/s.
- `jisoo.json` ran on the slower machine this time, at 0.085 to 0.090 CPU-s. The second round had 0.065 to 0.074 s and 178 to 195 MiB on the faster one.
- CometBFT's earlier runs, apart from ours: 0.39 and 0.36 CPU-s; 0.17 and 0.11 blocks/s with 30% dark; first commits after 3.3, 7.8 and 10.2 s, and fourth after 13.2, 19.9 and 27.5.

## Second round

- **The tag did better on an idle machine than we had reported**: 100% of the blocks in `jisoo.json`, and 0.99 blocks/s with 30% dark
  ([baseline.md](baseline.md)). What the later work gained is CPU, memory, the highest rate and the signer's latency.
- **CometBFT at 3,000 transactions a block cost 0.36 to 0.39 s per node and block, not the 0.22 s of the separate run on 24 cores**,
  at the same 2.4 to 2.6 s a block. It keeps every core busy, so its cost per block may follow the core count; we did not test that.
- **An idle virtual machine is not always one.** The hypervisor withheld 27% and 33% of the CPU time in our first CometBFT runs of
  `dark-stake.json` and `seventy-return.json`. We repeated both for that reason, and list all runs. It withheld 3% in `jisoo.json`
  on seed 12, the most expensive of the three seeds.
- **Keys still miss the first block after the operator's silent rollback** in `seventy-return.json`: four, at height 114. Not examined.
- **Two of nine native failover cases had one request far over the target**: 313 ms with the witness killed, and 453 ms with `b` frozen.
  The first round's 27 runs stayed under 28 ms, but the tag also had two such cases. A repeat on the shared machine (17% steal time) shows that they
  are no outliers: in all three runs that killed `b` or the witness the p99 was 439 to 481 ms and the rate fell from about 4,400 to 730 to 1,230 a second,
  while the other native cases had a p99 of 36 to 53 ms. Nothing was refused or unanswered. `b` frozen did not recur. The delay is near two of the
  node's 250 ms retries, so one guess is a certificate or a forward that only a retry supplies since nodes ask one holder first. It is not profiled or fixed.
- The signer was slower than at `edc5e9f` on another virtual machine: a two-node p99 of 11.0 to 11.5 ms against 9.6 to 10.7, and 48,400
  to 51,300 signatures a second against 50,800 to 60,400. The two commits were not alternated.
- `steady.json` ran twice on the final code and once at the tag, not the three alternations that we had planned.
- `seventy-return.json`, `dark-stake.json` and 5,000 tx/s ran once on the final code.
  The two scenarios of 1,000 validators did not run on it.
- `migration-600.json` passes even when its migration does not finish, because it checks only liveness. That happened on the shared machine.
- Alternated three times, `f215e86` against `3f9a539`: importing 600 keys took 2.8 to 3.3 s against 2.2 to 2.7, and migrating them 5.5
  to 5.8 s against 3.1 to 3.3. The setup guide took 124 s (one run, 118 of them for credentials) against 4.9 to 5.1.

## First round: surprises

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

## First round: steal time decides the verdict

| Scenario | Commit | Conditions | Blocks a second | CPU-s per node and block |
|---|---|---|---|---|
| `jisoo.json` | `ed414b0` | Shared machine | 0.95, passed | 0.092 |
| `jisoo.json` | `0bcb440` | 20% steal time, seven fuzzers | 0.61, failed | 0.139 |
| `jisoo.json` | `cf2cfc8` | 14 to 26% steal time | About 0.75, stopped at 75 s | |
| `jisoo.json`, three seeds | `f2b5623`, `e2333cd` | Idle machine | 0.98 to 0.99, passed | 0.082 to 0.089 |
| `dark-stake.json` | `85a3257` | 16 to 19% steal time | 0.65, failed | 0.144 |
| `dark-stake.json` | `d157751` | Idle machine, after that failure | 0.98, passed | 0.092 |

The commits differ too, so the table suggests the cause and does not isolate it.

## First round: the runs

### Runs of `steady.json`

The last three rows ran alternately; the first is a later single run. Haltsafe refused no transaction and no signing request, and left no signing request unanswered.

| Engine | Seeds | Blocks/s | tx/s | CPU-s per node and block | Decision p50, ms | Decision p99, ms | Signing p99, ms | Largest node, MiB |
|---|---|---|---|---|---|---|---|---|
| `e2333cd` | 11 | 0.98 | 2,938 | 0.079 | 230 | 329 | 115 | 118 |
| `55cedc2` | 11, 12, 13 | 0.98 | 2,935 to 2,937 | 0.083, 0.082, 0.081 | 309, 292, 298 | 420, 396, 410 | 159, 159, 162 | 134, 133, 135 |
| `baseline` | 11, 12, 13 | 0.98 | 2,934 to 2,935 | 0.085, 0.083, 0.081 | 350, 310, 302 | 513, 440, 433 | 160, 160, 143 | 152, 148, 148 |
| CometBFT | 11, 13 | 0.23 | 1,308, 1,460 | 0.656, 0.658 | | | | 313, 335 |

- The alternated runs show no CPU gain over `baseline`. Transaction signatures take about 42 ms of it, and vote signatures 7.5 ms.
- CometBFT does less work: its kvstore application checks no signatures, its keys are files in the node, and it runs 200
  processes with no standbys. It was overloaded: of 180,000 transactions offered, 58,224 and 49,675 were refused or could not be
  sent, and its blocks held about 6,000.

### Runs of `jisoo.json`

| Commit, machine | Seed | Verdict | Worst key | Blocks/s | tx/s | Largest node (limit 300 MiB) | CPU-s | Decision p99, ms | Signing p99, ms; refused; unanswered |
|---|---|---|---|---|---|---|---|---|---|
| `f2b5623`, idle | 12 | Passed | 100% | 0.98 | 2,982 | 266 | 0.089 | 903 | 139; 9; 0 |
| `e2333cd`, idle | 13 | Passed | 100% | 0.99 | 2,987 | **303** | 0.083 | 761 | 117; 4; 0 |
| `e2333cd`, idle | 14 | Passed | 100% | 0.99 | 2,985 | 295 | 0.082 | 812 | 116; 3; 0 |
| `cf2cfc8`, 14 to 26% steal time | | Stopped at 75 s, below pace | | 0.75 | | | | | |
| `0bcb440`, shared, 20% steal time | | **Failed** pace | 99.07% | 0.61 | 2,053 | 310 | 0.139 | | |
| `baseline`, shared | 12 | **Failed** pace | 95.16% | 0.35 | 2,780 | 471 | 0.224 | 4,654 | 679; 17; 0 |

The verdict does not check memory. The scenario uses 68 to 74% of the 32 cores, and fails its pace when other work or the
hypervisor takes a fifth of them. The longest signing request of each idle run took about 10 s.

### Other runs

| Scenario, commit, machine | Verdict | Result | Decision p99, ms | Signing p99, ms; refused; unanswered |
|---|---|---|---|---|
| `steady.json` at 5,000 tx/s, `e2333cd`, idle | Passed | 0.116 CPU-s, 161 MiB; no transfer refused, 40,180 resubmitted. Higher rates were not measured. | 966 | 135; 1; 0 |
| `seventy-return.json`, `e2333cd`, idle | Passed | Fourth commits after 5.9, 7.7, 9.3, 11.4 s; worst key 99.28%, 228 MiB | 833 | 117; 117; 12 |
| `seventy-return.json`, `b977447` and `c9021e0`, shared | Passed | Own disks 2.3; 8.7 s and 2.5; 5.7 s. Restored: first commit after 4.6 to 13.3 s | | |
| `dark-stake.json`, `d157751`, idle | Passed | 0.98 blocks/s and 3,043 tx/s in the pace window, 0.092 CPU-s, 175 MiB, worst key 100% | 587 | 98; 0; 0 |
| `dark-stake.json`, `85a3257`, 16 to 19% steal time | **Failed** pace | 0.65 blocks/s, 2,269 tx/s, 0.144 CPU-s, 198 MiB, worst key 100% | 921 | |

### Separate machines

Earlier commits did worse: 500 validators failed the pace at 0.73 blocks/s (`a8b2c5f`), and 1,000 never committed a block on 252
machines (`dd7bd0a`) or, with `thousand.json`, on one 32-core machine (`75650c3`). That last run had not been repeated since the
fix. Vote signatures alone cost 33 core-seconds a block at 1,000 validators, so one such machine cannot hold a block a second.
