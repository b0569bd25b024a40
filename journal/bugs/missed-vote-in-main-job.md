# Keys miss blocks of the main job

**Found by:** runs of `jisoo.json` with the code of `5786a171`, on a quiet 32-core machine. It is narrowed: see [what is left](#what-is-left).

**Symptom:** in four of eight runs the worst key signed 98.9 to 99.4% of the blocks, and in the one run of `jisoo-internet.json` 99.2%. Every run passed its checks. Four runs of `jisoo.json` at `3569047f` missed no block.

**Causes,** from the histories of four of those runs:

| Runs | Missed | What the history shows |
|---|---|---|
| Two of `jisoo.json` | Height 3, by 21 and by 3 keys | It committed in round 0, and the key that we traced signed only skips. That is the cost of [round windows](../decisions/round-windows.md#costs) at a launch, for a key whose claim is late: a regression |
| One of `jisoo.json` | Height 179, by two keys | 1 s after `dc-a`'s isolation ended, a standby's precommit was signed 1.4 s after its decision. [The replicas lacked CPU time](#the-return-of-an-isolated-site). That run's worst key missed another block, which was not traced |
| `jisoo-internet.json` | Height 177 by all 60 keys, and 178 by one | The traced standby had no answer to either vote until 2.7 s after the decision. The cause is probably the same: that miss did not recur |

## The return of an isolated site

**Cause:** the replicas waited for a core. A localnet gave each process a node's share of the host as `GOMAXPROCS`, which is one thread in `jisoo.json`. `signer start` takes four.
A saturated kernel divides its time by thread, so a replica with 120 nodes got a seventh of a core. A site's return saturates the host, and doubles the replica's work.

A temporary build logged every wait of a replica over 100 ms, and a script read each thread's `schedstat` four times a second. In three whole runs, the slowest vote followed that return,
after 1.1, 1.3 and 1.5 s. In those heights the key holder ran for 224 to 245 ms, and waited 1,156 to 1,742 ms for a core. The witness's figures were alike. The host was 1 to 5% idle, and waited 1 to 5% for its disk.

| Guess | Measurement |
|---|---|
| The probe | The return without one had a vote of 1.3 s |
| Flushes on the shared disk | Up to 390 ms, which includes the thread's wait for a core. They dominate only while 60 restored standbys catch up, with up to 800 ms |
| The resynchronization, or requests that wait for a proof | The mutex was held for up to 298 ms, and a request was parked for up to 260 ms. Both include the wait for a core |
| One expensive step | With 30 keys, a return adds 160 ms of CPU time: 30 for handshakes, 30 for garbage collection, 40 for JSON, and no other large row |

**Options,** in a copy of `jisoo.json` with four isolations in 92 s. No key missed a block after a return in any of these runs.

| Variant | Runs | Slowest vote of a standby after a return, ms | p99 of all requests, ms |
|---|---|---|---|
| Before | 3 | Up to 693, 1,141 and 1,321 | 476 to 816 |
| Handshakes run two at a time, and wait up to 1 s while a vote is open | 2 | 384 to 996 | 438, 723 |
| **The runtime settings of `signer start`** | 2 | 177 to 542 | 158, 224 |
| Both | 2 | 142 to 381 | 186, 231 |
| One thread with a nice value of -10 | 2 | 139 to 332 | 139, 142 |

The waiting handshakes were not kept: each of their four runs had a request of over 5 s, which no other run had, and a peer that an open vote needs would wait too. The nice value needs a privilege, and no deployment has it.

**Fix:** a localnet runs the operator's replicas with the runtime settings of `signer start`. This corrects the emulation, and does not change a replica. One that gets a seventh of a core is as slow as before.

**Cost:** none measured: 86 to 87 ms of CPU time per node and block, against 84 to 92 in the variants with one thread.

**Test:** `TestOnlyOperatorReplicasChooseTheirThreadCount`. The latency shows only on a saturated host, so it has no test.

## After the fix

Runs at `7da00623`, with the temporary logging. It forwards [late claims](late-claims.md), the cause at the launch, but predates the rest of that fix (`ab6eb9c0`) and the pacing of Joins. The worst key signed every block of each.

| Scenario | Slowest vote of a standby after the isolation, ms | Blocks/s | p99 of a transfer, s | CPU per node and block, ms |
|---|---|---|---|---|
| `jisoo.json` | 272, 364, 281 | 0.99, 1.00, 1.00 | 4.4, 3.4, 3.0 | 96, 90, 88 |
| The first 182 s of `jisoo-internet.json` | 925, 303, 519 | 0.97, 0.99, 0.99 | 3.9, 3.7, 3.7 | 99, 95, 95 |

Four isolations on the links of `jisoo-internet.json` gave 438 to 1,171 ms before, and 207 to 526 after, in one run each.

## What is left

- In four further runs of those isolations, the hypervisor withheld 470 to 990 CPU seconds, and the chain made 0.28 to 0.59 blocks/s. The worst key signed 92 and 100% before the fix, and 98 and 100% after it. Those misses were not traced.
- While 60 restored standbys catch up, a flush on the shared disk took up to 1.07 s on two replicas at once, and a vote 1.2 s. No key missed a block.
