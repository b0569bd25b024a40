# The lease of a stock key

## Problem

A key of an unmodified CometBFT chain used to unfence on a new commit, or when its own node looked halted. On real chains
that committed a double vote in two ways (a restored source of a migration, an import beside a running signer) and signed
twice in three more (a rolled-back 40% validator, an isolated sentry, block time ahead of the clock). Neither signal shows
that no other copy signs.

| Option | Result |
|---|---|
| Unfence after some commits that lack the key | Two copies wait together, or a paused node votes as it catches up. `lease.pml`, `UNFENCE_AFTER_ABSENCE` |
| Take the halt's height alone | The key had prevoted at the next height before the restore. `RESUME_FROM_HEIGHT` |
| Close the halt's rounds, as on a native chain | A stock chain has no skip, so it stalls. `BURN_ROUNDS` |
| A tag in the timestamp, and a lease from commits that hold it | Chosen. It needs no clock; a cold start misses 12 to 14 blocks, where it used to miss two or three |

The tag belongs to an *epoch*: the processes that a charter lists, and their successors by peer proof. Epochs need no
agreement among themselves, since each has its own tag, so any fenced majority may found one. That also removed the
list of machines that stock keys kept.

The replica checks the lease, not the privval front end: a node credential reaches a stock key too.

## What went wrong on the way

- **A generated key lost its first lease** in 19% of 1,500 random interleavings, and once on real nodes. Replicas founded a
  new epoch for the inherited tag, and used the inheritance up even if that epoch lost a race. Now each pledges it to an
  epoch that already has a majority: none of 3,000.
- **The first lease overlapped a copy's claim.** No commit precedes it, so the key is absent and a copy may claim. The first
  fix refused the one conflicting vote, a nil precommit at an even height. The model then showed the rest at once: the
  claim gives the copy a lease inside the first one. The registry now holds a claim floor, pending from generation until
  the lease has an end, so that every backup has it.
- **The same overlap remains for a resume** and a copy from before it, if the key had been absent for ten blocks. That copy
  sees exactly the inputs of a legitimate claimant, and the resumed key must sign nil if the chain needs it. Later copies
  get a floor.
- **Halted for good at the mark.** A vote that was recorded but not released closed its slot in the next epoch, and a stock
  node cannot skip it. Reopening only the last message, if all replicas at the mark knew it, failed most runs of the
  failover test: a peer proof copies the mark without the message, and a restarted node needs the prevote before the
  precommit. A resume now reopens each of the last four votes for which a majority is known to have accepted no rival.
- **A proposal was signed twice** after a restore and a true resume, because no RPC shows proposals. On logs that are not
  intact the next proposal is now closed, which costs a round.
- **A held node cannot catch up**, so its RPC could never show the true height. Refusing after a timeout would have cost a
  node restart in every ordinary resume. Instead, stating a higher height frees the node, and grants nothing until it is there.
- **A refusal from a stale view.** On a fast chain the last poll was over ten blocks old. A refusal is now passed on only
  after a poll that began after the request.
- **Two message storms** in the simulation, both with clones: an echo of lease messages, and two fenced clones outbidding each
  other's incarnation.

## Smaller choices

- *Another signer's precommit* must be newer than the epoch by height and by timestamp. Height alone stops a key whenever
  its node catches up after a cold start. The clock can only stop a key.
- *Unknown key types.* A set's hash needs each type's protobuf field number, which the RPC omits, so numbers 3 to 8 are
  tried. Such signatures count on the RPC's word; otherwise a third of the power could fence the key.
- *The standby* needs no flag. Its nil votes wait 3 s, and a node that had the block where the active one voted nil takes
  over. Failed first rounds fell from 8 of 20 to none.
- *Horcrux shards* yield the scalar and no seed, so the key store also holds expanded keys. No library in use signs from
  one; the five lines that do are tested byte for byte against the standard library.
