# The simulator

## Problem

The halt proof, claims and migration involve consensus, so a model of the signer alone cannot check them, and a scenario with real
processes takes minutes for one schedule. We needed a million schedules of the production code.

## Choices

**Real signatures.** We first asked for an injectable verifier, expecting ed25519 to dominate. A seed has about 170 signatures, and
the whole seed costs 40 to 60 ms, so the production code needed no such hook.

**Faults are drawn inside the fault model.** Unrestricted rollbacks make a fork legitimate, and then every failure needs a judgement. Each
seed first assigns each cluster the worst that may happen to it, keeps an assignment only if the power thresholds hold in every
validator set of the run, and then draws faults within it. It also restarts a cluster that was cloned whole before it expects the key back, so it does not show
that such a key returns unaided.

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
| The same million, with 1 to 26 fixed | 1 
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

## Open defects

No million has passed completely. The best is 999,999, on f2b5623, and a fifth million on the current rules (a4f2e55, with 28 fixed) failed the same one seed. The last four
millions had no double signature and no fork.

**27, a stall (seed 753208 on f2b5623).** All three source replicas retire during a halt. One has been rolled back silently and one lags, and
those two confirm each other first. The target gets a record without the key's last votes, sees them on the network, and becomes restored.
That key was the whole network, so no halt proof was possible. The target refused to sign, but only because a node still held those votes.

We made such a majority wait for the third replica. That passed the seed and 1,200 others, and then 16 of a million stalled. In the ones that we
read, the third replica never retired, for instance because the claim does not list it, while the other two had already given up the key. The
change is reverted. A fix must choose the better majority when it exists, without waiting for one that never will.

**28, a migration undone (seed 780121 on a8cc63e), since fixed.** The source signs its own claim 2. A restored node then has it sign claim 1 again, and
`signOwnClaim` overwrites `ownClaimSequence` with the lower number. The retirement therefore reports no own claim, the migration reports
success during the halt, and the source's claim commits. Nothing is signed twice, but the key is back at a source that the operator may have
stopped. The number now only rises. With the handover rule of a8cc63e put back, the seed fails without that change and passes with it;
no scripted test has this schedule yet.

**29, a stall in an excluded case (seed 11667, with rollbacks of one replica allowed at any time).** The key's first claim lists two replicas,
because the third was not connected. One of the two is then restored, and the chain halts on the height before the claim is in force. A
halt proof needs both that height and the next, and for the next only one replica is trustworthy. Refusing is right under that claim. The defect is
that a first claim can omit a replica, as a migration's could (14). The status misleads too: it prints the tally of the first height alone,
so it shows 100% intact beside a missing proof.

## Where the simulator was wrong

- It reported a release before durability, because its log returned unflushed records at a restart. The real log flushes what it reads.
- Its probe named the claim that the probed replica knew. A source that had not heard of its successor then signed a new height. No node
  can be at that height and name that claim.
- Its probe of the lock carried no round certificate, and so left a mark in a round that no node could reach after a power loss.
- It killed a target before the import was durable, and never repeated the import.

## Where the promise was narrowed

Two kinds of stall were not fixed. The simulator now avoids them, and the fault model lists them.

- Source and target are both rolled back before a halted migration commits. Attesters have promised the key to a claim that neither
  cluster remembers.
- One replica of three is rolled back while the other two are not continuous, as after a cold start. A signature above the marks of a majority
  cannot say which of the two lost it, so both become restored. The starting design said that one replica in three always resumes.

## What the mutants showed

- Random search is weak on the peer proof. Without incarnation order, without the cross-check of tables, or without both clauses for
  writes in flight, 3,000 seeds all pass. Those rules rest on the spin model and on scripted tests, each of which fails without them.
- A mutant that reads back no round certificate survives. The starting design needed that certificate against a stall. But a skip is
  now signed even below the mark, so a node that is ahead can close the earlier round again. The certificate only saves that time.
- The schedule of the grace path at one third was expected to give a double signature. It gives a fork first.
