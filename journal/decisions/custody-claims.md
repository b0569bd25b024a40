# Custody claims and migration

## Problem

A cluster that is restored as a whole cannot learn from itself what it has signed. The chain can tell it: a claim names the processes
that may sign from two heights on. This part of the starting design had been checked only by reasoning, and most holes were here.
[model-checking.md](model-checking.md) lists five more.

| # | Simpler design | Schedule | Rule |
|---|---|---|---|
| 13 | Claims without a sequence number | An old claim is replayed and undoes a migration | A claim commits only as the successor of the one in force |
| 14 | Migration only copies the record | The source is restored, or one bundle is imported twice | The chain decides who signs, and a handover is bound to one claim |

## Holes in the starting design

Both were found by reasoning, before the code was written.

**A peer proof for a moved replica.** A clone of A on another machine joins by peer proof, while A runs on behind a partition. The chain
halts and B restarts. The claim still lists A's identity, so A and B complete a halt proof, while the clone signs with W. That takes
one clone and one restart. A peer proof now admits only the machine that the claim lists. A moved replica waits for a new claim,
which costs a few blocks of redundancy and no vote. Test: `TestMovedReplicaNeedsClaim`.

**A restored source that is faster than the pending claim.** In the design, the target signs once more than 2/3 have stored its claim,
and a stored claim aborts the source's halt proof. But the source can be restored and complete its proof *before* anybody has stored the
claim. Then both sign.

| Option | Cost |
|---|---|
| The source retires only after the claim is stored | Nothing can be handed over until the quorum is back, and the source must survive until then |
| Attesters remember every nonce | Unbounded state |
| Attesters remember the last height at which each key asked | One number per validator |

The third is the normal path, and the first is the fallback when the key did ask. Test: `TestTargetWaitsForSourceThatProvedHaltAfterExport`.

The design also lets any valid pending claim abort a halt proof, which puts whole claims into every attestation. Not counting an
attester that lists one has the same effect, since the two sets intersect, and needs no claim to be verified.

## Holes in the first implementation

| Found by | Fault | Fix |
|---|---|---|
| Reading | A replica that no claim had listed yet had the all-zero key. Under ZIP-215 anybody can sign for that key | It never counts |
| Simulator | A group accepted heights below its own claim. A migration target has no record of those | A group knows its first height |
| Simulator | Before the first claim, a clone completed a halt proof beside its original | The log names its machine |
| Simulator | The same with a wiped clone, whose log names nothing | Only a log that names this machine may use a halt proof then |
| Simulator, one seed in a million | Attesters that had stored a pending claim moved their own keys in the same halt. Their targets were continuous but had promised nothing, so the first key's wiped source completed a halt proof. I had known of this and listed it as outside the model | A handover carries the attester's memory, and a retired cluster promises nothing |
| Reading | A take-over that was not needed stayed armed, and would have undone a later migration | It ends once the replica is a member |
| Scripted test | An empty handover counted as active, so a source never retired | |

The simulator also found stalls. The source's own claim, signed during a halt, competed with the migration's, so nodes now claim only
while the chain is live. The design claims at once after a halt proof; this costs a block more without the continuous state.

A scenario found one more. Every node was pointed at the target while one height of the source's claim remained, and the chain needed
the key. The source had no node to tell it of the halt, so it never retired. The administrator now relays the target's report.

## Who may displace a claim

The design forbids displacing a claim that other machines made after one's own start. That needs a reliable "after", which a stale node
cannot give. It also lets a new clone take the key from a working original, and never gives it back when the clone stops. The rule is
now that other machines are displaced only after five commits without the key's precommit. Claims are safe in any order, so the rule affects only
availability.

## Who signs a claim

A majority of the registered replica keys cannot sign once it is lost, so the chain also takes the consensus key. Whoever has that key
could sign twice anyway. Because the first claim is signed that way, a genesis file needs no claims, and no knowledge of machines.

## Not done

If the target restarts after the claim is signed, the claim lists dead processes, and the key misses blocks until the next one. A
target with a halt proof could adopt that claim, but that stretches the assumption of one process per identity into a live chain.

## One replica that could claim alone

A replica whose key the claim in force did not list, or that had a take-over order, added the consensus key's signature to any claim for its
cluster. That signature suffices. If such a replica was unreachable during a handover, its node could still obtain a claim that beat the target's,
after `key migrate` had said that the source may be stopped. Found by reading; `TestUnreachableReplicaCannotUndoMigration` failed in both forms.

| Option | Objection |
|---|---|
| The migration waits for the commit if it sees an unlisted replica | What there was. It cannot see an unreachable one |
| It waits unless all three answer | No migration away from a damaged cluster would finish in a halt, and an old take-over order would still act later |
| **The consensus key signs only after a majority of the claim's members** | Chosen. That majority intersects the retirements. It costs one more round trip for a first claim or a take-over |

The rule replaced two special cases: which replicas may use the consensus key, and which the migration must distrust.

## Replay after pruning

A pruned key started again at sequence 1, so anybody could resubmit its old first claim from an old block, and then its successors. That gives the
key to a former cluster. `TestClaimsFromBeforePruningCannotBeReplayed` showed the chain accepting it.

| Option | Objection |
|---|---|
| Keep a sequence number per pruned key | The table grows without bound again |
| A claim expires after some heights | Claims of a handover must outlast any halt, and numbers would still recur in retirements and attesters' records |
| **One number for the table, above every pruned claim and its possible successor** | Chosen. A first claim starts above it, and a pending first claim signs it |

[height-proofs.md](height-proofs.md) had rejected this for touching every "predecessor plus one". It touched four.
