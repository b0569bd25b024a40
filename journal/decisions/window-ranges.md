# Shorter windows, requested in ranges

## The problem

[Round windows](round-windows.md) had four rounds, and every request also covered the next height. That caused four regressions:
[a slow resumption](../bugs/windows-delay-slow-resumption.md), [missed blocks of distant keys](../bugs/distant-key-misses-late-rounds.md),
[a missed block in a migration](../bugs/source-takes-window-of-target.md), and [collections beyond the budget for broadcasts](../bugs/grants-exceed-broadcast-budget.md).

A trace of `bare-quorum-slow-links.json` in virtual time shows where an ordinary resumption goes. Round trips are 0.6 to 1.2 s.

| Step | Ends after, s | Could it be shorter? |
|---|---|---|
| The wiped node of a needed key connects, fetches nine blocks, and answers | 6.9 | It is eleven round trips. We had guessed a timer, and found none |
| A quorum has attested every nonce | 8.1 to 9.3 | By about 1 s, if collectors never competed |
| The grace period of the halt proof | 11.5 to 12.6 | Only by weakening it |
| Round 0 closes, and two to four more are skipped, at 1.85 s each | 17 to 22 | Rounds 1 and 2 are fenced, and the others have absent proposers |
| One round commits | 22 to 28 | No |

A restart in round 2 added four skipped rounds, and as many at the next height. It also cost two collections in series, of about 4.8 s each: one to learn of the refusal, and one for the next window.

## Options

| Option | Result |
|---|---|
| An ordinary skip, signed ahead for a window's last round | **Unsafe,** by reasoning. Votes of over a third open a round, so early skips and one liar or silent rollback open it while the attesters' marks are low. A signer of 0.4.0 then burns too few rounds |
| A new kind of vote that jumps, and raises the mark | Safe, and it would save two skipped rounds of every such resumption. But a halt proof counts no mark in an unproven round, so an incomplete jump can leave a fenced signer of 0.4.0 without one for good. A peer of 0.4.0 cannot decode it either. Reasoned only |
| Fenced replicas skip during the grace period | A clone's skip is missing from its original's attestation, so the key would count as a liar. Reasoned only |
| A first window of two rounds | It saves one round in some runs, and every live height that reaches round 2 would wait for a collection. Not built |
| Collect a live height's grants one height ahead | It misses rejected proposals, and heights that pass quickly. Not built |
| **Windows of two rounds, in ranges that fit the height; a collection that outlasts the decision** | Chosen. [The protocol](../../docs/design/signer-protocol.md#windows) has the rules |

The argument for safety is unchanged: an attester grants a window to one set of processes. It now remembers four windows at three heights, and closes what it drops, which `spec/grantstore.pml` checks.
An answer names only the highest refused window of a range, since a refusal for each would exceed the 2,048 pending claims of an attestation when 1,000 validators restart twice.

## Wrong guesses

- **That continuing the collection suffices.** The next height's first proposer is absent too, so the key would prevote there at once, and close the slot of its late precommit. The session now postpones that vote.
- **That the budget for broadcasts mattered only at 1,000 validators.** With 26 keys on three nodes, one collector used it up within four heights: each repeated request of the distant key had started another challenge.

## Results

| Check | Before | After |
|---|---|---|
| `bare-quorum-slow-links.json` in virtual time: first commit, 12 runs each | 22.4 to 28.8 s | 21.7 to 27.8 s |
| The same with later faults, in the one seed of six whose signers restart inside a requested window: first commit; the next | 26.8 s in round 9; 21.7 s | 18.6 s in round 5; 13.2 s |
| `distant_key_misses_late_rounds.py` at 120 and 200 ms: missed blocks of 42 | 3 to 7 | 0 |

The simulator ran seeds 500000 to 529999 at `ab6eb9c0`, with no double signature. Only seed 505420, under rules version 4, failed, through its own check. The chain waited 60 s for the return of power that the thresholds need, and that wait used up the time for every key to recover.
That time now counts from the last such remedy.

## Costs

- A stalled height without a restart has a collection every two rounds instead of four.
- After a commit in round 3 or later, a key that lacks its grant casts no vote of the next height for up to 1.5 s.
- A second restart, after a process with a halt proof has requested its windows, still loses up to five rounds, and rounds 3 to 6 of the next height.
- Validators can together flood a live chain with 6 more tokens a second, which is 200 kB/s to each node. That only brings back the stall of a collection.
