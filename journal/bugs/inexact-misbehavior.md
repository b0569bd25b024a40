# `Misbehavior` has a late time and a low power for old offenses

**Found by:** a model that wrote none of the code, from the manual (K33).

**Symptom:** Beyond 128 blocks the time is late by up to 1/16 of the age, and beyond 8 changes the power can be too low.

**Cause:** Every node must stamp evidence alike, also one without old blocks, so the history is a bounded part of the engine state.

**Failed attempt:** Keep every block's time. The state is copied, encoded and hashed for each block, stored for every 32nd, and sent with
each state proof. Measured for the times alone, at one block a second:

| Evidence period | Bytes | Time per block |
|---|---|---|
| The sampled history, about 400 entries | 2,407 | 0.04 ms |
| 48 hours, CometBFT's default | 1.0 MB | 12 ms |
| 21 days | 10.9 MB | 137 ms |

Exact powers add an entry for each change, which on an SDK chain is several per block. A Merkle accumulator would keep the state small, but only a node with the
whole period could prove an entry, so evidence would be lost on chains of pruning nodes. An exact history needs a store of its own that snapshots transfer.

**Designs that take the exact values from the block store** were worked out, and not built. Each replaces the error with a worse one:

| Design | Defect |
|---|---|
| Validators accept exact values that their own store confirms | Validity then depends on the node. If faulty validators help such a block to a quorum of prevotes and fall silent, the locked nodes and those without the old block never agree |
| Validators without the block accept any value within the sampled bounds | The same halt, and a proposer could overstate the power |
| The block carries a proof against a root in the state, and may omit it | A pruning proposer, or the offender's own, still states the sampled values |
| The proof is required | On a chain whose validators have all pruned or skipped that block, the offender escapes |

**Still open:** `TestOldOffenseHasLateTimeAndLowPower` in test/known shows it. The power is never too high. A late time spares stake that began to unbond in between, and delays expiry.
