# The last vote of a stock key

## Problem

A stock chain has no skip. If it needs the key, one closed slot whose vote the network lacks halts it for good. The fifth
promise check named three such stalls, and 834 seeds of `TestRandomAdministration` stalled five times. `TestSlotSimulation`,
which takes one round through crashes, cuts, stalled disks and the loss of one log, failed 448 of 2,000 seeds.

| Stall | Cause | Fix |
|---|---|---|
| Only the witness has the vote (seed 2011), or no replica does (6239) | A peer proof copied the mark without the vote | The joiner adopts the vote |
| A slot is split, and the witness or all replicas restart | No rule chose between the two votes | Ballots |
| A migration interrupts a vote (6199, 8171, 10375) | Only an issued vote moved with the mark | The same choice, over the retired logs |
| Every node has lost the block of the recorded vote (3019, 8215) | A node takes no vote that it has not asked for | The replica sends it as a peer |
| The node precommits only nil | A claim had to name a block | Some heights are for nil claims |

## Choosing among rival votes

| Option | Result in 10,000 seeds |
|---|---|
| Infer the winner from which logs hold it, and from flags in memory | 225 stalls and 6 double signatures. Without a key holder's log, nothing says whether the witness's vote or the other's came later |
| Write "issued" on a majority before every release | Not built: a second round trip for each vote |
| A ballot in the log: the epoch's number, and whether a peer accepted the vote first | Chosen. 36 failures at first, then 7, then 5 in 20,000, then 4 in 140,000, each fixed as listed below |

Two key holders that split a slot have equal ballots, and the witness that decided may be lost. So the first key holder
wins, and the second logs its own vote as issued before it releases it, unless the first has acknowledged it. That costs a
node of the second key holder at most one more flush; it was not measured. With three key holders and no witness, a split
between two of them needs the third's log, since that one may have released either vote.

A joiner adopts a vote that only the witness reports. That is the trust that an acknowledgement already has: a lying witness
could always acknowledge two rivals.

What the model and the simulation found in the ballots:

- The replies of a peer proof were compared in the order of arrival, so "first key holder" meant either.
- A restarted key holder's own vote, which had reached no peer, looked like an accepted one to the next joiner. It is now accepted again.
- A joiner replaced its own released vote with a stale one if a peer had lost its log. An intact log now overrules the
  peers, and a restored peer's old votes get the lowest ballot.
- A replica that got the precommit without the prevote could say nothing about that slot. A forward now includes the height's earlier votes.
- A key holder can skip the prevote by itself. Such a log no longer blocks a vote that has an ordered ballot.
- A dead process's late lease message hid its successor's log from a resume for 10 s. The message now repeats every 5 s.
- Retired replicas beside their clones echoed lease messages without end (`TestSimulation`, seed 1288). They no longer reply.
- Some failures were the simulation's: a restart before the first write lost the evidence of a restore.

Of 130,000 further seeds, 328762 stalled: a displaced witness keeps an incarnation that a member has confirmed, so that
member reports a majority, and the other two never found a new epoch. A join from a non-member now ends its confirmation.

## Delivering a vote

No RPC accepts a vote, but the peer port does. The replica joins with the vote channel only, echoes the node's own
description, and waits for a pong. That works on v0.37, v0.38, v0.40 and v1.0. It also replaces the restart after a refusal.
A recorded precommit for a block cannot be delivered with vote extensions on, unless the node asks for that block: only
the application can supply the extension.

## Nil claims

| Option | Result |
|---|---|
| Any claim may be nil | A double vote by two copies: `lease.pml`, `CLAIM_NIL` |
| Nil at odd heights | Not built. Adjacent claims need a new rule for leases, and two alternating proposers could defeat it |
| Nil at an aperiodic quarter of the even heights, except for an absence's first claim | Chosen. A cold start still misses 12 to 14 blocks, or 16 after a long absence |

## A second vote after a resume

The random test used to allow any second vote at the height of a resume on lost logs. Most of that was avoidable. A
restarted node asks for its vote before it replays it from its consensus log, and a held node answers no `consensus_state`,
so the resume skipped the only copy of that vote: `RestoreBehindNodeWithLastVote` signed twice. A resume now refuses the
held requests, reads every node twice, and only then signs. Journal entry [stock-lease](stock-lease.md) had rejected that,
because it cost a restart; delivery removed the cost. Without an intact majority it also needs every replica.
Intact logs at first needed no stopped node, and a reference RPC none at all; the promise check then got a second
signature from a silent rollback within the halted height.
Two things broke with that. A freed node replayed its key file's votes and committed the stated height, which failed
`extension-halt.sh`; the command now follows it. And the status asked for a restart of every node before the delivery.

What is left cannot be removed. Take three runs in which the chain needs the key's prevote at (H, 0). In one the key has
released a prevote for the block, in one for nil, and in one nothing. Then its logs are restored, and the node dies before it
has stored or sent the vote. All disks and all later messages are equal in the three runs. The other validators leave round 0
only on that prevote, so a signer that ever resumes signs it, and that is a second vote in at least one run. A
deterministic timestamp does not help, since the block differs. Only never resuming avoids it (`lease.pml`, `VOTE_NOT_SHOWN`
and `BURN_ROUNDS`). The first signature then exists on no node, so it cannot become evidence. The test now allows
a second vote only if a majority of the logs was lost and the first is in no node's consensus log.
