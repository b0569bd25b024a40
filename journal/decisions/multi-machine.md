# From one machine to a thousand

## Problem

One machine hides bandwidth, real power loss and per-node CPU limits. The same scenario, load and checker had to run on
up to 1,000 hosts that we can start commands on, but cannot copy homes between.

## Design

| Question | Options | Choice |
|---|---|---|
| Who applies the timeline? | A coordinator with an agent on each host; or each host by itself | Each host, from a shared time 0. An agent is a remote-command channel, and dies with the faults under test. The price: no triggers, cuts or probes across hosts. |
| How do homes get there? | Generate once and copy; or derive everything from the seed on each host | Derive. A copied signer log has new inodes and counts as restored, and a network of only restored signers rightly never starts. |
| Who records blocks and validator sets? | Every host; or two per site | Two per site. A set of 1,000 validators is 50 KB, and the history of an ordinary host stays near 100 KB. |

The first attempt failed on 7 of 48 hosts with "cluster already has a key". Generating a key first looks for running
replicas, and a slow host found the ones that a fast host had already started from the same seed, with the same
certificate authority. Generation now has no network. It also stopped creating the other hosts' signers just to learn
their public keys, which derive from the seed directly; a host of the 1,000 generates its share in 2 to 3 s.

## Runs

AMD EPYC virtual machines whose traffic passes through tunnels on their own cores; five sites and a witness, 8 to
200 ms apart; 3,000 transactions a second. Every figure is from one run, so differences of 10% mean nothing. No run had a
conflicting signature, a fork or a lost transfer.

| Validators | Machines for nodes | Change before the run | Blocks/s | Busiest relay, MB per block | Resume, s |
|---|---|---|---|---|---|
| 200 | 44 with two cores | | 1.00 | 21 | |
| 200, real faults | 44 with two cores | | 1.00 | 25 | 6.6 |
| 1,000 | 252 with one core | | never committed | | |
| 500 | 252 with one core | | 0.73 | 42 | 5.2 |
| 1,000 | 252 with one core | Recovery storm fixed; relays on different hosts | 0.38 | 60 | 10.4 |
| 500 | 252 with one core | The same, and 48 relays for 32, 12 shards for 16 | 0.97 | 20 | 5.6 |
| 1,000 | 996 with one core | 64 relays for 48, 12 shards for 16 | 0.78 | 34 | 8.1 |

The changes between two rows landed together, so the table does not separate their gains.

At 200 validators, the worst of the 60 keys signed every block through a cut between the data centers, a power loss of
one, a signer disk at 20 operations a second, a destroyed and replaced signer machine, the return of 70 restored
validators and the migration of all keys. The destroyed machine took its history along, so check 1 did not see the 1,009
precommits that only it had released.

## Bottleneck 1: the recovery storm

At genesis every key is fenced, so the first block needs 1,000 halt proofs at once. They finished in 17 s. Then every
prevote in eight rounds was nil, the proposer's included, because the second set of attestations, which recovers the
lock, never completed. Relays sent 15,000 messages a second and grew to 1 GiB. The same network on one 32-core machine
did not commit either. That cheap run should have come first; it was made while the 256 machines were already running.

The protocol is linear if all askers use one collector. But each asker replaced its collector on its own timeout and its
own view of who is reachable. Slow relays made more collectors, each of which broadcast a challenge and a bundle to every
node, which made the relays slower. Minority votes were also resent to all 48 relays. The fixes: askers converge on an
active collector, attestations add up across waves, waves slow down under congestion, and a minority vote goes once to
four aggregators. Block 1 then committed less than 20 s after the start.

Two guesses from the first profiles were wrong. 35% of a node's CPU under `p2p.dial` looked like handshakes from relay
churn, and was the connection's read loop. 120 copies of each vote in the history looked like republishing, and were
the signer answering periodic read-backs.

## Bottleneck 2: a relay's uplink

With 500 validators, two thirds had prevoted an empty block 140 ms after the proposal, a block of 3,400 transactions
after 335 to 520 ms, and one of 5,700 after 770 ms. Each node received twice the block, all of it from 32 relays on one
core each. A height that takes over a second makes the next block larger, so the chain settled at 0.73 blocks a second
while carrying the whole load. More relays and fewer parity shards halved the busiest relay's bytes.

## Bottleneck 3, not fixed: three serial steps

At 1,000 validators on 1,000 machines, the median machine used 0.08 cores, and the chain still made only 0.78 blocks a
second. Times after the proposal at which two thirds had done each step, over eight or nine consecutive heights:

| Block | Prevoted | Precommitted | Decided |
|---|---|---|---|
| Nearly empty | 150 to 220 ms | 450 to 520 ms | 700 to 870 ms |
| 3,000 to 4,500 transactions | 400 to 630 ms | 600 to 910 ms | 880 to 1,220 ms |

Each vote step takes about 300 ms, against 160 ms at 500 validators over the same distances. We have no profile of this
run. The likely cause is that a vote passes an aggregator and a relay, each of which verifies 667 signatures, after which
the relay sends a 43 KB bundle to each of its nodes from the core that is also sending shards.

## Both scenarios on 370 cores

At `e25bb8b`, after [cheaper transaction signatures](transaction-signatures.md) and [the work on one machine](thousand-validators.md), both
scenario files passed unchanged. The nodes ran on 45 eight-core virtual machines, 20 to 25 on each, beside three two-core signer hosts and a
four-core load host. One run each. Traffic passes through tunnels on the machines' own cores, whose speed varies by up to a factor of two.

| | `thousand.json` | `thousand-loaded.json` |
|---|---|---|
| Round trips | The file's, without jitter; up to 2 ms inside a site | The same, and Asia 150 ms from the US and 200 ms from the rest |
| Blocks/s; tx/s in the pace window | 1.00; 50 | 0.98; 2,954 |
| Decision p50; p99, ms | 275; 397 | 635; 1,390 |
| Signing p50; p99, ms; refused; unanswered | 15; 46; 0; 0 | 14; 62; 0; 0 |
| Worst key | 100% | 100% |
| CPU-s per node and block, halt included | 0.066 | 0.120 |
| Largest node, MiB | 126 | 178 |
| Busiest relay, MB per block | 9 | 30 |
| Resume, first; fourth commit, s | 2.8; 5.9 | 4.4; 9.3 |

This is not the setup that gave 0.78 blocks a second. It has fewer cores in all, but a relay can use two, and its tunnel others. The run on
996 one-core machines was not repeated, so bottleneck 3 may remain there.

## Chunks on capped links

These runs measure [chunk dissemination](chunk-dissemination.md) on the same kind of virtual machine, with the round trips of `jisoo-internet.json`
and no jitter. Each row is from one run. The tunnels use the machines' own cores, whose speed varies by up to a factor of two. Latencies compare the
clocks of different hosts; at `0907089` one was about 85 ms behind. No run had a conflicting signature or a fork.

### 200 validators on 260 one-core machines

Each node had its own machine, 100 Mbit/s each way and 1,500-byte packets. Three four-core signer hosts and an eight-core load host were uncapped.
The three runs are `rate-steps.json` with other steps, at 0.1% loss, in windows of 20 to 50 s. The worst key signed 100% in every window, and no
signing request was unanswered.

| Commit | Offered tx/s | Blocks/s | Committed tx/s | Decision p50; p99, ms | Transaction p99, s | Transactions refused; unanswered | Signing refused |
|---|---|---|---|---|---|---|---|
| `6e0dd3a` | 1,500 | 1.00 | 1,499 | 480; 610 | 1.79 | 0; 0 | 0 |
| | 3,000 | 1.00 | 3,004 | 603; 794 | 2.16 | 0; 1 | 2 |
| | 4,000 | 0.83 | 3,226 | 679; 996 | 125 | 7,173; 9 | 31 |
| | 5,000 | 0.66 | 2,252 | 632; 1,047 | 113 | 85,944; 211 | 5 |
| | 7,000 | 0.86 | 3,405 | 693; 968 | 74 | 154,958; 40 | 5 |
| | 10,000 | 0.74 | 3,419 | 672; 1,829 | 35 | 196,060; 612 | 8 |
| `2fe0643` | 3,000 | 1.02 | 3,063 | 625; 766 | 2.01 | 0; 0 | 0 |
| | 3,500 | 0.93 | 3,422 | 663; 1,113 | 4.1 | 0; 2 | 5 |
| | 7,000 | 0.76 | 2,698 | 708; 1,007 | 25 | 63,800; 15 | 4 |
| `0907089` | 3,000 | 1.00 | 3,001 | 614; 775 | 1.93 | 0; 0 | 0 |
| | 4,000 | 0.90 | 3,833 | 718; 994 | 7.2 | 26; 0 | 28 |
| | 5,000 | 0.85 | 4,191 | 716; 1,058 | 38 | 638; 12 | 3 |
| | 8,000 | 0.80 | 4,206 | 684; 1,084 | 25 | 75,156; 74 | 17 |

Above capacity, a step inherits the backlog of the one before, and the latency omits transactions that never committed. At 8,000 tx/s, 99,806 of
200,000 never committed, which exceeds the refusals. The step of 4,000 lasted 25 s and its latency was still rising, so it is an upper estimate
of the sustainable rate. The targets of 5,000 tx/s and of 750 ms are missed.

**The next proposer was the bottleneck.** At `6e0dd3a` and 5,000 tx/s, blocks stayed at the size controller's floor of 3,427 transactions and were
decided in about 0.65 s, but proposals were 1.5 s apart. At most heights the last precommit was the next proposer's, 0.5 to 1.1 s after the quorum,
while the median host was 73% idle. Holders forwarded more than their share of a block to it. The limit on forwarding (`bf8db9e` to `6875924`) is
the change aimed at this, and the committed rate at 5,000 offered rose from 2,252 to 4,191. What remains is uneven blocks, from 1,600 to 8,800
transactions, of which the largest take about a second to decide. We have no profile of a proposer.

**Rooflines.** Propagation, one copy of the block and signing need 165 to 300 ms. At 3,000 tx/s the prevote quorum forms 325 to 410 ms after the
proposal, the precommit quorum 120 ms later, and the median node decides 80 ms after that, so most of the excess precedes the prevote. The busiest node
sends 2.1 MB a block, which is 170 ms of its link. At its 790 bytes a transaction, the link would carry 16,000 tx/s. Hosts were 46% busy at
4,191 tx/s, and in nine profiles the tunnel used about as much CPU as the node and its signer.

### Real faults

The same machines at 3,000 tx/s and 1% loss. A partition between the data centers began near 29 s and a power loss of `dc-a` near 54 s, each for 12 s.
The power loss drops unsynced writes, and the hosts answer with resets; a silent one was not tried. No signing request was unanswered.

| Commit | Window, s | Blocks/s | Committed tx/s | Worst key | Decision p50; p99, ms | Transactions refused; unanswered | Signing refused |
|---|---|---|---|---|---|---|---|
| `9ea0eea` | 5 to 25, no fault | 1.00 | 3,001 | 100% | 644; 854 | 0; 0 | 0 |
| | 25 to 50, partition | 0.88 | 2,673 | 100% | 670; 887 | 506; 14 | 12 |
| | 50 to 100, power loss | 0.46 | 1,577 | 100% | 800; 1,701 | 77,135; 1,162 | 9 |
| `0907089` | 5 to 25, no fault | 1.00 | 2,996 | 100% | 643; 803 | unknown | 0 |
| | 25 to 50, partition | 0.60 | 1,987 | 100% | 637; 1,498 | unknown | 8 |
| | 50 to 100, power loss | 0.82 | 3,035 | 97.5% | 671; 1,362 | unknown | 36 |

Both runs miss 0.98 blocks/s. The second is also incomplete: our script started the next run before the load host had written its history. Its figures
come from the other 263 histories and a reconstructed run record, so nothing that clients saw was checked.

- **One height stalls after the heal, in both runs.** It began 3 to 6 s after the heal and took seven rounds, 6.2 s and 9.5 s. No proposal was
  signed in five and in four of those rounds, and the others before the last came too late. A round lasted 0.8 to 1.1 s. The cause is not known.
  It is close to the time at which the data centers reconnect, but outsiders' proposals were late too. There are two untested suspects. Holders forward
  without a limit during the first 5 s of a height on a chain that is not full, which on one host came to 12 to 18 MB. And a later round's proposer that lacks a
  precommit waits 300 ms of the 500 that others give it.
- **The power loss itself causes no long gap.** At `9ea0eea` the backlog of that stall overloaded each next proposer, as above, until the run ended.
  At `0907089` the chain committed the offered rate again, and two of the operator's keys missed one block each, one during the outage and one at the return.

### 1,000 validators

The whole of `thousand-loaded.json`, with every host's history. In the second run, 932 nodes had a one-core machine at 100 Mbit/s each, and 128
shared 64 two-core machines at 200 Mbit/s. Neither run had packet loss.

| | 48 eight-core machines, uncapped, 60,000-byte packets (`6e0dd3a`) | 996 machines, capped, 1,500-byte packets (`0907089`) | Target |
|---|---|---|---|
| Result | Passes | Fails `pace` and `live` | |
| Blocks/s; tx/s | 1.00; 3,001 | 0.17; 468 | 0.98 |
| Decision p50; p99, ms | 616; 737 | 2,955; 9,313 | p99 of 900 |
| Worst key before the halt | 100% | 100% | 100% |
| Busiest node, MB per block | 4.3 | 34.5 | 4 |
| First commit after the return, s | 5.3 | 32.5 | 5 |
| Transactions refused; unanswered, before the halt | 0; 41 | 75,059; 123,932 | |
| The same, whole run | 71,058; 46,104 | 142,789; 219,857 | |
| Signing refused; unanswered, before the halt | 0; 0 | 55; 39 | |

**On one-core machines the 64 relays saturate.** The result is worse than the 0.78 blocks/s of the earlier design on uncapped links. We did not run both
designs under equal conditions. Even the empty blocks before the load were 4 to 12 s apart. Medians of the one-core hosts from 20 to 40 s:

| | Peers | Idle | User | Kernel | Stolen by the hypervisor | TCP segments sent a second, tunnel included |
|---|---|---|---|---|---|---|
| Relay | 1,059 | 11% | 22% | 45% | 22% | 13,300 |
| Other node | about 87 | 79% | 9% | 13% | 1% | 2,200 |

In profiles of two saturated relays, the tunnel had 38 to 40% of the samples, kernel workers 12 to 15% and the node 36 to 38%. A slow height then
feeds itself. Nodes report a halt after about 4 s without a commit, which each did about 14 times, and they deferred nearly as many commits to wait for
reachability. A relay's mean traffic per block was 5.1 MB of statements, 4.6 MB of shards and 3.6 MB of votes, against none, 1.5 MB and 1.7 MB
in the first run. Most heights needed two or three rounds.

**Roofline.** The first run's mean relay sent 3.3 MB a block, and the busiest 4.3 MB, which is 340 ms of a 100 Mbit/s link. The saturated relays
sent only 2 to 3 MB a second. So the link would suffice, but these cores would probably miss a block a second even without the feedback. The run does not
show what one core does without a tunnel. Not tried: sending vote bundles and statements through the grid, so that no node has 1,059
connections, and polling for statements less often on a slow chain.

**The return on eight-core machines.** Times after the return: the sampled nodes had replayed their blocks by 1.5 s, and their halt proofs were
complete at 3.1 s. Round 0 ended at 3.5 s, round 1 had no proposal, and round 2 committed at 5.3 s. Some returned nodes still counted under a third of
the power as reachable and deferred that commit, so the next height took three rounds and committed at 9.0 s. The backlog was gone after 39 s.

## What would limit 10,000 validators

Estimates from the runs before chunk dissemination, not measurements:

- A relay's bytes grow with nodes over relays, and their number is capped at 64: 340 MB a block. Dissemination needs a
  third hop, or relays in proportion to the network.
- A quorum of ed25519 signatures is 430 KB and about 100 ms of verification at every hop of both vote steps, and every
  block carries one more. Only aggregate signatures remove that, and they would end compatibility with CometBFT's light
  client.
- Attestations from two thirds of 10,000 equal validators do not fit one 256 KiB recovery message.
- Each relay would hold 10,000 connections, above the default `max_peers` of 4,096.
