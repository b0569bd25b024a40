# Two processes renew a stock key's lease in a new epoch

## Problem

Two faults halted a CometBFT chain that needed the key, although two replica processes with all their memory were running:
[a silent replica beside a restart](../bugs/silent-replica-ends-stock-lease.md), and [a split slot without the third replica](../bugs/split-stock-slot-without-third-replica.md).

## Options

Only the last was built. The others are reasoned.

| Option | Result |
|---|---|
| The second key holder yields to the first, within the epoch | Unsafe. The absent witness may hold the other vote with the same ballot, and the logs of the first key holder and the witness would choose that |
| The same with a higher ballot | There is no room between two epochs' ballots, and replicas of 0.4.0 would order them wrongly. It needs a promise phase, and a new model |
| A key holder adopts the witness's vote | Safe, but it decides only a split in which the witness runs |
| A silent replica rejoins through one member and one log | It changes the peer proof of all keys, and [one such design was refuted](../bugs/024-silent-replica.md) |
| No eviction for CometBFT keys | It drops the guard against a memory snapshot |
| **A new epoch inherits the lease** | One rule for both faults. It reuses the boundary of a resume, which `spec/stockslot.pml` already checks for two logs of three |

## Argument

A resume needs an operator for two facts: no other copy has a lease for these heights, and no log was silently rolled back. The inherited lease gives the first, and the survivors' memories the second.
[The design](../../docs/design/cometbft-lease.md#renewal) lists the conditions.

A first sketch let any two processes that had left one epoch renew it. Two displaced originals would then sign beside the clones that have replaced them
(`TestDisplacedProcessesRenewNoLease`). Comparing the last registered processes is not enough either: a displaced process bids again, and is registered, while its clone still signs with the third replica.
So a registration of another process counts until the first one is confirmed as a member again.

A first version renewed the lease for every split. After a lock, the boundary could then choose the prevote that breaks it, and withhold that for good, where the returning witness
would have decided for the locked block (`TestSplitPrevoteAfterLockWaitsForWitness`). Such a split still waits for the third replica.

A model that wrote none of the code then restarted the witness twice beside a paused replica. The first version had reserved the lease for the first epoch with a majority, which ended with the second restart.
A process now reserves it only for an epoch that has another survivor (`TestLeaseOutlastsRepeatedRestartsBesideSilentReplica`). If that epoch ends before it has adopted the lease, the key still needs a resume.

The same model found a regression. In an existing halt, a replica left its epoch after one second of the witness's silence. The witness returned at once, the replicas changed epochs
several times, and the lease was lost in 12 of 12 runs. The split must now last 5 s with the third process silent (`TestShortAbsenceOfWitnessEndsNoEpoch`). That adds 5 s to the results below.
A third replica that returns just as the others leave may still cause such changes, after which the key needs a resume. That was not measured.

## Results

On real processes and busy cores, each of seven runs of `stock_split_slot.py` that split the slot went on, about 14 s later than a run without a split. Ten of those seconds are the detection of the halt.
`TestRenewalSimulation` clones, restarts and partitions replicas in a halt. It and the other simulations of the lease found no double signature in 250 further seeds.

The renewal itself has no model in `spec/`. Only the boundary has. Two kinds of tests run the production replica instead, and found no error in it:

- `TestInterruptedRenewalSimulation` adds precommits, locks, nodes that lose their data, restored logs, clones, and a fault within six frames of an offer. 2,000 seeds made 2,292 renewals, with no double signature and no broken lock.
- That simulation detected only the removal of the first condition in 120 seeds, so each other rule has a schedule in `renewal_schedules_test.go`.

`test/mutation` removes each rule, and requires a double signature:

| Removed rule | Test |
|---|---|
| Each process was the last at its index | `TestInterruptedRenewalSimulation` |
| One epoch only | `TestLeaseHasOneHeir` |
| Never after a retirement | `TestRetiredProcessesRenewNoLease` |
| Three complete logs after a silence | `TestRevertedProcessRenewsNoLeaseBesideLostLog`, which loads a snapshot of a replica's memory |
| The boundary | `TestRenewalPassesVotesAndLockToSilentReplica` |

The simulation loads no memory snapshots. The remaining checks of `RenewLease` repeat those of a resume, or exclude another former epoch. Only `TestRenewalConditions` fails without them.

## An interrupted renewal

A process that leaves the epoch of its reservation has spent it, and the key then needs a resume (the expected failure `TestInterruptedRenewalLosesLease`).
We tried to let it offer the lease again. That signs a slot twice in `TestLeaseHasOneHeir`: its peer has adopted the lease unnoticed, and the third survivor makes a second heir.
An offer that names its partner for good might be safe. It would change the lease's message, and was not built.

## Cost

A field in the lease's message, which 0.4.0 ignores. The replicas sign nothing for up to 7 s while they change epochs, so they do that for a split only in a halt.
