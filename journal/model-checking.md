# Model checking claims and migration

## Problem

The starting design had been checked by throwaway models for replication and the peer proof. Claims and migration had only been
reasoned about, and its first draft had had nine holes. `spec/` now has three spin models, written from the first implementation of
the replica and not from the design text.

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

`handover.pml` with three replicas has 2.1 million states. The whole test, 38 runs, takes about 110 CPU-seconds, much of it in gcc.
