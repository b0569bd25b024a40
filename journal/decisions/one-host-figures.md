# The mesh's figures on one host

These predate the deadline of submissions, the shared rate limit and round windows. Only `2f83da8c` has backups of transactions. A commit that is not in the history is a part of `d86e8353`.

`haltsafe scenario run` starts 403 processes for each of these scenarios. They ran three times with each version, alternated, on a 32-core AMD EPYC virtual machine.
0.3.0 counts RPC errors as unanswered.

**`jisoo-internet.json`** has failovers, cuts, a power loss, a slow disk and a restore, on links between three continents. Other tenants slowed the first run of 0.3.0.

| | `0c157cb3` | 0.3.0 | Target |
|---|---|---|---|
| Result | Passed all three | Failed all three | |
| Worst key, % of blocks | 100, 100, 100 | 99.0, 99.6, 99.6 | 100 |
| Blocks/s | 1.00, 1.00, 1.00 | 0.76, 0.94, 0.95 | 0.98 |
| Blocks/s in the worst window | 0.99, 0.97, 0.99 | 0.52, 0.44, 0.56 | 0.95 |
| Submission to commit p99, s | **4.0, 3.9, 3.6** | 36, 26, 17 | 3 |
| Its median, s | 1.8, 1.8, 1.8 | 4.0, 1.5, 1.5 | |
| CPU per node and block, ms | 96, 96, 94 | 132, 100, 98 | |
| Refused submissions | 2,865, 2,116, 1,534 | 121,280, 53,226, 30,318 | |
| Unanswered submissions | 1,119, 900, 1,111 | 7,077, 1,887, 2,914 | |

**`jisoo.json`** has such faults without the distant links. Every run passed, with the worst key at 100%. The first two columns were alternated; `d86e8353` has no backups of transactions.
The baseline precedes 0.1.0, ran on another day, and counts no unanswered submissions.

| | `2f83da8c` | `d86e8353` | Baseline, `c823bc1` | Target |
|---|---|---|---|---|
| Blocks/s | 0.99, 0.99, 0.99 | 0.99, 0.99, 1.00 | 0.95, 0.97, 0.96 | 0.99 |
| Submission to commit p99, s | **4.2, 3.2, 3.2** | 3.9, 4.1, 3.3 | 4.2, 3.5, 3.7 | 2.5 |
| Its median, s | 1.7, 1.6, 1.6 | 1.7, 1.6, 1.6 | 1.2, 1.1, 1.2 | |
| Its maximum, s | 6.3, 5.3, 5.4 | 6.1, 6.4, 5.3 | 12.3, 12.9, 11.4 | |
| Acceptance p99, s | 1.2, 1.1, 1.0 | 1.3, 1.1, 0.9 | | |
| CPU per node and block, ms | **98, 95, 94** | 98, 93, 89 | 93, 86, 87 | 70 |
| Writes a second, median node | 125, 127, 125 | 118, 115, 117 | | |
| Refused submissions | 1,740, 1,354, 1,770 | 1,424, 3,440, 1,237 | 0, 0, 0 | |
| Unanswered submissions | 1,180, 1,039, 891 | 884, 1,549, 1,088 | | |

On one host the mesh thus keeps the pace better than the baseline, but costs more CPU time and has a higher median. A transaction is on two disks before its acceptance.
Two earlier runs, in which the hypervisor withheld 1,178 and 525 CPU seconds, made only 0.62 and 0.89 blocks/s.

**Halts and dark stake** ran once each on another such machine, at `cd36e75b`, and passed. Each halt scenario has four returns: with the disks, with restored nodes, with restored nodes and signers, and of the restored operator.

| Scenario | Result | Worst key, % | Target |
|---|---|---|---|
| `seventy-return.json` | First commit after 3.4, 4.5, **7.2, 7.2** s; fourth after 6.6, 8.4, **12.5, 12.7** | 98.6 | 5 s; 10 s |
| `seventy-return-internet.json` | First after 3.8, **6.3, 6.7, 8.6** s; fourth after 7.8, **11.0**, 9.7, **12.6** | 98.6 | 5 s; 10 s |
| `dark-stake.json` | 1.03 blocks/s with 30% dark. Over the whole run: p99 3.5 s, 900 refused, 30 unanswered | 100 | 0.95 |

The smaller scenarios of `scenarios/pace` passed on the first machine before the last tuning, one run each, with the worst key at 100% and 1.00 blocks/s in their windows:

| Scenario | Submission to commit p99, s | Refused; unanswered |
|---|---|---|
| `cut-on-slow-links.json` | 1.9 | 134; 0 |
| `backlog-with-room.json` | 2.1 | 129; 0 |
| `overload-collapse.json` | 2.5 | 19; 0 |

At `cd36e75b`, on a machine that other work kept 83% busy, the first passed with 2.1 s and no refusal in its window, and the third with 3.2 s and 33.

The harsher layouts ran there at `19ed8f80`, two to four at a time, which kept the machine 70 to 86% busy. Two figures are two runs.
[The journal](lossy-links-and-hot-senders.md#results) also has them in virtual time.

| Scenario | Blocks/s | Submission to commit p99, s | Worst key, % | Refused; unanswered |
|---|---|---|---|---|
| `regional-cuts.json` | 1.00 | 3.1 | 100 | 1,087; 3 |
| `rolling-restarts.json` | 0.99 | 3.7 | **95.6** | 19; 930 |
| `repeated-bursts.json` | 0.97 | 6.7 | 100 | 1,236; 360 |
| `small-offenders.json` | **0.87**, 0.92 | 8.6, 6.9 | 100 | 3,882; 133 and 1,486; 929 |
| `mixed-sizes.json` | 0.98, 0.98 | 15, 11 | 100 | 4,980; 1,107 and 5,912; 326 |
| `uneven-links.json` | 1.00 | 16 | 100 | 41,973; 5,552 |
| `hot-pair-and-withholders.json`, which **missed its rate** | 0.93, 0.95 | 15, 19 | 100 | 8,655; 1,984 and 17,752; 3,738 |
| `hot-sender.json`, which **missed its rate** | 0.98, 0.98 | 17, 22 | 100 | 47; 2,059 and 1,865; 55 |
| `wide-lossy.json` | 0.95 | 24 | 100 | 15,590; 4,691 |
| `thin-burst.json` | 0.99 | 47 | 100 | 145,302; 23,520 |

## Development builds of 0.5.0

`jisoo.json` on the same kind of machine. It ran three times with each version, alternated, on a 32-core AMD EPYC virtual machine.
The hypervisor withheld 183 CPU seconds from the first run of `5786a171`, and 1,010 from the first of `3569047f`, which failed its pace check. The others passed.

| | `5786a171` | `3569047f` | Target |
|---|---|---|---|
| Worst key, % of blocks | 100, **99.4**, 100 | 100, 100, 100 | 100 |
| Blocks/s | **0.98**, 1.01, 0.99 | 0.51, 0.99, 0.99 | 0.99 |
| Submission to commit p99, s | **4.4, 2.8, 3.4** | 49, 3.3, 3.3 | 2.5 |
| Its median, s | 1.6, 1.5, 1.5 | 6.6, 1.6, 1.6 | |
| Acceptance: median, ms | 122, 110, 115 | 841, 313, 327 | |
| Its p99, s | 1.0, 0.6, 0.8 | 2.9, 1.1, 1.1 | |
| CPU per node and block, ms | **89**, 85, 87 | 189, 92, 96 | 88 |
| Largest node, MiB | 185, 191, 190 | 407, 178, 173 | |
| Refused submissions | 1,959, 2,207, 1,897 | 32,855, 2,657, 1,590 | |
| Unanswered submissions, including those at stopped nodes | 1,649, 983, 633 | 60,609, 976, 2,134 | |

Five further runs of that code made 0.99 to 1.00 blocks/s, with a p99 of **2.8 to 3.3** s and **87.5 to 93** ms of CPU time. In three, [the worst key missed one or two blocks](../bugs/missed-vote-in-main-job.md).
At `7da00623`, whose localnet gives the operator's replicas their usual threads, no key missed a block in three runs, with 0.99 to 1.00 blocks/s, a p99 of **3.0 to 4.4** s and 88 to **96** ms. Nor did one in three runs of the first 182 s of `jisoo-internet.json`.
One run of `jisoo-internet.json` passed with 0.98 blocks/s, **0.94** in its worst window, a p99 of **4.6** s, 3,032 refused, 810 unanswered, and the worst key at **99.2%**.
`e1fb0c45` made 0.99 to 1.00 blocks/s in three runs, with no missed block, a p99 of 3.3 to 3.4 s and 89 to 91 ms. `ccf310a7`, alternated with it, had 2.9 to 4.1 s and 88 to 95 ms, and one missed block.
