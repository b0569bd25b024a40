# The default test run

**Problem.** The README's `scripts/test.sh` took 20 minutes on two cores. The goal is under ten, with no test lost from CI and no longer CI.

The packages' test binaries ran in turn, once, on two cores that other work shared. These dominate:

| Package | CPU, s | Wall, s | Cause |
|---|---|---|---|
| `signer/admin` | 97 | 128 | `TestEveryCommandKeepsItsRulesUnderFaults` takes 56 s |
| `testnet/simulator` | 79 | 136 | `TestQuickSeeds` takes 73 s |
| `signer/safety/lease` | 50 | 48 | Its seeded simulations |
| `signer/session`, `testnet/waitbench`, `app` | 33, 33, 28 | 39, 41, 19 | No single test |
| `catchup` | 12 | 75 | It waits for timers |

The suites of real processes in `test/catchup`, `ecosystem`, `signer` and `staking` wait for blocks, and took 84 to 116 s each in CI, on 32 cores. On two cores they ran one after another.

| Option | Decision |
|---|---|
| Put the build tag `integration` on the slow files | Rejected by reading. CI's race run has no tag, so it would lose `test/staking`, `test/catchup` and the admin's fault test. With the tag it would gain other slow tests, and get longer |
| Skip the slowest tests under `-short`, and let the script choose the suites | Built. With the tag, the script runs the same commands as before |

Without the tag, the script now runs the unit tests in short mode, three packages at a time, and then the localnet tests and the smoke scenario.

**Result.** One run in a fresh clone, as `nobody`, on two cores of a busy host, with an empty build cache and the modules downloaded: 2 min 0 s to build
the binary, as the README's first command does, and then 6 min 15 s for the tests. The changes were not timed one by one.
