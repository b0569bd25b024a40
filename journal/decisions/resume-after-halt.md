# Resuming after a halt

## Problem

`seventy-return.json` met its targets with no margin: on their own disks the first and fourth commit came after 1.9 and 6.0 s (targets 3 and 6),
and the slowest restored return took 8.7 s (target 10). We merged the history with the debug logs of all 403 processes into a timeline of
each return. The timelines are single runs of shortened copies of the scenario, on a shared 32-core machine about a third slower than an idle one.

Own disks, before, in seconds after the return:

| Step | First; median; last node | Roofline | Excess |
|---|---|---|---|
| 140 processes reach `main` | 0.05; 0.2; 0.8 | 0.25: 50 ms of CPU each | |
| Node started | 0.5; 1.1; 1.5 | 0.45 | No checkpoint yet, so each parsed the genesis file |
| Halt proof | 1.5; 1.6; 2.0 | 0.85: dialing and one wave | Waves 500 ms apart |
| Two burned rounds end | 2.5 | 1.25: two exchanges of votes each | 200 ms of waiting in each |
| First commit | 2.7 | 1.45 | |
| Fourth commit | 7.4 | 4.1: 0.6 + 1 + 1 block intervals | Blocks of 6,853 transfers, 1.7 s each |

Dialing was no wait: the median node had a peer and its signer 40 ms after its start. A restored return adds catch-up, during which all cores are
busy. It costs 8 to 10 µs per transfer and node under that contention, so 130 nodes and 170,000 transfers need 6 s of the whole machine.

## Changes

Each row gives the step that the change affects, from one timeline before and one after, or from three alternated runs of a Go benchmark.

| Change | Before | After |
|---|---|---|
| A checkpoint of the genesis state. It helps only before the first periodic checkpoint, which covers every restart of this scenario | Median node started at 1.09 s | 0.58 s; 0.82 s in a second run |
| The floor of the block size rises by at most 1.25 a block. One long height had doubled it ([block-size.md](block-size.md)) | First to fourth commit 4.6 s, with 19,231 transfers | 2.8 s with 13,496; 3.5 s |
| A round that more than 1/3 have skipped ends at once | 260 ms from the precommits to the next round | 50 ms |
| A proposer's skip is spread, and ends the wait for its proposal | 2.0 s for a burned proposer | No such timeout in the later timelines |
| After a complete wave, the next starts in half the time | 500 ms between waves | 220 to 250 ms |
| A node asks for attestations while it catches up | 12 of 101 halt proofs at round 0 | 57 of 112; 77 of 104 with the next two rows |
| Catch-up waits up to 4 s for an old block's successor, and not 1 s | 73 of 130 nodes gave up on one block, and verified its signatures | At most 2 on any of the first blocks |
| A standby keeps 3 requests in flight, and not 16, while peers are slow | Median node caught up at 11.0 s | Primary 8.9 s, standby 13.4 s |
| The parts hash of a fetched block uses a pooled buffer | 1.95, 1.89, 2.13 ms for 600 kB | 1.23, 1.05, 1.04 ms |
| Rewards rewrite only a validator's status, without reflection over its byte arrays | 0.89, 0.56, 0.79 ms a block | 0.12, 0.11, 0.11 ms |

Together, on an idle machine, alternated. The copy has the first and the last return, halts of 7 s with the backlog of 20 s, and about
160,000 transfers to catch up. The later commit also holds other changes of the same hour. The first pair had 13% and 8% steal time. All runs passed.

| | 0ff947d | 5f81238 |
|---|---|---|
| Own disks, first commit, s | 2.45, 2.02, 1.90 | 1.69, 1.57, 1.47 |
| Own disks, fourth commit, s | 7.14, 5.54, 6.04 | 4.60, 5.03, 4.37 |
| Operator restored, first commit, s | 11.2, 7.4, 8.2 | 6.5, 5.8, 5.3 |
| Operator restored, fourth commit, s | 16.0, 11.4, 11.1 | 11.8, 8.4, 10.4 |
| Operator keys that missed blocks after that return | None; 29 keys one block; none | 23 keys three blocks, until the run ended; one key four blocks; none |
| Signing requests refused; unanswered | 168, 169, 229; 226, 152, 136 | 45, 98, 84; 264, 66, 54 |

The standby's shorter pipeline alone took the operator's first commit from 6.30, 6.22, 6.04 s (18edee2) to 5.96, 5.35, 5.18 s (1b07eb1).

The worst run afterwards, on the shared machine with debug logs, took 3.3 and 6.8 s on own disks.

## Why keys miss blocks around a rollback

| Missed | Cause | Avoidable |
|---|---|---|
| The last block before the halt | The power fails while the operator precommits. A few precommits get out and complete the commit; the restore erases the others. Seen for 7 to 60 keys, in about half of the runs | No. The key may have precommitted nil in that slot |
| The first block after it | The quorum needs only some of the returning keys, and moves through the burned rounds. A later key's attestations show round 1, so it burns round 2, which commits | Partly, by the early ask |
| About four blocks | The node catches up only after that commit. The chain is live, so the key needs a claim | All but the first; see below |

The early ask changes no rule. An attestation only has to postdate the nonce, and the node verifies the bundle at its height, as it would one that
the network had delayed. It fails for a node that hears no challenge before round 0 ends.

The faster quorum made the third case more likely, as the table above shows. A node therefore also verifies its early bundles against the state
of a height that its catch-up has passed. With 350 ms added to the round trips of 20 keys' nodes, alternated on an idle machine:

| | cf266cd | 0d16d3e |
|---|---|---|
| Blocks that the worst key missed after the return | 4, 4, 4 | 1, 1, 1 |
| First commit, s | 5.5, 4.9, 4.2 | 5.1, 4.2, 4.6 |

Saving that last block would need a proposer that waits for absent validators, which would delay every partial return. It was not built.

## Not chosen

- **A snapshot instead of blocks** should about halve the catch-up. It was adopted later, for halted chains ([catch-up.md](catch-up.md)).
- **Hashing the application's state only at the end of catch-up** would save about a tenth. It would notice a divergence later.

## What failed

- **The earlier wave stalled simulator seed 4026.** A wave completed just before the one answer that a handover needed. Late answers were published only
  if asks were waiting when the wave expired, and the early next wave had always just taken them. A later wave now counts as such an ask.
- **The first early ask kept the last eight bundles.** Over a long catch-up those of round 0 were the ones dropped. It now keeps one per attested round.
- **The proof of a passed height first allowed a double signature (0d16d3e).** It bounded the round by the bundle's own unverified entries. We had
  reasoned that a high round only burns more, and that the far-future check limits it. That check does not apply below the cluster's highest height,
  and the largest round overflowed, so one forged entry left the height unburned. A second model found it and reproduced it with a scripted test.
  The simulator could not: in 3,000 seeds it stored 851 early bundles, and never sent a proof of a passed height.
