# Thresholds, first claims and budgets

## Problem

The first release unfenced a key on more than 1/3 continuous, or more than 2/3 intact. That was too weak and too strict at once.

| Scenario | First release | Now |
|---|---|---|
| `large-operator-rollback` | 17 double signatures, 9 forked heights | Refuses, and resumes when the absent return |
| `restore-and-restart`, `everyone-restarts-in-halt`, `restore-in-cold-start`, `one-lost-one-wiped` | Halted with 92 to 100% online | Resumes |

## Thresholds

A proof is wrong only if the absent, the rolled back and the liars form a quorum. Each rejected option is a define that fails in `haltproof.pml`.

| Option | Counterexample |
|---|---|
| A continuous third suffices | 30% restore, 10% lie, 30% lag |
| Restored power counts fully | 40% restore, 30% lag |
| Restored power counts for nothing | Safe, but the stalls above |
| No term for the largest operator | It rolls back 40% silently, and vouches for itself |
| That term by cluster | The same with two clusters of 20% |
| Nine tenths always suffice | 60% roll back, 30% lag |

The price: after a power loss everywhere, a chain with an operator of 40% needs 73.4% online. `TestHaltEndsAtThreshold` checks the boundaries to 0.1%.

The grace period first began when the second threshold was met, which attesters allow only after their own quiet period. It now begins when
a quorum has answered at all, since validators that are ahead show that by gossip. In `bare-quorum-slow-links` the halt proof took 14.4 s
before and 10.3 s after, one run each. Safety inside the fault model depends on neither.

## First claims

A generated key used to sign without a claim, on the machine that made it. A home that was moved and then given 37.5% halted the chain for
good: power applies one height before the first claim can.

| Option | Objection |
|---|---|
| Claims in the genesis file or the staking transaction | They bind the machine before the move |
| Any copy may prove a halt | Two copies sign (`NO_FIRST_CLAIM`) |
| Attesters store the first claim that they see | Replicas of one cluster that have not met are rivals, and stall (`NO_MERGE`) |
| **The same, merging claims that differ only in unknown machines** | Chosen |

At genesis every key has such a claim, and listing them in every attestation would be quadratic. An attestation lists only those that it has *not* stored.

## Budgets

A node without a key could delay a cold start beyond a minute with 1,000 challenges a second. Gossip now authenticates the origin, and the session drops everything
from others than validators: `TestUnauthenticatedChallengesHaveNoEffect` gets the same time and message count with and without the flood.

A validator has six broadcasts per period, and all but the best-ranked collector share 24. A budget alone was not enough: a well-ranked
validator that sends challenges and never a bundle would be followed for its whole term. Requesters now pass over it after eight periods. With two of
seven validators flooding, every honest key is unfenced after about 7 s.

## The veto

Two holes, both in rules that had been reasoned about only:

| Found by | Schedule | Fix |
|---|---|---|
| The simulator, in its first 100 seeds with such clones | The original is a member only of the next height's claim, so it does not veto. The clone's proof covers that height too | Either membership vetoes |
| `veto.pml`, at depth 20 | Both are fenced, and only the higher nonce vetoes. The lower had asked before the higher started, so neither is vetoed | A fenced process answers its clone's challenge with its own request |

Letting the lower nonce yield by itself was rejected: a collector can invent such a request, while only a replica can sign a veto.

## The simulator

- Its list of seeds outside the model is gone. Plans are drawn inside the bounds, before the run.
- Seeds 848668, 663948 and 559828 each had an operator with all the power. The schedule is scripted now. At 40% and 66% it is refused. At 100% the
  survivors' disk and records equal those after the loss of a site, from which they must resume, and the test asserts that equality.
- An intended wait is not just accepted. A second implementation of the thresholds must agree, the status must ask for power, and the chain must resume once it returns.
- That implementation was wrong in 2 of 5,000 seeds. It knew the operator of an absent key without a claim, which no validator can know.
- Two scripts, for a cluster without custody and for a claim on one replica, passed with their rule removed once reads had moved into the cluster. Replica tests now cover both rules.
- A seed costs about 250 ms, up from 60. Verifying signatures is 40% of that.

After 6,500 seeds without a product failure, the first 120,000 had 14. Three were double signatures through a third hole in the veto
([untrusted-nodes.md](untrusted-nodes.md)), which `veto.pml` had missed because no claim committed in it. The others were stalls of a migration during a halt.

| Seeds | Cause | Fix |
|---|---|---|
| 7 | Each target replica now verified for itself that the handover was uncontested. After a restore the attesters could not show that again, while one active replica kept the source from being asked to confirm | That replica signs a receipt for its peers |
| 2 | The source's own claim won, and it took its target's last votes for a rollback of its log | Its mark rises to the claim's first height |
| 1 | A supplement from another majority repeated a replica, so every later delivery was refused | Only the majority must be distinct |
| 1 | An intended wait, but the target's status showed the source's reason | Progress is kept per replica |

The first million then had 12 failures, none a double signature or a fork.

| Seeds | Cause | Fix |
|---|---|---|
| 4 | A commit landed 2.6 to 3.0 s into an outage. The commit gate added an interval for a block that predated its statements | The first block after statements adds none |
| 3 | The lying node of a sole validator prevoted an invented block, and so had a true polka for precommitting it | None is possible, since a signer sees no blocks. **The test changed:** liars now precommit another block than they prevote, and the fault model states the limit |
| 2 | A handover waited for a replica that the first claim omits, which cannot sign a retirement | The two listed ones suffice, and the better record counts |
| 1 | Two migrating keys needed four attestations, and the limit was three | Two per attester |
| 1 | An intended wait, whose report an older one overtook | It is repeated |
| 1 | Every proposer waited for the block of an invented polka, and a validator timed out first | The wait counts from the polka |

The gate's fix was incomplete, as one seed of the second million showed: a lagging node still added an interval for each block that it caught up.
No block up to the statements' own height adds one now.

## Four faults on the first release

Their tests use events and helpers that 229d78f lacks, so each was ported to it with the same steps. A patched node stood in for `misbehave`. One run each.

| Test | On 229d78f | Control on 229d78f |
|---|---|---|
| `restore-with-false-attester.json` | 75 conflicting signatures, 10 forks | Without the liar: none, and it never resumes |
| `TestUnauthenticatedChallengesHaveNoEffect` | Not unfenced within 30 s. On real processes, no commit in 118 s | Without the flood: unfenced; 110 commits |
| `TestOriginalVetoesCloneWithItsIdentity`, with one request to each copy | Both sign the precommit of round 2 | |
| `TestMovedSignerJoinsWithOverOneThird` | Halted for the two minutes of its timeout, with power 640 of 640 reachable | With the home unmoved: passes in 11 s |
