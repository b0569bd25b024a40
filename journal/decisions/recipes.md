# Recipes

## Problem

Lanes give every node each transaction before its block, so a proposal should only name them. Nodes still differ: a batch is late or was given
only to the proposer, a precommit is missing, a node has just started, or `PrepareProposal` has written its own transactions. And after a power
loss everywhere, the batches of a locked block are gone. [The design](../../docs/design/proposals.md) describes the result.

## Options

**What a recipe names.** Calculated for 10,000 transfers a second from 260 origins.

| Name | Size of a recipe | Verdict |
|---|---|---|
| Each transaction, by 6 bytes | 60 KB | Three feeds would triple that |
| Each entry, by 8 bytes | Up to 40 KB, since an entry has about two transactions | The same |
| Each batch, by lane, sequence and a hash per lane, with a fingerprint per precommit | 4 to 8 KB | The prototype's plan. It needs a table of lanes, and the pool must track each transaction's batch |
| **Each batch, by 8 bytes of its hash; precommits by a bitmap** | 3.0 to 4.0 KB, measured | The proposer looks its transactions up by hash, so the pool and `PrepareProposal` need know nothing |

Short names are sound because a recipe is only a hint: the block's ID decides.

**What is missing.** The plan had three mechanisms: fetch a batch by hash, fetch precommits, and flood literals in parts, at three copies each. A fourth
would have fetched a whole block by its ID. All four became one: fetch the 16 KiB parts of the block that do not match its manifest. It costs more
for one missing batch of 10 KB, which touches one or two parts. It let the trees delete their own fetch.

**The parts hash.** The earlier one hashes a Reed-Solomon coding that never travels. For 2 MB, on a loaded host:

| Form | Time | Verdict |
|---|---|---|
| Shards | 5.9 ms | Kept for old blocks, the relays and the block that activates rules 4, so that an old node still reads why it must stop |
| **Manifest** | 3.1 ms | Each part is verifiable alone, so a liar is identified and parts spread before the block is whole |
| The header's bytes alone, with `DataHash` for the rest | Nearly none | Not built. It saves 0.4% of a small core, but verifies no part, and catch-up would have to build each Merkle tree |

**Equivocation.** The relays keep two proposals per round. Consensus ignores the second, so the mesh keeps one, and its inventory is only heights and rounds.

**A mismatch is no proof.** A nil prevote for a recipe that gives other bytes looked natural. But any validator can give the proposer a second valid signature
of its precommit, and would then fail every round. A proposer can waste a timeout anyway, by naming batches that do not exist.

**The block size of a running chain.** A setting that proposers name and voters compare, as with rules versions, needs a header field, and fails rounds until two thirds
have it. Validators vote with a transaction instead. Earlier rules must treat it as undecodable even with a bad signature, or the limit of four
bad signatures would change the results of old blocks.

**The default size.** With 4 MiB, two tests of the relays' mempool failed, whose limits are shares of the size, and the smallest block limit doubles. So only the mesh has it.
Raising `DefaultParams` would have changed the genesis hash of a file that omits the size.

## Spreading a block that nodes lack

`BenchmarkSpreadBlock`: 260 nodes on three continents at 100 Mbit/s, and 2 MB. The time is simulated, computation is free, and links carry nothing else. Two seeds each.

| Transactions that only the proposer has | To two thirds; to all, ms | Parts received per node |
|---|---|---|
| None | 50; 110 | 0 |
| 5% | 480; 820 | 7 |
| All | 1,030; 1,255 | 125, exactly one copy |

| One change, with all missing | To two thirds, ms | Writes per node | Kept |
|---|---|---|---|
| None, asking for the rarest parts first | 1,015 | 604 | |
| Random parts | 1,030 to 1,050 | 601 to 627 | Yes, as it is simpler |
| Offers every 60 ms, not 30 | 1,105 | 469 | No |
| Requests start at 4 parts; at 1, not 2 | 1,150; 980 | 676; 593 | No |
| 90% of the uplink, not 60% | 880 | 501 | No: lanes need the rest |
| All peers asked at once | 990 | 620 | No: a single late batch would cost a packet to every peer |

Two rules came from failures.

- Behind a queue of one second, requests expired and were repeated: 54 parts for a block of 32. The timeout now grows with the least delay of any answer: 32 parts.
- The first version fetched after 300 ms at the latest, so a node whose lanes lagged by more got its transactions twice. Late batches now postpone the fetch by their
  share of the block. Postponing it for any progress would let one lane hold every block by trickling.

## The cost of a block

A profile of one real process among four validators at 10,000 transfers a second, on a loaded host. Each figure rests on 5 to 25 samples.

| Work per block | ms | Note |
|---|---|---|
| Assembly and manifest | 2.4 | One copy, which the store then writes |
| Decoding | 2 | Mostly reflection for each transaction, since removed |
| Merkle tree | 3.6 | The transactions' hashes come from the pool. They would take about as long again |
| The pool's verdicts | 3.6 | In place of about 95 for the signatures. A slow decision asked twice, and now once |
| Execution; index of nonces | 10; 3 | Virtual time had not charged the index, decoding or encoding, and now does |

The whole path, in virtual time: `peak.json` without its faults, 260 small machines, one run each, with logging added for the stages.

| Commit and seed | Window | Transfers/s; blocks/s | p99, s | Median; busiest core | Blocks of which any node fetched a part |
|---|---|---|---|---|---|
| `1a29296d`, 41 | 10 to 25 s | 10,024; 1.00 | 2.67 | 72%; 92% | None |
| `9b13a4fe`, 7 | 10 to 40 s | 9,944; 1.00 | 2.40 | 71%; 90% | 1 of 30, at 10 nodes |

The seeds differ, so the two rows compare no change. From the start of a block's build, a typical height's median node saw: publication after 80 ms, the recipe
after 170, the block after 180, its validation after 205, the decision after 490, and the end of execution after 590. The slowest machines publish after up to 290 ms.

A wrong guess: proposals would outrun their freshest batches, and nodes would often wait. The median node lacked no batch at any of these heights.

## Open

- A lane owner that gives batches only to proposers delays each block by about 400 ms. Proposers could avoid the fresh batches of a lane for which they have waited. That gained 3% in the prototype.
- A block of literals takes a second at 2 MB, so an application that rewrites everything cannot keep a block a second at that size.
- Transactions that wait for over 6 heights and 8 s are fetched with their block. The pool still holds them, but a recipe cannot name them.
- An application that returns more than one transaction per 100 bytes of a block is still cut, since ABCI cannot state a count.
- Execution starts only after the decision. Starting it at the prevote could save about 70 ms of latency, but the built-in application cannot roll back.
