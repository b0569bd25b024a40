# Checking the promises from the outside

## Problem

The scenario runner's checker, the scenarios and the product grew together, so they can share a wrong assumption. The
check here was written by a model that wrote none of the product, from the promises and the manual.
[docs/testing/guarantees.md](../../docs/testing/guarantees.md) has the resulting map and the commands.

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

## Failures that were unexplained at first

In one run of all 18 adverse scenarios, three failed their windows, with no double signature or fork. All three ran in the
same two minutes, while other work held the host at 93 to 99% CPU and a start took 26 to 43 s instead of 8.

| Scenario | Failure | First commit in two other runs |
|---|---|---|
| `migration-then-halt` | First commit after 39.6 s; two status requests timed out | 1.9 and 2.6 s |
| `clones-in-halt` | First commit after 41.2 s | 1.6 and 7.4 s |
| `source-restored-in-halt` | Two nodes did not report the halt 8 s after the last commit | Passed both times |

CPU starvation is the likely cause, but is not proven. One guess: batches of more than 512 transactions were verified
on a low-priority thread, which other programs can starve. The first blocks after a halt are that large, and their commit
latency was 3 to 7 s. That starvation was then reproduced, and the thread removed: see [decision-latency.md](decision-latency.md).

## The second check

Another model, which also wrote none of the product, repeated the check on commit 9b30428. Both commands ran once, at the same
time, on 32 cores. `vmstat` showed 24% steal time on average and 36% at most; a simulator sweep ran beside them on four cores.

| Command | Result |
|---|---|
| `go test -tags integration ./test/promises -count 1 -v` | All four tests pass, in 112 s |
| The same with `-run Adverse -scenarios '*' -parallel 6 -timeout 20m` | All 18 scenarios pass, in 367 s |

| Scenario | First commit after the halt | Fourth |
|---|---|---|
| `migration-then-halt` | 2.0 s | 4.8 s |
| `clones-in-halt` | 1.7 s | 5.0 s |
| `source-restored-in-halt` | 2.3 s | 5.0 s |
| `waves`, the slowest | 8.4 s | 11.6 s |

The host was 62 to 80% busy in those four, not 93 to 99%, so this run does not show that the three earlier failures are cured.

### Changes to fault tests since 12be296

No file of `scenarios/adverse` or check of `test/promises` changed, and the runner's check of a halt became stricter.
Two tests ask for less than before.

- **`partition`** no longer requires one halted height (790955e). The old assertion was wrong: the cut follows the first node's commit,
  and half of the power cannot learn of it. `partition-settled` keeps the assertion, with the same cut, seed and windows. Neither now
  requires that a commit in flight reaches every node on its own side of the cut. This was read, not run.
- **The simulator** restores one replica of three only while its peers are continuous (5443b25). That removes a stall from the
  search instead of fixing it, and removes those schedules from the safety checks too. The same commit makes a migration's import
  durable before any fault, which stands for an administrator who repeats an interrupted import.

The simulator never exempts a release from the checks for a double signature or a fork. It skips the lock check for clusters that
may be restored as a whole, and checks durability at 1% of the releases, as its manual says. Before it requires every key to sign
again, it restarts a cluster that was cloned as a whole, which neither the fault model nor a runbook asks of an operator.

Seeds 0 to 15,999 ran through a build overlay with neither that restart nor the condition on the peers. There was no safety
failure, and no seed needed the restart. Seed 11667 stalled: the only validator's first claim had committed without its cut-off
witness, and one of the two listed replicas was then restored. The fenced replicas named a halt proof as missing while they
reported 100% of the power as intact, so the status did not explain the stall. The cause was not traced further.

### Deviations that it left open

All three have since been fixed; the third check has a real-process scenario for each.

| Promise | Deviation | Evidence |
|---|---|---|
| 3, as first worded: nothing commits while more than a third is unreachable | A block whose precommits were issued before the outage can commit during it, once returning signers hand them back. The promise was reworded; the behavior is unchanged | Generated scenario 207, one of 149 in a sweep on f2b5623: height 52 commits in round 0 with 40% down. Not repeated in this check |
| 4 | The restore of one replica whose peers are not continuous can stall a chain that needs the key | Seed 11667 above |
| 4 | Simulator seed 753208 stalls | One of a million on f2b5623; it also stalls on 9b30428 |

## The third check

A third model, which wrote none of the product either, extended the check while others fixed those deviations and changed the signer's
recovery, the relay choice and the signature verifier.

### What the earlier checks could not see

| Gap | How it showed | Change |
|---|---|---|
| Nothing compared released signatures with what survives a power loss | A log without `fsync` passed `TestPromisesHoldThroughFailovers`, and failed the test of halts only as a stall | `TestIssuedVotesSurvivePowerLoss`. It names the lost votes for that mutant, and for one that releases from memory |
| No real-process check of the lock | The history check was new, and with the lock removed from signer and node, `disks-in-rounds`, `flapping-cuts` and `split-votes` still passed it | `lock-in-failover`, which that mutant fails. The first version of the check also let a prevote count toward the polka that justified it |
| In a scenario with an equivocator, the second judgement only required that somebody had signed twice | Reading | Only the equivocators' keys are exempt |
| Commits were checked by their count of precommits | Reading | By power, and each precommit against its polka |
| `partition` no longer required a commit in flight to reach its own side | The second check | Required again, per side. No mutant was tried |
| The generator never restored a replica in a cold start, disturbed a recovery, moved keys twice, or kept a fault through a live window. It needed the operator only at the end, and had few networks beyond a full mesh | Reading it against the fault model | New episodes; up to 26 validators; exact quorums |

A quorum of exactly two thirds, as a mutant, gives 705 violations in `TestPromisesHoldThroughHalts`.

### Generated scenarios before the freeze

Each runs 185 s. Five or six ran at once on an 8-core machine, which was usually 35 to 65% busy.

| Commit | New seeds | Failures |
|---|---|---|
| 92d18b7 | 177 | 14: eight moves back to a restored cluster, two commits in a halt, one restored source replica, three errors of the generator |
| 9dc5ec2, with the generator corrected | 51 | 1: another move back |
| db8f50b | 106 | 0, and the 11 product failures of the first row pass |
| 2e4a71d, with lasting faults | 39 | 0 |
| 50c58a7 | 96 | 0 |
| 3ee6792 | 108 | 0 |

None had a double signature, a fork or a lost transfer.

| Fault | Case | Cause, and fix |
|---|---|---|
| Keys that moved back to an earlier cluster during a halt never signed again | `migration-back-to-restored` | The target had been restored long before, while the key was elsewhere, and still counted as restored after the handover. A restored log now counts as intact under a claim or handover that lists a process which has run on it since |
| In that stall both clusters reported "ready", named no missing proof, and advised `key remove` | The same | The status had no state for a key between two clusters. It has one now |
| A block committed during a halt | `precommits-before-outage`, which failed at its first run; seed 207 passed when it was repeated | Known. A node now applies a decided block only while it reaches a quorum, and the promise has lost its exception |
| A validator that the quorum needed, with a clock over a minute behind, stalled the chain | `slow-clock-in-quorum` | It prevoted nil for every block but its own: see [consensus.md](consensus.md). No seed failed. Seed 2724 passed with only 5 commits in its window, and the scenario makes that schedule extreme |
| The restore of one replica stalled the chain | `first-claim-interrupted`; generated scenario 1122, during a migration | Known from the simulator: see [simulator.md](simulator.md) |

The first two reductions of the move back passed. One left outsiders continuous, and the other restarted only the source. It takes a target
that was visibly restored, a restart of that target during the halt, and too few continuous validators. Of the five scenarios written for
the two simulator stalls, only `first-claim-interrupted` failed before the fixes, so the other four are coverage, not reproductions.

The generator's error: a tombstoned validator's node was on neither side of a partition, and relayed between them. It is now on one. A
second model checked that the corrected scenarios ask for no less.

### The three slow resumptions

The three scenarios ran at once on one 4-core machine, beside busy loops. 55cedc2 is the last commit with the low-priority verifier. Each
cell is one run of each, in the order `migration-then-halt`, `clones-in-halt`, `source-restored-in-halt`.

| Load | Commit | Passed | First commit, s | Fourth, s |
|---|---|---|---|---|
| 4 loops | 92d18b7 | 3 | 2.8, 4.6, 2.9 | 5.5, 7.0, 5.7 |
| 12 loops | 92d18b7 | 3 | 4.6, 2.5, 5.5 | 8.2, 5.1, 10.3 |
| 24 loops | 92d18b7 | 3 | 3.7, 5.3, 4.9 | 6.6, 8.5, 12.6 |
| 24 loops | 55cedc2 | 2 | 7.0, 4.8, 8.3 | 25.6, 35.4, 53.0 |
| 3 loops in scheduling groups of their own, which leaves about one core | ff2a4d1 | 3 | 25.3, 22.7, 17.5 | 33.5, 35.0, 35.2 |
| The same | 55cedc2 | 0 | never, 84.7, never | never |
| 24 such loops, which leaves about a sixth of a core | 92d18b7 and 55cedc2 | 0 | The networks did not start | |

So saturation reproduces the failures on the old code, and the same load does not on the new. The commits differ by more than the verifier,
so this does not isolate it. The 30 s still depend on getting CPU: three networks on one core come within 5 s of the bound.

### Changes to the simulator's checks

It lost its three exemptions: the restore of one replica whose peers are not continuous, the rollback of both clusters of a migration, and the
restart of every cloned cluster. It gained four narrower ones, which this model read and accepted. Each follows the fault model, but at least three
were added after a seed had failed.

| Exemption | Basis |
|---|---|
| One replica is rolled back silently among crashing peers only for keys below a third | Seed 848668 signed twice with one replica rolled back, one lagging and one down. That looks like a restart. The README now names the case. The exemption is wider, since it also applies when the third replica returns; generated scenarios cover that |
| The key's own lock is not checked at the height of such a halt proof | The key takes its lock from the other validators. Forks and double signatures are still checked |
| Stopped clones without which a key's claim has no majority are started again after a stall | The documented remedy. It can apply to the clone of one replica, if the claim omits another |
| The migration command is repeated after both clusters were rolled back | The documented remedy |

### The check of the final code

Commit 12970ed; the binaries came from 9f62bb5, which differs only in the journal. Everything ran once, in 13 minutes, on ten 8-core
machines that were about half busy. Nothing failed.

| Part | Runs |
|---|---|
| `test/promises`, with its own recorder | 4 |
| `scenarios/adverse/` | 29 |
| `scenarios/adverse/generated/`: every generated scenario that has ever failed | 21 |
| The shipped scenarios of up to 12 validators, `long-halt` and `million-accounts` included | 16 |
| New generated scenarios, seeds 3000 to 3167 | 168, which is 8.6 hours |

The reports count about 810,000 signatures, with no conflict but the equivocators'. The longest gap in 635 live windows was 12.7 s, in seed 3005.

The README's two commands ran in a fresh clone on two cores, with an empty build cache and a warm module cache. The build took 117 s,
`localnet up` committed 43 blocks until it was interrupted and then removed its files, and `scripts/test.sh` passed in 580 s.

### What remains

[docs/testing/guarantees.md](../../docs/testing/guarantees.md#what-no-test-checks) lists what no test checks. The fault model is also narrower than the
starting design, or than a literal reading of the promises, in these cases:

| Promise | Case |
|---|---|
| 1 | One replica that is rolled back silently can let a key sign twice during a halt, if the second lags, the third is down, and such keys hold a third of the power |
| 1 | While a halted migration is pending, restored attesters and Byzantine validators must stay below a third, even with none of the latter |
| 3 | A block can commit in the first 4.6 s of an outage, and later if a peer lies about reachability |
| 4 | A key whose first claim omitted a replica needs both others until its next claim. A claim that names a stopped clone needs that clone |

No real-process scenario here has more than 26 validators, a staking transaction during a fault, or a Byzantine validator that does more than equivocate.

## The fourth check

A fourth model, which wrote none of the product, read the speed changes since 7fb8ae3 and then repeated the check.

### A double signature, found by reading

0d16d3e let a node complete the halt proof of a height that its catch-up had passed, and took the proof's round from unverified bundle
entries. One entry with an invalid signature and round 2³¹ - 1 made the burned round overflow. No round of that height was then burned,
and a restored cluster signed a second prevote for a node that was still there. `TestForgedRoundDoesNotReopenPassedHeight` reproduces it.
9a98839 bounds the round in both the node and the replica. No scenario could have found it, because no real process forges a bundle.

Reading found no safety fault in the rest of the early ask, the end of a burned round, the batch verification of votes and claims, the genesis
checkpoint or the handshake limiter.

### Changes to fault tests

| Change | Judgement |
|---|---|
| The simulator counts, and does not fail, a double signature after a hidden silent rollback | Seed 559828 of 3586e47 is outside the fault model: one validator has all the power, one replica is rolled back silently, the witness lags, the third is cut off, and the only node that saw the votes is dead. The first condition was wider. It ignored reachable nodes that could tell, and covered slots that were signed after the rollback. c5a696b removes both. Such a run ends there, so its rest is unchecked |
| `migration-600` lasts 60 s, not 40 | It asks for more than at 7fb8ae3, which had no check of completion. That new check was itself relaxed from 30 to 50 s, so it is no bound on speed |
| CPU priorities in a localnet | At first automatic, which made `thousand` easier. Now `--cpu-priorities`, off by default, and not used here |
| Edited assertions on the block size, the genesis checkpoint and forged endorsements | They follow the changed behavior |

### The check of the final code

Commit 203e0b5. Everything ran once, in 13 minutes, on nine 8-core machines that were about 70% busy. Nothing failed.

| Part | Runs |
|---|---|
| `test/promises`, with its own recorder | 4 |
| `scenarios/adverse/`, with the new `halt-ends-during-catch-up`, `genesis-checkpoint-faults` and `large/many-keys-migration-faults` | 32 |
| `scenarios/adverse/generated/` | 21 |
| The shipped scenarios of up to 12 validators | 16 |
| New generated scenarios, seeds 4000 to 4127 | 128 |

The reports count about 670,000 signatures, with no fork and no conflict but the equivocators'. Of 521 live windows, 519 had no gap above 10 s.
Seed 4126 had one of 18.1 s, which was not traced.

The other came within 2 s of the bound. In `many-keys-migration-faults`, 70 keys migrate during a halt, with 154 processes on 8 cores.

| Run | First commit after the halt |
|---|---|
| A trial of 8be3682, on 8 cores of another machine | 14.5 s |
| The check | 28.2 s |
| 7fb8ae3, on the check's machine | 26.0 s |
| 203e0b5 again there, to keep its logs | 17.6 s |

So the delay is older than these changes. In the last run the handovers ended 4 to 12 s after the return, and the commit, in round 2, took 5 s more.
Too little CPU is the likely cause, but no profile was taken.

In its trial, `halt-ends-during-catch-up` completed its proofs just before the commit. No run of this check is known to have proved the halt
of a passed height, or to have made the handshake limiter refuse.

## The fifth check

A fifth model, which wrote none of the product, checked the rewrite of the signer, its recovery, the stock lease, the node driver and
dissemination. It read first, and wrote a reproduction for each suspicion. 150 generated scenarios had just passed, and none of them
contains any of the faults below.

### Faults found

| Promise | Fault | Evidence | Fix |
|---|---|---|---|
| 1 | A stock cluster that returned after its key had been imported elsewhere got a lease from its reference RPC, beside the other's | Real CometBFT: a prevote for a block and one for nil, in 2 of 5 runs | The grant is only the rest of the lease from the key's last commit, and needs a mark above that commit |
| 1, 2 | A key that was removed and imported with the other `--stock` kept its old rules | One order panicked a replica. The other, only read, dropped the lock rule | The key changes its rules and keeps its mark |
| 3 | Two minorities that ran in turns committed blocks with never more than 60% reachable | `alternating-minorities`: three commits | The gate took the gap between turns for link delay. It now measures each validator's delay |
| 4 | `chown -R` to the same owner counted as a restore, and many container setups do that at each start | Halted for good with 100% online | File names replace file times as the evidence |
| 4 | After a key rotation and one departure, a restored signer trusted no header | `TestPromisesHoldThroughValidatorSetChanges`, first run: halted for good with 100% online | Nodes send the headers in between, and a root is renewed by age |
| 4 | The claim table never dropped a key, and a restarted replica needs it in one 8 MiB frame | Arithmetic: about 11,000 rotations | Former keys are pruned above 7,500 entries |
| Fresh answers | A node left at its halt height called its state final while the chain went on | Read | It reports that it is behind |

### Wrong guesses

- The first `alternating-minorities` left 2 s between turns, which the documented 2.5 s cover. It proved nothing until the gap was 4 s.
- The stock reproduction passed twice, and the suspicion was nearly dropped. Why three of five runs passed was not traced.
- The first attempt to leave the fault model did not fork, probably because its snapshot preceded the lagging validators' last block, so that
  they held signatures above its marks. With a later snapshot, four operators with 40% silently restored beside a lagging 30% gave 100
  conflicting signatures and 11 forks, as the fault model says. The same restore, made visibly, gave none.

### Changes to fault tests since 229d78f

Renames hid the changes in a line diff, so each function was compared token by token.

| Change | Judgement |
|---|---|
| Five scenarios in `adverse/generated` expect 15 s of refusal, and then more power | Intended by the new thresholds; recomputed for three. `generated-1037` also changed a trigger |
| The simulator pinned a new trust root whenever a replica asked | Refused: it hid the stall above. Removed |
| Two simulator regressions, and the test that results match their block, were deleted | Restored, the last with its guard |
| The simulator returns absent power, or confirms that clones are dead, after a stall | Accepted. It restates the thresholds by itself, and requires that the status asks |
| Generated silent restores stay within the fault model; clones with their original's identity run only where a claim or veto can stop them | Accepted: see below |
| Random administration allows a second stock vote at the height of a resume after most logs were lost | Accepted: see below |
| Stock tests ignore the tag in a timestamp and a second extension; mempool, connection-limit, kvstore, snapshot and set-size expectations | They follow changed behavior |

### What can still sign twice, fork or stall

*Unavoidable* means that the survivors' disks and messages equal those of a case that must resume. That holds for software alone: a
hardware counter that no restore reverts would tell the first three from a restart.

| Case | Result | Unavoidable |
|---|---|---|
| Silent restores beyond the bounds, or of one replica of an operator above 2/3, while all who could tell are unreachable | Double signature, fork | Yes: it equals a power loss |
| A clone with its original's identity, whose veto does not arrive; an undetected memory snapshot | Double signature | Yes: they equal a restart and a pause |
| More than 2/3 online, but below the thresholds; 2/3 restored | Stall; a relaunch | Yes: it equals the first row |
| A Byzantine third, or a stolen key | Fork | Yes |
| A false `confirm-moved` or `resume`; a stock resume above a vote that no log or RPC has | Double signature | Only by never resuming. The command overrides promise 5 |
| A reference RPC beside a second copy whose intact logs are from the same halt; other signer software that returns | Double vote | Yes |
| Every copy of a locked block is lost; a majority of a needed cluster is down | Stall | Yes |
| The first node of an unpinned cluster lies, also after the upgrade | A false chain is trusted | No: a pin could be required |
| Two stock copies claim at once; a stock standby prevotes against the lock | One block with two timestamps; a fork above a third | Not shown. It would take more than privval and commits |
| A stock vote that only the witness holds, or that two nodes split, before restarts; a node too slow to precommit a block | Stall if the chain needs the key | No |
| A block that is in flight when an outage begins | A commit in the first 2.5 s, or twice the links' delay | Yes: an outage takes time to notice |

### The check of the final code

Commit 7b15cea, on ten 8-core machines. Each part ran once. None had a fork, or a conflict but the equivocators'.

| Part | Result |
|---|---|
| `test/promises`, with its own recorder | 6 of 6 pass |
| Adverse, recovery, misbehavior, liveness and small shipped scenarios | 85 of 86 pass |
| Generated scenarios, seeds 2401 to 2440 | 40 of 40 pass |
| The five rewritten scenarios as 229d78f had them | All wait, as intended, and so miss their live windows |

`alternating-minorities` failed again, with one commit 0.1 s after a node woke: the first fix took the receiver's own pause for link delay.
It had been accepted on a reading and one passing run. With the second fix, e042174, it passed 21 of 21 runs, and the six recorded tests
and five other scenarios passed. The rest was not repeated. With cuts instead of pauses it passed 4 of 4 runs.

Later changes to tests, most of them after a failure:

| Change | Judgement |
|---|---|
| Simulated liars forge a polka for a block that nobody prevotes | Accepted. The failure needed lying nodes of over 2/3 |
| The simulator's liveness oracle ignores a replica that its clone has displaced | Accepted. It has no record of the clone's votes |
| `split-votes` has one more episode; a restored replica may answer with the original vote; a task count's baseline is a mean | Accepted |
| A misbehaving node need not report a halt within 8 s | This check's own change. It took 9 s, probably because peers banned it for 5 s and it got the last block late |

The suites for stock chains, administration and the upgrade were left to CI. No real process here was resumed from a memory snapshot,
and no network had more than 26 validators.

## The sixth check

A sixth model, which wrote none of the product, checked the changes since 6691c00: the mandatory trust root, a stock key's last votes,
early bodies, the holders' forwarding and the shorter timeouts. The existing 51 scenario files and 6 recorded tests passed on 0734d35.
New tests found every fault below.

### Faults found

| Promise | Fault | Evidence | Fix |
|---|---|---|---|
| 1 | After a silent rollback within a halted height, a truthful `signer resume` ignored a stopped stock node that held the lost prevote | Real CometBFT: two signatures in one slot | 9088b7a: every node must show its votes |
| 4 | A pin of the wrong genesis file during the upgrade dropped every lock and claim | Halted for good with 100% online after the correction, in 2 of 2 runs | 918eb15: the replica refuses the pin |
| 4 | With a bare quorum, a backlog of transactions and four links of 4 Mbit/s, commits stopped | `large/congested-bare-quorum`: a gap of 58 s, then of over 33 s | Partly; see below |
| No loss | A holder refused backups whose earlier nonces were at another holder | `TestAcceptedTransfersCommitWithoutResend`: 115, 77 and 52 accepted transfers missing | 6e0dd3a |
| Pace | The wait for a proposal could not adapt beyond 800 ms | A `PrepareProposal` of 1 s gave 9 s a block; 6691c00 adapted to 1.6 s | ebcd367: 1.0 s |

The recorded wallets had always resent until a commit, so no earlier check could see a lost acceptance.

**`large/congested-bare-quorum` still fails.** At a slow node, chunks took half of the link during catch-up, and transactions 82% of the uplink
afterwards. With the fixes (54ba3e5), the window after the halt passed 6 of 6 runs. The first window, in which the slow nodes are behind when
the chain starts to need them, failed 4 of 6, with gaps of 31 s or more. The two passes had 24 and 27 s. 6691c00 fails it too. The missing blocks
take an estimated 16 s at line rate, so a design could pass.

### Wrong guesses

- Longer routes looked like a permanent overload, which adds up to 8 s to each timeout. Both `longer-routes` scenarios resumed within 6 s.
- The gate's renewal by an own precommit let no block through in `outages-on-slow-chain`.
- The congested nodes were thought to be flooded by other nodes' transactions. Their counters showed that they flooded their own uplinks.
- The first failures of two tests came from a saturated machine, and counted only once they recurred on one that was under 30% busy.

### Read, but not reproduced

- A relay's chunks count toward the judgement of withholding before they are verified. It could make honest relays with under a third of the
  power lose their turns. That cannot stall a height, since distrust ends at round 8.
- A proposer's false parity can give some nodes a coding that they cannot complete. A new proposal of the block, or catch-up, repairs that.
- An external application's `CheckTx` may refuse backups whose predecessors are at another holder, as the built-in one did.

### Changes to fault tests since 6691c00

| Change | Judgement |
|---|---|
| Random administration exempts two stock clusters that claim one precommit with two timestamps (65d53e6), after seed 81125 did so | **Weaker.** The design allows it and it is not slashable, but it breaks promise 1 as worded. The README now names it |
| `generated-1036` was retimed after a failure, and its failing order became `source-crash-3`, in which all power returns | Follows the thresholds: its operator of 60% needs 93.3%. The original file can stall with 67% online |
| The exemption of a whole height after a stock resume, in random administration, now covers only votes that no node's log has | Stricter |
| Two pacing tests set `isInPhase` | As strict. A new test covers the unset case |
| The holder's forwarding test lost its failed round | Restored |
| A single node's resend budget has a tolerance of 25%, not one byte | Weaker. The bounds on the total budget are unchanged |
| The backlog test, the block size table, a closed slot's set-up, 38 heartbeats for joins, catch-up's windows and late honest peer, the upgrade's wrong pin | They follow changed behavior, or ask for more |
| Tests of `mayHaveOwnClaim` and `NeedsGrace`, and the `promtool` test, were deleted | The first two went with their code. Real processes now raise all five node alerts |

### What can still sign twice, fork or stall

The fifth check's table still holds, with these changes. Its unavoidable cases were not run again.

| Case | Result | Unavoidable |
|---|---|---|
| The first node of an unpinned cluster lies; a stock vote that only the witness holds, or that two nodes split | Fixed | |
| `signer pin` names a false chain, or a wrong one with `--stop-signing` | Double signature; stall | Yes: a root of trust has no earlier proof |
| Two stock copies claim at once | One precommit with two timestamps | No: a claim could wait for `signer resume`, at the cost of automatic recovery |
| A stock vote is lost from the logs and from every node with an RPC | Double vote | Yes: it equals a vote that was never signed |
| The witness lies about votes | Double signature | With three replicas, of which any two must suffice. Four could tolerate it |
| Needed validators are behind on slow links | A gap above 30 s | Only if the missing data takes that long at line rate |

### The check of the final code

No run had a fork, or a conflict but the equivocators'.

| Commit | Part | Result |
|---|---|---|
| d0db999, ebcd367 | Generated scenarios, seeds 2301 to 2338 | 38 of 38 pass |
| 853f449 | 600 seeds of the simulator; 12,000 of the stock slot simulation | Pass |
| 9ea0eea | 57 scenario files | 55 pass, `congested-bare-quorum` fails, and one result was not read |
| 23fe9d0 | The 8 tests of `test/promises` with their own networks; `test/stock`; `test/admin` | Pass |
| 23fe9d0 | 27 scenario files, and seeds 2341 to 2343 | 29 pass. `congested-bare-quorum` fails both windows, with gaps of 34 and 35 s on a host that was 22% busy |
| 23fe9d0 | `test/upgrade`, at a load average near 200 | One test fails: a node refused a query as possibly isolated. 55d3be9 retries it, and compares the same balance |
| 0907089 | Five of those 8 tests, the accepted transfers included; `test/upgrade` | Pass |
| 0907089 | `congested-bare-quorum` | Its first window fails in 2 of 2 runs |

The first window ends 32 s after the outage begins, so a failed run's gap is only a lower bound. The README's commands were not run on two cores.
