# The last check of 0.5.0

The last change of the product is `80ce9662`. It differs from `2c8038c6` only in two fixes of the RPC server, which this check found. Each run is a single one, on a busy 32-core machine unless stated.

| Check | Product code | Result |
|---|---|---|
| The record of clients, seeds 52000 to 52019, by a model that wrote none of the code | `2c8038c6` | All 1,365,445 accepted transactions committed, with no fork or double signature. 14 seeds had no report |
| The 125 reproductions of the bugs of 0.4.0, [adapted](reproductions-on-fifth-release.md) | `2c8038c6` | 120 pass. Five show known issues: results over 95 MiB, many small transactions, a revoked node, a second migration after a restore, and a large undelegation |
| The 216 of 0.2.0 | `2c8038c6` | 210 pass. Four show known issues or limits, one has a trigger that is now refused, and one found [a halt](../bugs/replica-absent-at-launch.md) |
| `scripts/scenarios.sh DIRECTORY small` | `80ce9662` | All 60 pass. Of the large ones, only `jisoo.json` ran |
| `haltsafe simulate --first-seed 700000 --seeds 30000` | `451e2788` | No double signature or fork. Seed 713483 stalls, which is a known issue |
| The README's two commands, in a fresh clone on two cores, without root | `80ce9662` | The network commits, and the tests pass in 572 s |

`.ci/run` has the upgrades from all four releases. The check was not clean: it found [shifted pages](../bugs/pages-shift-after-lost-index.md) and [lost events](../bugs/resubscription-at-limit.md), which are fixed,
and the halt, the stall and [a second execution](../bugs/proxy-restart-in-held-block.md), which are open.

## The record's reports

The checker detected all 29 kinds of planted violation. No seed was repeated.

| Seed | Report | Cause |
|---|---|---|
| 52002 | A node refused four submissions in a rolling restart | Probably the known issue of slow handshakes. The cores were saturated |
| 52003 | A follower took 39.8 s to recover | Probably the host, which had no idle CPU and about 90% of I/O pressure |
| 52004 | A commit 5 s into a halt | The checker dated it at a client's first sight. Five logs have it 0.4 s after the stop |
| 52004, 52017 | A key was `missing`, or missed eight blocks of 400 ms | Its site had an injected delay of 400 ms each way, which the checker does not count as a fault |
| 52008 | Keys were `not signing`, but in every commit | The status was true, and the chain made no block meanwhile |
| 52011 | Two nodes were ready 15 s after the last commit | They had just fetched that block, as the manual describes |

## The main job

`jisoo.json` alternated with the baseline on an otherwise idle 32-core machine. The first comparison failed its pace checks, since the hypervisor withheld up to a fifth of the CPU time. It was repeated once,
and [the manual](../../docs/performance.md#200-validators-on-one-machine) has those figures. This is the first:

| | `2c8038c6` | Baseline, `c823bc1` |
|---|---|---|
| CPU seconds withheld | 786, 442, 568 | 1,323, 480, 524 |
| Worst key, % | 100, 100, 100 | 99.0, 100, 100 |
| Blocks/s | 0.71, 0.83, 0.77 | 0.56, 0.85, 0.95 |
| Submission to commit p99, s | 24.0, 7.6, 19.7 | 13.3, 7.5, 3.5 |
| CPU per node and block, ms | 128, 108, 118 | 158, 99, 89 |
| Refused submissions | 105,857, 15,382, 130,996 | 0, 0, 0 |
| Unanswered submissions | 7,314, 3,290, 1,489 | Not counted |

**What the fixes cost,** together with all other changes since the baseline, in the second comparison: 15% more CPU time for a whole run, signers that use 5.8 ms for each node and block instead of 2.5,
a median from submission to commit of 1.6 s instead of 1.2, and about 2,000 refusals where there were none. The p99 of a signature is 408 to 558 ms instead of 223 to 369, but the slowest takes under 0.8 s instead of 10.
With less CPU time to spare, 0.5.0 seems to lose its pace sooner on a starved host.
