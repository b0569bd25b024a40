# The figures of the first release

This was the performance page of 229d78f, whose links had no capacity limit and whose signers trusted their nodes.

Unless a section says otherwise, the machine is an otherwise idle 32-core AMD EPYC virtual machine with 128 GiB, and the commit is
`c5a696b`; `baseline` is `c823bc1`. "Slower" is another such machine, on which the same work takes about a third more CPU time, and "shared" is that one
with other work running. Lists give every run, the worse ones included. No run had a
conflicting signature, a fork or a lost transfer. Earlier runs are in [the journal](final-measurements.md).

## Chain: 200 validators on one machine

260 nodes and 143 signer processes, 3,000 transfers of 200 bytes a second, each verified by every node.

```sh
go install github.com/cometbft/cometbft/cmd/cometbft@v0.40.1
peer="--cometbft $HOME/go/bin/cometbft"
haltsafe bench chain scenarios/jisoo.json            # seeds 12, 13 and 14
haltsafe bench chain scenarios/steady.json $peer --cometbft-tx-per-block 3000
haltsafe bench chain scenarios/steady.json --tx-per-s 5000 $peer --cometbft-tx-per-block 10000
haltsafe bench chain scenarios/dark-stake.json $peer --cometbft-tx-per-block 3000
haltsafe bench chain scenarios/seventy-return.json $peer
```

| Measure | Target | Result | Verdict | Roofline | `baseline` | CometBFT v0.40.1 |
|---|---|---|---|---|---|---|
| `jisoo.json`, worst key's share of blocks | 100% on three seeds | 100% on seeds 12, 13 and 14 | Met | 100% | 100% on seed 12 | Has no standby nodes |
| `jisoo.json`, largest node | 300 MiB | 202, 223, 204 MiB | Met | | 319 MiB | Has no standby nodes |
| `steady.json`, CPU per node and block, signers included | 0.10 s, then 0.073 | 0.062, 0.060, 0.060 s | Both met | About 0.033 s of signature checks | 0.095, 0.081, 0.080 s | 0.39 s |
| `steady.json`, proposal to decision, p99 | 500 ms | 343, 334, 339 ms | Met | 165 ms: 260 × 20 ms on 32 cores | 909, 432, 432 ms | 2.6 s a block |
| Highest rate at a block a second | 5,000 tx/s | 5,000 offered: 5,002, 4,838, 5,016 tx/s at 1.00, 0.96, 1.00 blocks/s | Met in two runs; **3% short** in one, for an unknown reason | About 13,000 tx/s, if signature checks had all 32 cores | 0.73 blocks/s at 5,000: **failed** | No such rate; 1,521 tx/s at 4 s a block |
| Block rate with 30% of the power dark | 0.9 a second | 1.00, 1.02, 1.00 | Met | 1.0 | 1.00, 0.98, 0.98 | 0.23 |
| `seventy-return.json`, own disks: first; fourth commit | 3 s; 6 s | 1.5, 1.6, 1.8 s; 5.3, 4.5, 4.6 s | Met | 1.45 s; 4.1 s ([timeline](resume-after-halt.md)) | 2.2 s; 7.5 s | 8.5 s; 22.8 s |
| The same, first commit with nodes restored; signers too; the operator silently rolled back | 10 s | 3.6, 3.1, 3.9 s; 3.5, 4.5, 4.7 s; 8.6, 8.1, 9.0 s | Met | The same, plus catch-up: about 6 s of all cores for the last | 2.0 s; 5.7 s; 11.0 s | Cannot restore a validator safely |

- Haltsafe's rates in this table cover the pace window; CometBFT's, and those below, the whole run.
- Each transaction carries a 32-byte hint that saves its verifiers two square roots. It is part of the 200 bytes, and a bare transfer
  has 180 bytes instead of 148. `baseline` has no hint.
- `steady.json` and `dark-stake.json` alternated with `baseline`, whose first run had 4% steal time. Its other figures are separate single runs.
- The CPU roofline is an estimate from a profile: 26 ms for transaction signatures and 7.5 ms for votes.
- CometBFT does less work: its kvstore application checks no signatures, its keys are files in the node, it runs 200 processes with
  no standbys, and it gets no emulated network delay. Both engines' nodes run with `GOMAXPROCS=2`.
- CometBFT ran once per row, in the same command as Haltsafe's first run. Its best known figures are better. They are from a run on 24 cores that
  `haltsafe bench` did not make: 0.22 CPU-s per node and block, 1,860 tx/s at 5 s a block, and the first and fourth commit 2.6 and 12.8 s after the return.
- The full-size scenarios need about 20 cores. With much less they stay safe, but fail their pace check, and some blocks are nearly empty despite a backlog.

### Runs

| Scenario, seed | Blocks/s | tx/s | CPU-s per node and block | Decision p50; p99, ms | Signing p99, ms; refused; unanswered | Largest node, MiB | Worst key |
|---|---|---|---|---|---|---|---|
| `jisoo.json`, 12, slower machine | 0.97 | 2,975 | 0.085 | 376; 1,277 | 193; 8; 0 | 202 | 100% |
| The same, 13 | 0.97 | 2,985 | 0.086 | 349; 1,195 | 162; 3; 0 | 223 | 100% |
| The same, 14 | 0.97 | 2,980 | 0.090 | 372; 1,097 | 207; 12; 0 | 204 | 100% |
| `steady.json`, 11 | 0.98 | 2,932 | 0.062 | 234; 343 | 110; 0; 0 | 132 | 100% |
| The same, 12 | 0.98 | 2,933 | 0.060 | 236; 334 | 116; 0; 0 | 122 | 100% |
| The same, 13 | 0.98 | 2,936 | 0.060 | 236; 339 | 115; 0; 0 | 133 | 100% |
| `steady.json` at 5,000 tx/s, 11 | 0.98 | 4,880 | 0.085 | 299; 409 | 146; 0; 0 | 137 | 100% |
| The same, 12 | 0.95 | 4,734 | 0.086 | 312; 1,091 | 555; 0; 0 | 142 | 100% |
| The same, 13 | 0.98 | 4,888 | 0.085 | 303; 414 | 154; 0; 0 | 134 | 100% |
| `dark-stake.json`, 34 | 0.97 | 2,941 | 0.070 | 349; 482 | 123; 0; 0 | 167 | 100% |
| The same, 35 | 0.97 | 2,973 | 0.069 | 350; 900 | 112; 0; 0 | 184 | 100% |
| The same, 36 | 0.97 | 2,973 | 0.071 | 368; 644 | 123; 0; 0 | 181 | 100% |
| `seventy-return.json`, 13, with four halts | 0.62 | 998 | 0.069 | 239; 750 | 122; 98; 47 | 210 | 100% |
| The same, 14 | 0.62 | 997 | 0.068 | 244; 638 | 129; 92; 68 | 244 | 98.64% |
| The same, 15 | 0.61 | 997 | 0.071 | 260; 689 | 139; 80; 86 | 227 | 99.32% |
| `three-sites.json`, 36, with one halt, slower machine | 0.91 | 2,989 | 0.078 | 279; 636 | 159; 0; 0 | 203 | 100% |
| CometBFT, 3,000 a block | 0.38 | 1,095 | 0.39 | | | 217 | |
| CometBFT, up to 10,000 a block | 0.25 | 1,521 | 0.60 | | | 332 | |

Every Haltsafe run passed, and refused no transfer. CometBFT refused, or could not be sent, 29 transactions at 3,000 a block, and 38,361 at 10,000.
The longest signing request of `jisoo.json` takes up to 10 s: a primary waits out a cut while its standby votes. On seeds 14 and 15 of `seventy-return.json`, 47 and 37
keys missed the block during which all of the operator's processes lost power. On seed 14 one of them also missed the first block after the return.

## Signer

Three replicas, 60 keys asking at the same instant, every record durable on a majority. The nodes are goroutines of one driver that
speak the wire protocol.

```sh
go install github.com/strangelove-ventures/horcrux/v3/cmd/horcrux@v3.3.2
haltsafe bench signer --horcrux ~/go/bin/horcrux --runs 3 --duration 2s --rows '^(two-nodes|one-node|no-delay)'
haltsafe bench signer --horcrux ~/go/bin/horcrux --runs 3 --duration 1500ms --rows '^(kill|freeze|stall-disk|slow-disk)'
taskset -c 0-7 haltsafe bench signer --horcrux ~/go/bin/horcrux --runs 3 --duration 2s --rows '^saturation'
```

Each command ran three times, with the peers in the same run. The fsync p99 was 0.9 to 1.9 ms. Haltsafe had no refused and no unanswered request in any row.

| Measure | Target | Result | Verdict | Roofline | `baseline` | Peer |
|---|---|---|---|---|---|---|
| p99, replicas 10 ms apart, primary and standby active | Half a round trip + fsync + 3 ms: 9.2 to 9.5 | 10.2, 11.0, 10.8 ms | **Missed** by 1.1 to 1.6 ms | 6.1 ms | 16.6, 16.9, 17.4 ms | Horcrux 3.3.2, one node: 328, 452, 341 ms |
| p99, one node, native | Round trip + fsync + 3 ms: 14.0 | 15.1, 15.4, 14.9 ms | **Missed** by 1.0 to 1.4 ms | 11.1 ms | 17.8, 17.8, 19.6 ms | The same |
| p99, one node, privval | 13.9 to 14.1 ms | 14.6, 15.4, 15.3 ms | **Missed** by 0.8 to 1.4 ms | 11.1 ms | 20.5, 20.3, 18.7 ms | The same |
| p99 with no delay, over MockPV's (3.7, 3.5, 3.6 ms) | 2x | Native 1.4x, 1.3x, 1.2x; privval 1.4x, 1.5x, 1.4x | Met | MockPV + one fsync | Native 2.4x, 2.0x, 2.0x; privval 2.9x, 2.3x, 2.8x | FilePV 24x, 12x, 12x |
| Syncs per burst with a 10 ms fsync: 60; 600 keys | 2, however many keys | 1.03, 1.05, 1.00; 1.70, 1.93, 1.55 | Met | 1 | 1.95 to 2.00; 2.69 to 2.91 | FilePV syncs every vote |
| Longest request with a replica killed, frozen or its disk stalled, native: nine cases | 50 ms extra | 11 to 35 ms in 27 runs | Met | 20 to 40 ms until a node asks the other key holder | Under 27 ms in seven; 119 and 246 ms | Horcrux, leader killed: 140 to 179 refused and 5 to 61 unanswered; frozen: 60 unanswered after 5 s |
| The same, privval with a standby node | 200 ms extra | 15 to 167 ms in 27 runs | Met | The 150 ms takeover delay | 166 ms | The same |
| Saturation, 600 keys, driver and replicas on 8 cores | 50,000/s | 50,200, 54,800, 54,500/s | Met in these runs, with no margin: six runs of `ff390b6` on another machine gave **46,500** to 56,100 | MockPV's rate | 25,300, 23,600, 22,500/s | MockPV 87,000 to 95,000; FilePV 1,200 to 1,500; Horcrux 260 to 450 (60 keys, up to 45 refused) |
| Memory of a replica at saturation | 100 MiB | 87, 86, 85 MiB | Met | | 94 to 101 MiB | Horcrux 123 to 149 MiB |

- The latency rooflines leave out sending and answering 60 requests on idle cores. That alone gives MockPV a p99 of 3.6 ms, more than the 3 ms that the
  three missed targets allow. [The journal](signer-speed.md) has the profiles and the alternatives that were tried.
- Syncs per burst is a mean at the busiest replica. The saturation requests carry no certificates. The shared machine reaches less than half that rate.
- `baseline` was measured on another virtual machine with [an earlier driver](baseline.md). That driver could slow down the row after a privval
  row, which probably explains its two long requests, and may overstate its other figures.
- MockPV records nothing. FilePV keeps one copy, with no lock and no certificates. Horcrux signs threshold shares, which costs more
  CPU, but writes its mark in the background, and runs one key per chain ID.

## Separate machines: 200, 500 and 1,000 validators

One run per column, by the procedure in [multi-machine.md](../../docs/testing/multi-machine.md), at 3,000 tx/s with 60 operator keys. The machines
are AMD EPYC virtual machines with 4 GiB a core, plus a four-core load host and three one-core signer hosts. Round trips are 10 ms
between the data centers, 25 and 35 ms to the witness, and 8 to 200 ms to outsiders in three regions. Neither `baseline` nor
CometBFT was measured. Counts of refused and unanswered signing requests are not available for these runs.

| Validators | 200 | 200, faults | 500 | 1,000 | 1,000 |
|---|---|---|---|---|---|
| Node machines | 44 two-core | 44 two-core | 252 one-core | 252 one-core | 996 one-core |
| Scenario | `steady.json`, three regions | `three-sites.json` | `thousand-loaded.json`, 500 validators | `thousand-loaded.json` | `thousand-loaded.json` |
| Commit | `28791a4` | `0db9200` | `ed3d8bf` | `0f2cd69` | `e927d03` |
| Verdict | Passed | Passed | Passed | **Failed** pace and one halt report | **Failed** pace |
| Blocks/s; tx/s | 1.00; 3,001 | 1.00; 2,998 | 0.97; 3,023 | 0.38; 1,358 | 0.78; 3,004 |
| Block interval p50, ms | 1,000 | 1,007 | 1,076 | 2,426 | 1,341 |
| Proposal to decision p50; p99, ms | 448; 600 | 452; 1,051 | 849; 1,589 | 1,509; 3,161 | 1,085; 1,833 |
| Signing p50; p99, ms | 31; 71 | 36; 100 | 57; 217 | 33; 220 | 26; 91 |
| Worst key | 100% | 100% | 94.1% | 100% | 100% |
| CPU-s per node and block | 0.087 | 0.100 | 0.125 | 0.196 | 0.157 |
| Largest node, MiB | 152 | 197 | 225 | 301 | 227 |
| Messages per node and block, mean; max | 41; 485 | 45; 536 | 61; 538 | 128; 2,006 | 69; 808 |
| MB sent per node and block, mean; max | 1.3; 21 | 1.4; 25 | 1.6; 20 | 2.5; 60 | 1.9; 34 |
| Resume, first; fourth commit, s | | 6.6; 10.3 | 5.6; 10.0 | 10.4; 24.4 | 8.1; 13.8 |

The rates cover the pace window; the other rows include the halt and its backlog. The six blocks missed at 500 validators all
fell in that backlog. The faults at 200 were a cut between the data centers, a power loss of one, a signer's disk at 20 IOPS, a
signer's machine destroyed and replaced (with its history, so the checker could not see 1,009 precommits), 70 validators
restored, and a migration of all 60 keys, which took 4.7 s.

| Target | Verdict |
|---|---|
| 200: a block a second with 3,000 transactions | Met |
| 200: at most one missed block when a site is lost | Met: none |
| 200: decision p99 within four one-way delays, two signer round trips and 100 ms (520 ms) | **Missed**: 600 ms |
| 1,000 machines: a block a second | **Missed**: 0.78, though the blocks carried the whole load. A decision alone takes 1.1 s. |
| 1,000 machines: under half a core and 500 MiB a node | Met: 0.08 cores and 104 MiB at the median, 0.16 and 227 at most |
| 1,000 machines: commits resume within 10 s | Met: 8.1 s |

Those runs predate the cheaper signature checks above, and were not repeated on machines of that size. At `c5a696b` both scenarios of 1,000 validators
pass on 42 eight-core node machines, one run each, with round trips of up to 90 and 200 ms:

| Scenario | Blocks/s; tx/s | Decision p50; p99, ms | Signing p99, ms; refused; unanswered | CPU-s per node and block | Largest node, MiB | Resume, first; fourth commit, s | Worst key |
|---|---|---|---|---|---|---|---|
| `thousand.json` | 1.00; 50 | 289; 400 | 37; 0; 0 | 0.063 | 123 | 2.8; 5.4 | 100% |
| `thousand-loaded.json` | 1.00; 3,007 | 657; 1,454 | 68; 1; 0 | 0.120 | 208 | 5.3; 10.2 | 100% |

The second run's check lacked the histories of four hosts, and so did not see 13,034 precommits.

On one 32-core machine `thousand.json` **fails**. Vote signatures alone take 30 of the 33.5 ms that its pace leaves per node and block. By default it committed no block
in three minutes, and with `--cpu-priorities` it reached 0.36 and 0.24 blocks/s (`e25bb8b`, `a028e73`; [journal](thousand-validators.md)).

## Design alternatives

The programs are in `experiments/`. Three alternated runs each; the last two rows are from the shared machine, with 260 processes.

| Chosen | Alternative | Measure | Chosen | Alternative | Command |
|---|---|---|---|---|---|
| Leaderless signer | Raft log | p99; longest wait on a failure, ms | 12.2 to 12.6; 23 to 26 | 22.0 to 22.8; 146 to 339 | `go run ./raftsigner` |
| Group commit | A sync per vote | p99 of 60 votes, ms | 0.9 to 1.3 | 14 to 17 | `go run ./groupcommit` |
| Aggregated votes | Direct votes | CPU per node and block; p99, ms | 14; 118 to 223 | 35 to 38; 435 to 2,043 | `go run ./dissemination -design D` |
| Erasure-coded blocks | Compact blocks, no repair | The same | 16 to 17; 91 to 294 | 19; 56 to 107 | The same |

## Other waits

`haltsafe bench waits`, one run on the slower machine: real processes and commands. No peer and no `baseline` figure was measured.

### Nodes

A node's steps last from the start of its process until it serves the latest state of a running chain. Each query is one whole HTTP request.

| Validators; accounts; tx/s | 7; 1,000; 10 | 7; 1,000,000; 3,000 | 200; 100,000; 3,000 | Roofline |
|---|---|---|---|---|
| From genesis until every key signs, s | 3.4 | 4.8 | 7.0 | A halt proof and the first blocks: about 3 |
| Restart, s | 1.0 | 1.5 | 1.0 | Process start and the checkpoint: 0.1 to 0.5 |
| Catch-up of 30 blocks, s | 1.0 | 1.4 | 1.3 | That, and 0.1 to execute 30 full blocks |
| State sync, s | 1.0 | 2.1 | 0.9 | As for a restart |
| `status`; `validators`; `commit`, ms | 2.5; 1.8; 2.6 | 2.9; 2.7; 2.9 | 2.7; 3.2; 6.8 | |
| `block`; `block_results`, ms | 2.5; 1.5 | 13; 2.3 | 19; 2.5 | |
| `tx`; `tx_search`, ms | 1.6; 2.7 | 5.9; 12 | 4.4; 9.6 | |

In `long-halt.json`, commits resume 1.5 s after a halt of 15 s, and 1.4 s after one of 600 s.

Go benchmarks time the parts by themselves (`go test PACKAGE -run '^$' -bench NAME`). These figures are from earlier commits:

| Package, benchmark | Work | Time |
|---|---|---|
| `./internal/catchup`, `MassReturn` | 64 nodes fetch 100 blocks from 8 peers at once | 3.1 to 4.1 s |
| `./internal/rpc`, `.` | `block` and `block_results` of 3,000 transfers; CometBFT's encoder for them, without HTTP | 7.5 to 8.7 ms; 59 to 62 ms |
| `./internal/store`, `Unknown` | Lookup of an unknown transaction hash: default retention; ten times as much | 2.2 to 2.6 ms; 25 to 26 ms |

### Keys

Three replicas per cluster on loopback and one disk, with tmkms keys. The roofline of each command but `status` is one run of scrypt, about 1 s.

| Keys | 1 | 600 | 6,000 |
|---|---|---|---|
| `key import`, s | 1.6 | 2.9 | 11.9 |
| `key migrate`, s | 1.5 | 3.4 | 20.9 |
| `signer status`, s | 0.06 | 0.15 | 0.94 |
| Restart of a replica, s | 1.8 | 2.0 | 4.6 |

Setting up three replicas, 60 keys and their credentials takes 7.4 s.

`haltsafe bench chain scenarios/migration-600.json` moves 600 native keys on a live chain of 600 validators. The roofline is three blocks, and the 60 keys of
`three-sites.json` do move in 2.8 s. The 600 took **20 s** on the slower machine, with no missed block and a largest replica of 293 MiB, in one run. Their nodes
saturate that host, so a replica gets about a quarter of a core. On the shared machine, slightly earlier commits took 26.5 s with one missed block for 20 keys, or **did not start**
within the three minutes allowed; nor does the scenario start on 24 cores. [The journal](large-migration.md) has the profiles.
