# A thousand validators on 32 cores

## Problem

`thousand.json` runs 1,060 nodes and 943 signers on one machine, and had never met its pace. We set out to make votes cheaper, and found
that at `7fb8ae3` it committed no block at all in three minutes.

By default it still commits none there. With `--cpu-priorities` it starts, halts and resumes, and fails its pace: 0.36 and 0.24 blocks a second
against 0.9. It passes without that flag on [more cores](multi-machine.md#both-scenarios-on-370-cores).

## Roofline

At 0.9 blocks a second, 32 cores leave 33.5 ms per node and block. A node verifies 667 prevotes, 667 precommits and the 333 other
precommits of the next block's commit. With all cores busy each costs about 18 µs, so signatures alone take 30 ms. That would allow one
block a second if nothing else ran and no core ever waited for the network.

`perf record -a -g` over 24 s of the pace window, at 2.8 s a block:

| Processes | Cores | Per process and block | Largest parts |
|---|---|---|---|
| 996 ordinary nodes | 21.3 | 60 ms | Vote signatures 51%, the runtime's monitor thread 10%, applying the block 6%, garbage collection 3% |
| The 64 busiest nodes, taken to be the relays | 4.4 | 193 ms | System calls 29%, vote signatures 18% |
| 943 signers | 2.4 | 7 ms | Log 27%, garbage collection 15%, monitor thread 12% |
| Idle | 3.6 | | |

## The collapse at genesis

One run each, with up to 4 cores of other work. The changes of a row landed together, so the rows do not separate them.

| Build | First block | Pace |
|---|---|---|
| `7fb8ae3` | None in 180 s | |
| With the cheaper height below | None in 130 s | |
| Also fewer evaluations, and `GOMAXPROCS=1` for all nodes | None in 165 s | |
| Also the relay rule, and priority for relays | About 70 s; all can sign after 108 s | 0.2 blocks/s |
| Every change but the priority and `GOMAXPROCS=1` | None in 178 s | |
| Every change (`e25bb8b`) | About 40 s; all can sign after 63 s | 0.36 blocks/s; resumed 21 s after the return |
| The same at `a028e73`, other work not measured | All can sign after 70 s | 0.24 blocks/s; resumed after 8 s, then a gap of 25 s |

- **Every node acted as a relay.** The relays were the best 64 among a node and its responsive peers. An ordinary node has 64 peers, so
  one slow relay put the node itself in the set. It then sent 16 heartbeats a second instead of 2, and its bundles to all relays, which
  made more of them slow. Now it counts itself only when too few better ranked nodes remain untried or working. One ordinary node had
  sent 12.2 MB on the vote channel in two minutes; with the rule another sent 0.2 MB in the same time.
- **Askers repeated a failing count.** Four times a second, each went through up to 32,000 attestations that had not changed: 14% of all
  CPU, and about 2% of a node's afterwards. It now does so when an input changes, after a proof, in the grace period, or after four wave periods.
- **A slow chain verified each quorum twice.** A height of over 3 s counts as a halt, in which a node reads its certificates back from
  the signer and verified them: 20% of a node's CPU, which kept the heights at 5 s. It now uses the quorum of the same rank that it holds.
- **Address records** took 10% of a node's CPU while it connected, at three single verifications each. An exchange is now one batch, so
  these signatures follow ZIP-215 too. A relay also spent 8% on ranking all its peers at each new connection. Neither fix was timed alone.
- **A relay got 7% of a core.** The kernel gives 2,000 busy processes equal shares, but a relay has a thousand handshakes to finish within
  their 10 s. They timed out, and the nodes dialed replacements. That is an artifact of one machine, so the workaround is in the test network:
  with `--cpu-priorities`, all but the seeds and the operator's replicas run at nice +10 on one thread. At first that was automatic above 50
  processes per core, which silently changed a failing scenario's environment. On 360 cores, without it, block 1 came within 10 s. Nothing in
  the product yet slows its dials and recovery waves enough to start on 32. Refusing queued handshakes, as a signer does, was not tried.

Our first guess, that vote verification was all that stood in the way, was wrong: it was 6% of the collapsed network's profile.

## The cost of a height

`go test ./internal/chain -run '^$' -bench Height -cpu 1`, 1,000 validators, old and new code alternated on a busy machine:

| Part | Before, µs | After, µs | Allocated before; after, kB |
|---|---|---|---|
| Commit hash, from one encoded template | 1,387, 1,096, 1,524 | 434, 536, 523 | 427; 33 |
| Proposer priorities as a slice, on one shared CometBFT set | 369, 327, 368 | 71, 116, 116 | 145; 17 |
| The same, and the consensus hash from cached encodings | 1,244, 985, 1,411 | 401, 365, 440 | 542; 159 |
| 664 votes through `internal/signature`, keys decompressed once per set | 13,750, 12,521, 17,941 | 8,966, 12,827, 13,756 | 846; 142 |
| 136 votes | 3,305, 2,865, 4,191 | 1,932, 3,199, 4,000 | 179; 24 |
| 8 votes | 266, 212, 267 | 255, 263, 468 | 24; 3 |

Both hashes also ran twice per block, in validation and in execution, and now run once. The verifier's gain in time is within this noise,
and small batches lose a little. It stays for its allocations.

At 200 validators the changes cost nothing, and any gain is within the noise. `steady.json` cut to 25 s, alternated on an idle machine,
with no refused or unanswered request. The second commit also has other work of the same period:

| | CPU-s per node and block | Decision p99, ms |
|---|---|---|
| `e631fc7` | 0.067, 0.061, 0.060 | 429, 330, 326 |
| `e25bb8b` | 0.063, 0.060, 0.058 | 348, 332, 334 |

## Cheaper signatures: what was not taken

A vote costs about as much as 106 point additions: 33 for the square root of R, 18 for R's term, 36 for the key's, 9 for summing buckets
and 10 for hashing and scalars.

| Option | Gain on a vote | Why not |
|---|---|---|
| Hints in bundles | 30%, estimated, on four votes in five | Bundles grow by half, and a relay's uplink is the limit on separate machines. |
| Tables of shifted keys | 12%, estimated | 2 MB per process, and a second multiplication method. |
| Eight lanes of AVX-512 IFMA for square roots and buckets | 5.3 µs against the library's 29 without expanded keys, at 667 signatures; one run of a prototype on a busy machine | It needs assembly of our own beside a portable copy of the same logic. The project is written in Go, with each piece of logic once, so the prototype was deleted. |

The first two together would take a node from 60 to about 50 ms, and the third to about 38. None reaches 33.5 with the relays and signers.

## With chunks, statements and verifying signers

One run of `thousand-loaded.json` on 83992eb: 48 eight-core machines with about 22 nodes each, three regions, 1,500-byte packets, no cap, and the
operator's sites in one region. All 52 histories were collected, with no conflict among 135,968 signatures. It made 0.48 blocks/s, where c5a696b had
made 1.00 on 42 such machines. CPU per node and block rose from 0.12 to 0.29 s, of which the signers take 0.03, and the busiest node still sent 15.5 MB
a block, with 2,614 writes against a mean of 140. So the relays' load was not spread at this size, probably because votes still pass through them.
That is a guess: the run was not profiled, and the packet size may differ between the two. A run on 1,000 one-core machines would have cost about 300
core-hours to show the same, so it waits for a fix.

## The machines' tunnels, and a wrong count

The guess above was half right. We repeated the run on 48 eight-core machines for 45 s without a fault, after the second tuning of
[chunk-dissemination.md](chunk-dissemination.md), once for each packet size:

| Packets | Blocks/s | Decision p99, ms | CPU per node and block, ms | Busiest node, MB a block |
|---|---|---|---|---|
| 1,500 bytes | 0.49 | 3,485 | 243 | 18.8 |
| 60,000 bytes | 1.00 | 698 | 119 | 4.4 |

The second run's record lacks five of the 50 hosts, so it counts for speed only. Twenty-two nodes share one tunnel, which at 1,500 bytes carries a few
hundred Mbit/s, about what they need. Once the chain is slow, relays also send statements (3.8 MB a block) and repeated votes (4.2 MB). At pace, the
busiest relay sends 2.8 MB of votes and 1.7 MB of chunks.

On separate machines the byte counter had left out connections that a node dialed by name. The earlier 15.5 MB here, and 2.3 MB at 200 validators, are
too low.
