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

## What would limit 10,000 validators

Estimates from the figures above, not measurements:

- A relay's bytes grow with nodes over relays, and their number is capped at 64: 340 MB a block. Dissemination needs a
  third hop, or relays in proportion to the network.
- A quorum of ed25519 signatures is 430 KB and about 100 ms of verification at every hop of both vote steps, and every
  block carries one more. Only aggregate signatures remove that, and they would end compatibility with CometBFT's light
  client.
- Attestations from two thirds of 10,000 equal validators do not fit one 256 KiB recovery message.
- Each relay would hold 10,000 connections, above the default `max_peers` of 4,096.
