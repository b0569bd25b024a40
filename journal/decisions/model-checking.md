# Model checking

## Problem

The starting design had been checked by throwaway models for replication and the peer proof. Claims and migration had only been
reasoned about, and its first draft had had nine holes. We wrote three spin models, from the first implementation of
the replica and not from the design text. Six more followed with [the halt proof](#the-halt-proof).

## Holes

All five were found by reading the code in order to decide what the model had to contain. Spin then reproduced the first three,
and passes with the fixes. It found none by itself.

| # | Schedule | Fix | Define |
|---|---|---|---|
| 1 | A retires for a migration during a halt. A is restored, and rejoins by peer proof from B and W. B retires. The target has a majority of retirements and signs; so do A and W | Two passes by the same processes show that a majority was retired at one instant | `NO_SIMULTANEOUS_RETIREMENT` |
| 2 | A retires. It is restored from an earlier backup, completes a halt proof and signs. It is restored from a later backup, and reports its old retirement as a complete record | Only the process that retired may call its record complete | `TRUST_STORED_RETIREMENT` |
| 3 | The target signs under a handover. Its claim commits at h, and the chain halts again at h+1, where the old claim is still in force. The restored source looks for pending claims after the *latest* one, finds none, and completes a halt proof | Look for the successor of the claim *in force* | `FORGET_COMMITTED_CLAIM` |
| 4 | Only the source's node has seen the commit of H-1. The source retires at H, is restored, and completes a halt proof at H-1. A test for asks at H would miss it | A handover is uncontested only without asks at H-1 either | not modelled |
| 5 | Two claims name one target cluster on different machines. Attesters tell pending claims apart by cluster ID, so both targets complete a halt proof | Pending claims are identified by cluster and machines | `IGNORE_OTHER_TARGET` shows the effect |

Hole 1 is the serious one. It needs one restore of one replica, the mildest row of the fault model, and it is in the design text:
"the source retires the key on a majority" is not enough while the peer proof can bring a retired replica back.

One limit remains. Before a key's first claim the chain lists no machines, so a clone of the whole cluster can complete a halt proof
beside its original.

## What spin added

- The design says of the peer proof that dropping any one clause allows a double signature. For two clauses that is false. Merging writes
  in flight and dropping the old incarnation's acknowledgements close the same hazard, and the check fails only without both. Both stay.
- My first version of `NO_ACKNOWLEDGEMENT_DROP` did fail alone. It counted an acknowledgement for a vote that the replica had not accepted,
  which the code never does. A failing mutant can be as wrong as a passing one.
- The rule that a claim commits only once its predecessor is in force looked like a rate limit. It is a safety rule: an entry holds two
  claims, so without it a late precommit names the wrong one.
- `TRUST_STORED_RETIREMENT` passed at first, because the modelled operator never repeated an interrupted command. Requiring every mutant to
  fail is what exposed that gap in the model.

## Keeping the search small

| Change | Effect |
|---|---|
| A restart is a clone whose original happens to take no more steps | No crash or disk state in `replication.pml`: 216,633 states |
| Acknowledgements and signed claims only ever enable steps, so send all of them at once. Watch one height per run | `claims.pml` from unfinished after 100 s to 2.5 million states in 5 s |
| Two targets only with a one-replica source | From unfinished after 100 s to 203,920 states |

`handover.pml` with three replicas had 2.1 million states. The test of these three models, 38 runs, took about 110 CPU-seconds, much of it in gcc.
With `-DRESTARTS=3`, `replication.pml` has 46.6 million states and no violation. That run takes about ten minutes and needs hash compaction
(`gcc -DHC4`, `pan -w27`), which can miss a state with a very small probability.

## The halt proof

Several million simulator seeds had shown no double signature, but the halt proof had no model, and `handover.pml` assumed an ideal attester.
We wrote down what each model assumes of the layer below, and compared that with the code. Three assumptions were false, and
hole 9 came with a later change.

| # | Result | Schedule | Fix | Define |
|---|---|---|---|---|
| 6 | Double signature | A migration's target has only imported a key with 30% of the power, and attests as restored, with no mark. That counts toward the total. With 6% Byzantine and 29% lagging, a restored key of 4% completes a halt proof at a stale height | A cluster counts for a height only if it holds the key at that height | `COUNT_WITHOUT_CUSTODY` |
| 7 | Source and target both unfenced | The target's claim reaches only W of the attesters' cluster. A read of A and W reports it, and the target counts it as stored. A read of A and B does not, and the restored source completes its halt proof | A claim is stored only if the whole majority holds it | `STORED_ON_ONE_REPLICA` |
| 8 | An attester helps both | A and B attest to the source's ask, and only W stores the claim. A is restored, or the key migrates, and merges W's memory before B's. The claim then looks older than the ask | Another replica's ask contests every claim that it lacks | `MERGE_IGNORES_EARLIER_ASK` |
| 9 | Intact with an old mark | A log stops being restored once two claims list later processes, although no vote has raised its mark. After a restart a stale node reports an older claim | The mark rises to that height | not modelled, and not reproduced |

Again we found them by reading. Holes 6 and 7 were then reproduced in the simulator and 8 on replicas, before their fixes, and spin shows all three.
The random seeds had missed them, probably because 6 needs five shares of the power within a few percent of the thresholds, and 7 and 8 need
particular frames to be lost in clusters of three that hold over a third of the power.

Two limits cannot be fixed this way, and belong in the fault model.

- Attesters that are restored forget a pending claim, and are continuous again two blocks later. If the migration's claim commits after theirs,
  a restored source can complete a halt proof. So "any a for b = 0" does not hold until that claim is in force. This is by reasoning.
- Spin found one stall by itself. One replica is rolled back twice before the first repair. A then misses the second vote and B the first, and
  neither may repair the other. `record.pml` checks progress for one rollback only.

### Wrong guesses

- We had concluded from a surviving mutant that the round certificate only saves time, since a key may skip below its mark. But after a power
  loss every key is fenced, and cannot skip. A halt proof counts no attestation above the asker's round, so without the certificate
  neither can start. The old script let all four validators precommit, and three of those votes closed the round again. With one lagging
  validator the mutant stalls, and so does `resume.pml`. By the same argument a handover needs the certificate, and now carries it.
- When `claims.pml` got the rule that a group has a first height, `NO_CLAIM_SPACING` passed, with 10.5 million states. The model knew each claim's
  true first height. A replica derives it from the successor's, which relies on the spacing. With that modelled, the check fails again.
- The mutant that ignores pending claims began to survive when nodes learned to retire a source's remaining replicas: the node retired
  the restored source before it could ask. The script now also runs with a node that reaches only the source.
- Our first mutant for counterexample 17 shared one record between the two requests. It failed because a reply was lost, and not because of a double
  signature. The test now requires the message of the violation.

### Keeping the search small

One model of everything was not attempted. The halt proof is three: the position, the lock, and progress.

| Model | Change | Effect |
|---|---|---|
| haltproof | First version, with equal powers | Unfinished at 5.6 million states |
| | No signature above the observed round, and no plain restart of another key: both only disable attestations | Unfinished at 12.1 million; with a Byzantine validator from 1.8 million to 43,774 |
| | Only signatures that lead to the observed round; other keys keep a rolled-back mark; fault sets only while a guard reads them | 8.2 million |
| | Another key rolls back once | 3.8 million |
| lockproof | First version, two silent rollbacks | Unfinished at 17.6 million |
| | Check for a later polka and not for a second commit; forget who formed a polka; one mark after a rollback | 1.3 million |
| resume | First version, four rounds | Unfinished at 22 million |
| | Three rounds; after the power loss no prevotes, and no memory of closed rounds | 539,284 |

### Results

No run has a violation. Times include gcc, and are from a busy 32-core machine, where they varied by a factor of two or more.

| Model | Defines | States | Seconds | In the test |
|---|---|---|---|---|
| haltproof | `POWERS=1333` | 3,752,460 | 26 | yes |
| | `POWERS=1522 BYZANTINE=3 CLONES` | 19,177 | 2 | yes |
| | The same with `NEXT_POWERS=1162 MIGRATING=2` and no clone | 31,042 | 2 | yes |
| | `POWERS=1333 CLONES` | 4,650,676 | 32 | |
| | `POWERS=1333 NEXT_POWERS=1051 MIGRATING=1` | 7,583,798 | 51 | |
| | Powers of 1 to 9 give 42 distinct sets of thresholds. Each of them, with any rollbacks | up to 5.2 million each | up to 30 | |
| | The 13 choices among them of a Byzantine validator that stays below 1/3 with the key, with `CLONES` | up to 72,631 each | 2 | |
| lockproof | `SILENT=3` | 1,289,849 | 8 | yes |
| | `POWERS=1133 BYZANTINE=1 VISIBLE=2 RESTARTING=14` | 166,957 | 2 | yes |
| | `POWERS=1133 BYZANTINE=1 VISIBLE=2 ROUNDS=4` | 1,355,047 | 7 | |
| | `VISIBLE=1 SILENT=2 RESTARTING=15` | 14,659,551 | 88 | |
| resume | none | 539,284 | 5 | yes |
| record | none | 711,313 | 5 | yes |
| | `ROLLBACKS=2` | 6,179,958 | 36 | |
| attester | none | 1,964,814 | 6 | yes |
| claims | none; `OPERATOR_TAKES_OVER` | 2,501,684; 4,258,430 | 10; 11 | yes |
| handover | none, with the supplement and a second claim; `OMITTED_REPLICA` | 4,126,164; 1,074,025 | 31; 9 | yes |

`lockproof.pml` with four rounds and two rolled-back validators did not finish in 90 seconds (14.7 million states), so that case is checked for
three rounds only, which allows one halt proof position.
