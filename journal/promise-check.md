# Checking the promises from the outside

## Problem

The scenario runner's checker, the scenarios and the product grew together, so they can share a wrong assumption. The
check here was written by a model that wrote none of the product, from the promises and the manual.
[docs/guarantees.md](../docs/guarantees.md) has the resulting map and the commands.

## Design

- **Only answers count.** `test/promises` records what RPC clients and a node of each key receive, and judges it with
  CometBFT's types. The runner's history instead comes from an observer inside each process.
- **The third node remembers.** It keeps every vote that a replica has shown it, and contradicts the last 30 about twice a
  second, so it also hits the moment at which a restored replica is unfenced. A scenario's probe is a single event.
- **Exactly two thirds outside.** In most adverse scenarios the operator holds exactly a third, so every block needs it.
  The shipped scenarios mostly need the operator only at their end. That difference found the migration stall below.

## Faults found

| Fault | Found by | Cause |
|---|---|---|
| A node with an old or empty disk served old balances and nonces after 4 s, if it started while cut off | `TestRolledBackNodesGiveNoStaleAnswers`: heights 0 and 5 after height 9 | "No commit for 4 s" counted as knowing that the chain was halted at the node's own height |
| A migration stalled for good once the nodes used only the target, if the chain needed the keys | `single-replica`, `pointed-before-migration`: no commit in 35 and 50 s | A source learned of a halt only from its own nodes, so it never retired |
| New directories were not synced to their parents, and the node key was not synced at all | Reading the code against the semantics of `fsync` | `MkdirAll` followed by a sync of only the last level |

The first fix for the stale answers failed the same test: when the cut healed, reachability arrived before the peers'
heights, and a wiped node answered once from height 0.

Reading found no fault in the batch verifier against ZIP-215, in the privval handler, in the ABCI requests and the order
of `FinalizeBlock` and `Commit`, or in the rename and sync order of the signer log's repair and the block store.

## Do the checks fail when they should?

| Change to the product | Result |
|---|---|
| The high-water mark check deleted | `TestPromisesHoldThroughFailovers` reports 17,090 violations; the first are double signatures |
| A replica ignores the claim that a request names | `uninformed-source` fails: each probe obtains about 110 conflicting signatures from the source |

## Changes to fault tests

- **The probe names the claim that the chain has in force at each height**, and no longer the one that each replica
  believes in. A node's state fixes the claim of the height that it decides, so a stale or restored standby names the same
  one, and the probe asks everything that it could. The second row above shows that it still reaches a displaced source.
  A node that names an older claim on purpose does get a second signature from such a source: the fault model lists
  lying nodes as outside. The probe sends no halt proof or progress proof, so scenarios also `point` real standbys at a
  restored source.
- **`migration-halted` was rewritten** and lost its case of a source restored in the same halt. The earlier file passes,
  and is kept as `source-restored-in-halt`.
- **The random replica schedules changed** after one had failed. The failing seed, under the earlier schedule code, fails
  before the fix to the merge of locks and passes after it.

## Wrong guesses

- The first `interrupted-recovery` never resumed. It left 40 of 120 continuous and 70 continuous or intact, and the fault
  model promises a resumption only above 40 or 80. Refusing was right. It now restarts one signer fewer, with the same
  windows and seed; a second model checked that change. The case is easy to reach: restore 42% of the power, and merely
  restart the signers of another 25%.
- Four wrong balances at the end of a run were the checker's: it replayed only the blocks that its readers had fetched.
  It now fetches the rest, and reports a missing block as such.
- Two resumptions took 19 and 20 s with a load average near 400 on 32 cores. On a quieter machine both took about 2 s.
  The slowest that remains is `waves`, 13 to 17 s: a third of the power stays absent, and every vote is needed.

## Unexplained failures

In one run of all 18 adverse scenarios, three failed their windows, with no double signature or fork. All three ran in the
same two minutes, while other work held the host at 93 to 99% CPU and a start took 26 to 43 s instead of 8.

| Scenario | Failure | First commit in two other runs |
|---|---|---|
| `migration-then-halt` | First commit after 39.6 s; two status requests timed out | 1.9 and 2.6 s |
| `clones-in-halt` | First commit after 41.2 s | 1.6 and 7.4 s |
| `source-restored-in-halt` | Two nodes did not report the halt 8 s after the last commit | Passed both times |

CPU starvation is the likely cause, but is not proven. One untested guess: batches of more than 512 transactions are verified
on a low-priority thread, which other programs can starve. The first blocks after a halt are that large, and their commit
latency was 3 to 7 s.
