# The promise check on the mesh

## Problem

The mesh, the lanes and the pool replaced the whole path of a transaction, and their tests came from their authors. A model that wrote none
of them listed the promises of the README, the mempool reference and the pool's design, and checked clients' records against them.

## Method

Real node and signer processes ran on one machine, each in its own network namespace, with 10 ms of round trip between sites (none in seed 12).
The host was saturated throughout: a load average of 100 to 360 on 32 cores. So no time below is a benchmark.

- **Layout.** 8 to 24 nodes: four validators with 17.5% each, two followers, and one operator with 12 to 60 keys on 1 to 9 pairs of a primary and a standby.
- **Faults.** Kills, orderly stops, pauses, cuts in one or both directions, packet loss, restored and wiped disks, migrations, and halts, up to four at once.
  Each node's home was an ext4 image, and a power loss replaced it by a copy without the dirty pages. Replicas were only killed and cut off.
- **Clients.** Some send once and never again, to one node, to two, or to a new node each time. Others resend, wait for commits, audit outcomes, query and subscribe.
- **Applications.** The built-in one, and an external one with two kinds of sender. One has sequence numbers. The other has none, so the application hides
  no repetition and no change of order.
- **Lateness or loss.** After the last fault, accepted transactions had 46 s to commit, and the accepting node was asked about the rest.

The checker reported each of 20 planted violations, in one history of each application. A build whose transaction log never syncs failed it with 144 lost transactions.

## Results

14 runs with 12 seeds had 107 episodes, 2,788 blocks and 927,144 transactions. Later runs had the earlier fixes.

| Promise | Checks | Violations |
|---|---|---|
| No fork; one precommit per slot; no evidence | 144,026; 736,071; 2,802 | 0 |
| Nothing executes twice | 927,144 | 0 |
| Balances, nonces, stake and supply follow from the blocks | 130,859 | 0 |
| Outcomes are true; no answer is stale or goes back | 131,118; 268,497 | 0 |
| The order of the accepting node | 42,407 | 0 |
| An accepted transaction commits | 655,968 | 3 by fault 1, 1 by fault 3, 3 by limit 1. Each is a sender's first missing one |
| No transaction fails for its position in a block | 487,747 | 48 by fault 1 |
| A refused transaction never commits | 219,818 | 1, answered with `context canceled` during a shutdown, which is no verdict |
| No commit in an outage | 49 outages | 0. One alarm was a block that three nodes showed at their start, from before the power loss |
| Commits resume within 30 s | 69 periods | 0. The longest gap was 27 s, by fault 2, and otherwise 10.7 s |
| Every node and key recovers within 30 s | 107 | 0. The longest took 16 s |
| A key signs through a failover | 57,091 | 0 |

64 more transactions were lost within the stated limit: every accepting node lost its disk, and every node crashed. 1,410 committed although the first
of their two origins lost its disk before that. Whether the second had sent them is not visible to a client.

## Faults

All three need an external application. Each fix has a test that fails without it.

1. **A successor committed before its predecessor, and failed for good.** A proposer's `CheckTx` sees its own transactions, and those of `data/stream-peers`,
   before a batch brings them. The proposal skipped those, and took their successors. A delivery during the scan did the same within one origin's stream.
   A block now ends before such a transaction, for up to 8 blocks. Taking it instead would put its bytes in the recipe. That option was not built,
   and the cost in latency was not measured. Seed 5 had 43 failures before the fix, and no later run had any.
2. **The chain stalled for 27 s after a halt.** One block took a backlog of 9,678 transactions, and no proposer called `PrepareProposal` for the next 21 s. Each
   lookup of a committed transaction read and hashed its whole block, and a proposal waits for the lookups of resent ones. The store now keeps the positions of four blocks.
   The cause is from the code, not from a profile. With the fix, five such halts, with blocks of up to 21,330 transactions, had gaps of at most 2 s.
3. **An origin dropped a valid transaction.** After a power loss everywhere, one sender's sequences on five origins returned over 32 blocks. The last origin dropped its part
   after 20, and a second power loss removed the other copies. It now waits 120 blocks. I rejected the whole lifetime of 600: an invalid transaction
   at the front of a stream keeps restarted proposers from releasing the rest. No run with real processes followed this fix.

## Limits that remain

[Resends](resends.md) have since removed the first two, and the bounds of 8 and 120 blocks above.

1. A follower never sends or proposes another origin's transaction, so its copy saves nothing. Three were lost when their origin's disk was restored, every validator's node
   lost power 0.5 s after the acceptance, and only followers survived. The manual had promised more.
2. An origin starts its stream again only if none of it commits for 8 blocks. While its own proposals take a little, restarted proposers keep lacking the rest.
   After five halts with restarts, the last transaction committed 33 s after the last repair. This cause is inferred from who proposed what.
3. `signer status` was ready once in a halt, under 2 s after a node had reconnected. A later script showed it at once, for 4 s after a restart and 5.4 s after a pause.
   A node reports a halt to its signer only after its own timeout, and the replicas read every other report as a live chain. A fix needs a third kind of
   report, and makes status unknown after each catch-up. It was not built.

## Wrong guesses

- The checker first read code 101 of a batch as a refusal. It also covers a transaction that may still commit, which the RPC reference now says.
- It took the answer to a repeated `broadcast_tx_commit` for an acceptance, and reported changes of order.
- Twelve alarms about `signer status` came within 2.1 s of a real loss of the majority. One about a live node came 1.3 s after that node had applied a block.

## The earlier reproductions

195 of the 216 scripts passed on the mesh, before the fixes above.

| Count | Scripts | Reason |
|---|---|---|
| 11 | Nine of `consensus`, `early_double_vote_unpunished`, `padded_records_block_discovery` | Their lying peers are built on the deleted relays. **They did not run** |
| 1 | `takeover_drop_unrecorded` | It waits for a relay's takeover |
| 3 | `k31_backups_refused`, `paused_node_executes_twice`, `takeover_expires_as_gap` | The lanes refuse their bursts. Copies whose clients retry pass, with the same checks |
| 1 | `migration_drops_mark` | The reset of a chain that it needs is refused, also from the command line of 0.3.0 |
| 1 | `k01_two_copies_claim` | It counts signatures. Both have the same block and timestamp, as the [nonce claim](nonce-claim.md) intends |
| 2 | `known_k43_silent_replica`, `expired_lease_keeps_chain_halted` | They also fail on 0.3.0 |
| 1 | `halted_migration_exceeds_batch` | Its 420 nodes reached the timeout on the saturated host |
| 1 | `claim_floor_after_plain_restore` | It passed on 0.3.0. In all four runs that got so far, the rebuilt CometBFT node did not reach block 18 after the restore. In the last, on a quieter host, it stayed at height 0 for 35 s, its signer connection restarted after 5 s, and no vote conflicted. No mesh code is involved. [The cause](../bugs/stock-node-below-trust-root.md) was found later |

## The ported reproductions

Another model ported the eleven lying peers to protocol 3, and all pass with their original limits. Most ran once, on a busy host.
Four also ran on a build with their fault restored, and failed there: the response's size, the handshake, the path's length and the early votes.

| Script | Trigger on the mesh |
|---|---|
| `catchup_response_memory` | The response comes unsolicited, and again as an answer. Memory rose by 137 MiB, of 512 allowed |
| `false_parity_halts_chain` | One node gets a false recipe, and the proposer serves no part |
| `statement_path_bans_sentries` | Waves with 89 to 96 hashes, which the sentries were seen to forward |
| `intercepted_floods_block_resumption` | The nearest node forwards waves and challenges, and drops their answers. It announces no false distance |
| `pacer_debt_outlasts_peer` | Up to 16,000 requests for referrals a second on each connection |
| The other six | The same messages in the new formats |

- `migration_drops_mark` passes when 0.3.0 runs the first chain and the reset, and all processes are then upgraded.
- `takeover_drop_unrecorded` **fails** its original check, by design: no node takes over for an origin, and only the origin records a drop. The validators answer `unknown`,
  which is true and not final. Recording the drops of all origins would let any peer displace a node's own records.
- The three copies whose clients retry could pass without their triggers. They now require a backlog at the kill, a pause before the commit, and all 22 transfers.

## Clients and the Cosmos SDK

The three load scripts, the IBC transfer, the Cosmovisor upgrade and the takeover passed on the mesh. *smoke* with vote extensions passed three runs alone on three cores,
with 298 to 302 transfers a second before its halt. A first run shared those cores with other networks, and failed with 262. Its clients then kept timing
out after the halt, and 5,983 transfers stayed uncommitted. In a passing run, `CheckTx` took half of the applications' CPU time, since each origin checks every pending transaction.
