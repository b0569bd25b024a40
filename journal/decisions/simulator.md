# The simulator

## Problem

The halt proof, claims and migration involve consensus, so a model of the signer alone cannot check them, and a scenario with real
processes takes minutes for one schedule. We needed a million schedules of the production code.

## Choices

**Real signatures.** We first asked for an injectable verifier, expecting ed25519 to dominate. A seed has about 170 signatures, and
the whole seed costs 40 to 60 ms, so the production code needed no such hook.

**Faults are drawn inside the fault model.** Unrestricted rollbacks make a fork legitimate, and then every failure needs a judgement. Each
seed first assigns each cluster the worst that may happen to it, keeps an assignment only if the power thresholds hold in every
validator set of the run, and then draws faults within it.

**A probe.** Both nodes of a key nearly always ask for the same bytes, so a signer that has forgotten a signature is not caught by
normal traffic. The first seed to show each of the three double signatures below showed it through a probe.

**Coverage counters.** The first 3,000 seeds had no handover during a halt, one superseded replica and two lock refusals. We added the
`halt-migration` and `live-chain` profiles and a probe of the lock. Handovers stayed at zero: an empty handover counted as active, so
no source ever retired, and every seed still passed because the claim committed after the halt. With that fixed there were 807
handovers, and 15 new failures.

## What it found

| Seeds | Failing | Defects |
|---|---|---|
| First 1,500 | 43 | 1 to 6 |
| 3,000 | 2 | 7 |
| 3,000, with handovers working | 15 | 8 to 12 |
| 3,000 | 4 | 13, 14 |
| 24,000 | 0 | |
| 1,000,188 | 124 | 15 to 22, and the next two sections |
| The same million, with 15 to 19 fixed | 14 | 23 to 26; the others match 19 to 22 and the probe of the lock |
| The same million, with 1 to 26 fixed | 1 | 27 |

| # | Result | Schedule | Fix |
|---|---|---|---|
| 1 | Double signature | A migration's target, with an empty record, is asked for a height from before its claim | A claim's group has a first height |
| 2 | Double signature | A clone completes a halt proof before the key's first claim | Until then the log names the machine |
| 3 | Stall | A target restarts before its first vote, and attests as restored | The log lists the processes since the import |
| 4 | Stall | The source's signature is taken as proof that the target was restored | Only the holder at that height is judged |
| 5 | Stall | Two clusters attest for one key, and the better attestation is dropped as a duplicate | Bundles are compared by content |
| 6 | Stall | The lock proof wants marks from signers that start at the next height | It uses one validator set |
| 7 | Missed block | A standby dies with the only copy of a precommit | See [consensus.md](consensus.md) |
| 8 | Migration undone | After a halt proof the source claims the key. That claim commits first, after the migration has reported success | No own claim during a halt, and no success while one exists |
| 9 | Stall | One block commits during a handover, and the chain halts again | The handover goes on until the claim is in force |
| 10 | Stall | A second migration replaces a handover that is still in use | It waits for the claim to be in force |
| 11 | Stall | An interrupted command leaves two signed claims for one target | The one with a retirement wins |
| 12 | Stall | A lock proof adopts a polka on which nobody had locked, and whose block a power loss has erased | A lock is adopted only if an attester has one |
| 13 | Stall | A handover comes from a restored source replica, while a good one is briefly unreachable | It waits for the best majority |
| 14 | Stall | A claim omits one target replica, and another is restored | A migration needs the whole target |
| 15 | Double signature | Attesters migrate during the halt and forget another key's pending claim. That key's source is wiped, and completes a halt proof beside its target | A handover carries the attester's memory |
| 16 | Stall | A peer proof makes an intact replica restored | The merge cannot make a record worse |
| 17 | Stall | A handover carries a lock without its polka, so the target's attestations never count | The node uploads the polka |
| 18 | Stall | The one status frame that announces a migration claim is lost | Statuses are refreshed every 32 blocks |
| 19 | Missed block | A primary proposes at the end of a short cut | See [consensus.md](consensus.md) |
| 20 | Stall | A status shows a retirement that a crash then erases, and the target is wiped | A retirement is shown once it is durable |
| 21 | Stall | A restored node reports an old claim, and the source overwrites its newer migration | A stored claim yields to no lower sequence |
| 22 | Stall | A rolled-back, fenced source replica retires with a lagging one | A handover starts from unfenced replicas, or from all three |
| 23 | Stall | The source is wiped and the node restarted before any upload of the lock's polka | A retirement carries the polka, up to 16 KiB |
| 24 | Stall | A target replica that a later claim lists as absent still counts as imported | An earlier claim that listed it suffices |
| 25 | Stall | A claim lists a target process that loses power before its first flush | The migration waits for that flush |
| 26 | Stall | A rolled-back source outranks its target's attestation, whose marks the lock proof needs | The collector also keeps the highest low mark |

Defect 15 appeared in one seed of a million, after 24,000 had passed. Most defects are in migration, which the starting design had
checked only by reasoning. None was in the accept and release path, which it had modelled.

## The last failures, and the exemptions that hid more

For a while the best million was 999,999, and that was with three exemptions: one replica was rolled back only while its peers were
continuous; never both clusters of a migration; and a cluster that had been cloned whole was restarted before its key was expected back.
The first two were retreats from the fault model. All three are gone.

**27, a stale handover (seed 753208 on f2b5623).** All three source replicas retire during a halt. One has been rolled back silently and one lags, and
those two confirm each other first. The target gets a record without the key's last votes, sees them on the network, and becomes restored.
That key was the whole network, so no halt proof was possible.

| Option | Result |
|---|---|
| Such a majority waits for the third replica | Passed the seed and 1,200 others; then 16 of a million stalled, where the third never retired. Reverted |
| The handover goes ahead, and the third record follows as a supplement | Chosen |

The wrong guess was that the fault lay in the choice of the majority. It lay in what a signature above two marks was taken to prove. We marked both
replicas restored for good, although only one of them can be guilty and the third replica knows what is missing. The state is now a position, which any
record that covers it repairs ([halt-proof.md](halt-proof.md)). The same change ended the first exemption.

**28, a migration undone (seed 780121 on a8cc63e).** The source signs its own claim 2. A restored node then has it sign claim 1 again, and
the stored sequence fell. The migration reported success during the halt, and the source's claim committed. The number now only rises.

**29, an omitted replica (seed 11667).** The key's first claim lists two replicas, because the third was not connected, and one of the two is then restored.

| Option | Objection |
|---|---|
| The first claim waits for all three | A cluster that starts with one replica down could never claim |
| The omitted replica may sign, as before any claim | Two never-started copies of it could each pair with one peer |
| It may attest and retire, but not sign | Chosen. It has signed nothing under that claim, so its record is complete |

With the exemptions removed, we also let the peers of the rolled-back replica crash, and keys move back to a former cluster.

| Seeds | Failing | Defects |
|---|---|---|
| 8,000 | 2 | 30 |
| 400,000 | 4 | 31, 32 |
| 1,000,000, with keys moving back | 47, of which 22 were the simulator's | 34 to 40, and two outside the fault model |
| The same million, with 30 to 40 fixed | 2 | Seeds 255127 and 164552: the checks were changed, not the product. See below |
| 1,920,000 new seeds | 3 | 41 to 43 |
| 2,000,000 new seeds | 2 | 44 |
| Seeds 0 to 999,999 on 3f9a539 | 0 | |
| The same on 12970ed, where a slow clock stays slow | 0 | |
| Seeds 1 to 1,000,000 on 3586e47, whose faster recovery shifts every schedule | 3 | 45, 46, and one outside the fault model |
| The same on c5a696b | 0 | Seed 559828 is now listed as outside the fault model |
| The same on 6e0dd3a, after changes to timeouts and the commit gate: 7,548 simulated hours, slowest resumption 18.6 s | 1 | 47 |
| Seeds 1 to 70,000 on 4a3c18d with 47 fixed. The million was not repeated | 0 | |
| 88,000 new seeds above 1,000,000, in ranges of 500, on 623a7f8 | 0 | |

| # | Result | Schedule | Fix |
|---|---|---|---|
| 30 | Stall | Both clusters lose a handover after its claim has committed. The chain keeps no signatures, so it cannot be repeated | A committed claim needs none |
| 31 | Stall | The repeated command signs a claim for the target's new processes, while the target still has the first handover | An inactive handover may change its claim |
| 32 | Stall | As 30, but the source's own claim commits. Attesters still withhold the last height from it | The source signs a rival claim, which serves only for the handover |
| 33 | Stall | A key moves back to a cluster that was restored while the key was elsewhere. Found with real processes, not here | A restored log is intact under a claim that lists a later process |
| 34 | False success | A stale node reports an old claim, which names the target because it once held the key | Done only once the target signs |
| 35 | Stall | The best majority for this height has no custody of the next | A majority for each height |
| 36 | Stall | An old report of a halt overtakes a newer one, and the third replica refuses to retire | A stale height is reported again |
| 37 | Stall | A rolled-back source misses a signature of its own target, and hands that over | The target adopts only what it lacks itself |
| 38 | Stall | Our own fix: a round certificate was uploaded under the rank of a later round, and displaced the right one | It keeps the rank of its request |
| 39 | Stall | Our own fix: before the first claim a replica bound itself to a wiped clone of its peer | It binds only to an unfenced peer |
| 40 | Stall | Two members cannot sign together, so the third gets neither a peer proof nor a halt proof | It asks unless a majority is signing |
| 41 | Stall | The witness loses the frame with a certificate, and its request for it always arrives after the vote is issued. Its mark stays below what a lock proof needs | The request counts for issued votes too |
| 42 | Stall | A first claim omits a replica that is cut off for a moment, and lists a clone of another, which then stops | It names the machine that the peers know. If they know none, the simulator starts the clone again |
| 43 | Missed block | As 19, but the primary's schedule is 400 ms ahead of the standby's | The wait counts from the latest possible due time |
| 44 | Stall | A replica burns, or retires, at a height for which it has signed nothing. A power loss then takes the commit below it from every node | The commit goes with each halt proof and report of a halt |
| 45 | Stall | A claim lists a clone that has stopped, and the other two replicas are restored. They retire, and the handover waits for the original, which must refuse (seed 944453 on 3586e47) | No retirement begins then, and the source signs on. A majority that is restored only after it has begun is not covered |
| 46 | Stall | A cluster signs under a handover until its claim is in force, and the next migration replaces that handover. A power loss then takes the last commit from every node (seed 122806 on 3586e47) | That commit goes with the report of the claim's first height |
| 47 | Commit during a halt | A chain that is behind its schedule commits three blocks within 0.45 s, and half of the power fails. A standby catches up on them, credits its commit gate with three intervals, and commits 2.9 s into the outage, where the limit is 2.5 s (seed 674140 on 6e0dd3a) | Blocks that arrive together count as one interval |

Each of the last ranges of a million or more new schedules found a defect at about one seed in a million, so a passing million does not show that none is left. All were stalls, a missed block or a late commit.

The fix of 47 is partial: a lagging node that applies such blocks one at a time still credits an interval for each. No seed has shown that. Limiting the credit by
block timestamps or by arrival times would also reduce it on a healthy chain with jitter, and so cause more polls for statements. Neither was measured.

Three safety holes in the same period were found by models and by reading, and by no seed: see [model-checking.md](model-checking.md). That is
why the simulator now also fails when two clusters are unfenced at once, before either has signed.

**Two seeds outside the model (848668 and 663948 on 41edd72).** An operator holds all the power. One replica is rolled back silently, the second lags, and the
third is down with every node that saw the votes. The two prove a halt, and the key signs twice. We had read the starting design as promising safety for
one replica in three without condition. But these two cannot tell their state from a power loss that destroyed the third replica, after which they must resume.
The fault model now says so, and the simulator rolls back silently beside crashing peers only below a third of the power.

**A third (559828 on 3586e47) needed no crashing peer.** Cuts alone kept the witness behind, and the third replica away from the standby, while the primary was
dead. It is the same case, and the product did not change. Never rolling back silently at that power would have removed the best test of the peer proof, so the
simulator recognizes the case instead, and lists the seed separately. Our first condition asked only which replicas were reachable; a second reading showed that it
would also excuse a node that ignored a signature which it had seen. The slot must now predate the rollback, and no reachable node may have entered its round.

## The adverse scenarios beside the last million

On 6e0dd3a, 53 of the 54 scenarios in `scenarios/adverse` and its `generated` directory passed with real processes, one run each.
`generated-1036` stalled in one run of four, and on 6691c00 in two of three, so it was no regression.

We first suspected the restored target, but its log held an active handover with intact records. The scenario killed the source
on a trigger that raced with its retirement. A source that restarts first hands over an intact record and no continuous one, and
the other two online validators had lost power. The operator holds 624 of 1,041, so the second threshold needs more than
347 + 624 = 971, and 697 were online. The signer must wait: that operator, restored silently, could have committed with the absent 344.

| Scenario | Result |
|---|---|
| The kill at 132.25 s, where its trigger used to time out | Two of three passed. The source had not retired by then in the third. Rejected |
| `generated-1036` now: the halt begins at 127 s instead of 129 s, and the kill is at 133.75 s. The checks are unchanged | Nine of nine on 623a7f8 |
| `source-crash-3`: the kill precedes the migration, and all validators return at 160 s | Three of three on 6e0dd3a. The keys had moved within 2.3 s of the return |

**A flaky gossip test was a defect.** A parent with 24 children ignored further ones, so a node that subscribed late lost up to six of its
eleven columns at once. With 28 nodes that had found their neighbors, four runs of six left a node unable to decode without repair. Stopping the
heartbeats did not help. A parent now announces its refusal. One failure in 68 remained under the race detector on two cores: all neighbors of one node
reconnected during the block, which matches the timeout of connections to a former replacement relay. Repair covers that, and the test now keeps those connections.

## Where the simulator was wrong

- It reported a release before durability, because its log returned unflushed records at a restart. The real log flushes what it reads.
- Its probe named the claim that the probed replica knew. A source that had not heard of its successor then signed a new height. No node
  can be at that height and name that claim.
- Its probe of the lock carried no round certificate, and so left a mark in a round that no node could reach after a power loss.
- It killed a target before the import was durable, and never repeated the import.
- It required a key to keep its own lock after a halt proof by a restored and a lagging replica (seed 255127 on 1475130). The design gives such a key the lock
  of the other validators, which drops one that nobody can have committed on. The check now skips that height; the check for forks does not.
- It stopped two clones for good after a claim had listed them both, and still required the key to sign (seed 164552). That is the loss of a majority. It now applies the documented remedy.
- When both clusters of a migration have been rolled back it repeats the command, and so does not check there that the first success stood.
- Once keys could move back, a second new cluster got the name, and so the ID and the identities, of the first. That gave eight double signatures in a million.

## What the mutants showed

- Random search is weak on the peer proof. Without incarnation order, without the cross-check of tables, or without both clauses for
  writes in flight, 3,000 seeds all pass. Those rules rest on the spin model and on scripted tests, each of which fails without them.
- A mutant that reads back no round certificate survived at first, and we concluded that the certificate only saves time. That was wrong: after
  a power loss an attestation counts only if the asking node can reach its round, and fenced keys cannot skip. That schedule is now scripted.
- The schedule of the grace path at one third was expected to give a double signature. It gives a fork first.
- The scripted tests of defects 27 to 29 and 31 to 44 each fail with their rule removed.

## The loosened checks, revisited

| Check | Now |
|---|---|
| A key's own lock | It was skipped for a whole height after some halt proofs, and always in a cluster that could be rolled back. It now covers every vote. Only a precommit from before a halt proof is excused, after an actual rollback or clone, and only if no quorum shares it |
| A repeated migration | Success must find the claim committed, whatever was rolled back |
| Restarted or confirmed clones | Kept. Stopping the machines that a claim lists is the loss of a majority, and no safety check is relaxed |
| A displaced replica | Kept. It can sign nothing under the claim, so counting it was an error of the oracle |
| Removed rules of the peer proof | Random seeds were not retried on them. Mutants 03, 05 and 06 of `test/mutation` require scripted tests to fail |

One of the first 6,500 seeds with these checks stalled (51003571). Both clusters of a migration were rolled back after its claim had committed,
and before it was in force. The simulated command had ended at the commit, unlike the real one. It now runs as long.
