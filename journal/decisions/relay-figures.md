# The last figures of the relays

These describe the data path that [the mesh replaced](mesh-switch.md). **Bold** figures missed the target of their time.

## Cost of the safety fixes

`haltsafe scenario run scenarios/jisoo.json` on one 32-core virtual machine, three runs of each commit, alternated. Other tenants slowed the first pair,
in which 0.3.0 failed its pace. The other runs passed. In the last two pairs, CPU time is 5 to 6% higher than in 0.3.0; the share of each change is not measured.
0.3.0 counts RPC errors as unanswered, and not as refused.

| | `d8490c96` | 0.3.0 | Target |
|---|---|---|---|
| Worst key, % of blocks | 100, **99.4**, 100 | 98.6, 99.4, 100 | 100 |
| Blocks/s | **0.96**, 0.99, 1.00 | 0.79, 0.99, 0.99 | 0.99 |
| Submission to commit p99, s | **6.1, 3.3, 2.9** | 40.6, 3.5, 2.6 | 2.5 |
| CPU per node and block, ms | **100, 92, 91** | 123, 87, 86 | 70 |
| Acceptance p99, ms | 457, 267, 253 | not recorded | |
| Signing p99, ms | 359, 321, 305 | 439, 367, 206 | |
| Decision p99, ms | 1,306, 1,066, 1,074 | 2,055, 1,007, 922 | |
| Refused submissions | 2,351, 641, 2,154 | 64,779, 521, 408 | |
| Unanswered submissions | 943, 626, 933 | 8,711, 1,341, 1,008 | |
| Transfers not committed when the load ended | 87, 84, 50 | 18,351, 81, 44 | |

**The later `671b6f32` failed its pace in three such runs,** at 0.80, 0.65 and 0.88 blocks/s, where 0.3.0 made 0.92, 0.94 and 0.87 and failed once. It took 124, 139 and 110 ms
of CPU time, against 106, 96 and 109. Other tenants slowed all six runs, and on average its own more, so a regression is possible but not shown.

## 200 validators on separate machines

260 one-core machines in three continents, with the round trips of `jisoo-internet.json`, 100 Mbit/s each, 0.1% loss and 1,500-byte
packets ([method](../../docs/testing/multi-machine.md), [all runs](multi-machine.md)). A tunnel shares each core. Each row is one run, on `0907089`.

| Offered tx/s | Blocks/s | Committed tx/s | Decision p50; p99, ms | Submission to commit p99, s | Refused; unanswered | Target |
|---|---|---|---|---|---|---|
| 3,000 | 1.00 | 3,001 | 614; **775** | 1.93 | 0; 0 | 0.98, 750 ms, 2 s |
| 4,000 | 0.90 | 3,833 | 718; 994 | 7.2 and rising | 26; 0 | |
| 5,000 | **0.85** | 4,191 | 716; 1,058 | 38 | 638; 12 | 0.9 |
| 8,000 | 0.80 | 4,206 | 684; 1,084 | 25 | 75,156; 74 | |
| 3,000 with 1% loss | 1.00 | 2,996 | 643; 803 | | | |
| The same, with a cut between the data centers | **0.60** | 1,987 | 637; 1,498 | | | 0.98 |
| The same, with a power loss of one | **0.82** | 3,035 | 671; 1,362 | | | 0.98 |
| CometBFT v0.40.1, 1,500 | 0.93 | 1,447 | 983; 1,332 | 2.97 | | |
| CometBFT, 3,000 | 0.27 | 1,672 | 2,793; 4,720 | 29.2 | | |

The worst key signed every block, except **one** around the power loss. The run with 1% loss lacks its clients' record. The busiest node sends 2.1 MB a block,
and the roofline of a decision is 165 to 300 ms. CometBFT ran earlier, tuned, on 200 such machines, with no standbys, no remote signer and no transaction signatures.

## 200 validators on one machine

403 processes on a 32-core AMD EPYC virtual machine: `haltsafe scenario run scenarios/NAME.json --seed N`. `jisoo.json` ran seeds 1 to 3 on `0907089`, and its baseline,
`85867cb`, on another such machine. `jisoo-internet.json` ran once, on `0e6346d`. It nearly saturates the host, and fails its pace beside other work.

| | `jisoo.json` | Its baseline | Its target | `jisoo-internet.json` | Its target |
|---|---|---|---|---|---|
| Worst key, % of blocks | **99.4**, 100, 100 | 100, 100, 100 | 100 | 100 | 100 |
| Blocks/s | 0.97, 0.99, 0.99 | 0.99, 1.00, 1.00 | | 1.00 | 0.98 |
| Submission to commit p99, s | **8.5, 2.4, 2.5** | 2.7, 2.5, 2.6 | 1.6 | **3.9** | 2.2 |
| Refused submissions | 818, 101, 594 | 0, 0, 0 | | 3,853 | |
| Unanswered submissions | 2,842, 937, 1,168 | not counted | | 1,243 | |
| Decision p99, ms | **1,275, 819, 829** | 861, 854, 815 | 450 | 1,214 | |
| CPU per node and block, ms | **94, 80, 82** | 69, 66, 65 | 79 | 91 | |
| Busiest node, MB a block | 3.0, 2.5, 2.5 | 23.7 | | 2.5 | 3 |

| Scenario | Result | Target |
|---|---|---|
| 162 nodes, 27% of the power withholding, one run before the last changes to timeouts and forwarding | 0.92 blocks/s, busiest node 2.1 MB | 0.9, 7 MB |
| 162 nodes on 30 Mbit/s, likewise | 1.00 blocks/s | 0.9 |
| `dark-stake.json`, on a shared host before the last limits on forwarding | **0.71** blocks/s | 0.9 |
| `seventy-return.json`, three seeds alternated with 0.1.0 | First commit **3.5 to 8.3 s** after a return, against 1.5 to 7.3 | 5 s |
| The same on 12 cores, one run | Passes, with 9 to 27 s and 0.17 blocks/s | Passes |
| `seventy-return-internet.json`, one run | Passes, with 4.0 to 8.4 s | 15 s |
| `migration-600.json`, one run | Starts in 154 s, and moves the keys in **33 s**, where its check allows 30. Worst key **93%** | Always starts; 5 s; 100% |

## The first mesh

**As real processes that share a machine, the mesh is slower than 0.3.0.** `scenario run scenarios/jisoo.json` on one 32-core virtual machine, three runs of
each, alternated. The mesh saturates it, and failed its pace each time. Other tenants slowed the first pair, in which 0.3.0 failed too.

| | Mesh, `671b6f32` | 0.3.0 | Target |
|---|---|---|---|
| Worst key, % of blocks | 100, 100, 100 | 99.3, 100, 100 | 100 |
| Blocks/s | **0.57, 0.67, 0.65** | 0.84, 1.00, 1.00 | 0.99 |
| Submission to commit p99, s | **20.1, 16.3, 10.7** | 15.3, 2.8, 6.3 | 2.5 |
| CPU per node and block, ms | **192, 166, 170** | 117, 88, 94 | 70 |
| Refused submissions | 53,320, 38,110, 28,492 | 19,389, 112, 2,574 | |
| Unanswered submissions | 65,398, 96,165, 51,951 | 2,925, 1,198, 2,589 | |
