# Seven local faults that cost pace

A study of the data path listed seven faults that any design would inherit. Three have a fix, one fix was withdrawn, one has a cause, one resisted
every simple rule, and one did not reproduce.

All figures are from virtual time with `--machine small` and seed 1, **one run each**. Runs of one build differ, and
`cut-on-slow-links` either keeps its pace or falls behind for good, so small differences prove nothing.

| Name | Scenario |
|---|---|
| cut | `pace/cut-on-slow-links.json`, 41 nodes |
| kill | Its layout at 100 Mbit/s and 0.1% loss, for 42 s. Three large validators are killed twice |
| dark | The first 30 s of `dark-stake.json`, with the power loss at 3 s. 260 nodes |
| throttle | The network of `jisoo-internet.json` for 22 s. Four large outsiders have 10 Mbit/s from 6 s on |

## 1. Round 1 after a killed proposer: withdrawn

Its proposer waits at least 300 ms for the killed validator's precommit, and then builds a block. Voters allowed 500 ms.
Where round 0 is voted past at once, the wait is longer, and the proposer could even prevote nil in its own round.
One commit added that wait to the timeout (2277fd42, `TestVoterOutwaitsProposerOfRoundAfterKilledProposer`).

It gained nothing in *kill*: the longest height took 3.37 s before and 3.32 s after. The proposals of round 1 were signed after
380 to 450 ms, just within the old timeout. Real processes had lost that round in four of four runs. In *cut* it gave 0.72 blocks/s, against 0.88.

It costs 550 ms or more for each silent proposer after the first, until the timeout reaches 2 s. `hung_proposers.py` took 55 s on a busy
host, where about 50 are documented. See also [the halt report after a slow round](../bugs/halt-report-after-slow-round.md).

That commit is reverted, because it failed that scenario and showed no gain here. The figures below include it. The fault remains: measure the
commit on real processes, where the fault was seen, before applying it again. The mesh has [its own fix](vote-flood.md#the-wait-for-late-precommits).

## 2. Nil votes for a block that is still arriving

`consensus.BlockProgress` restarts the block's timeout, during the first 2 s after the proposal (186ab603,
`TestProgressRestartsBlockTimeoutUpToBound`). Gossip sends it only for new, verified chunks under the proposer's signature.
A fixed 2.5 s was rejected without a run, since every withheld block would cost that. A proposer that sends slowly can now hold its round for 2 s longer.

It was not measured alone. With it and the deletion under 4, *cut* gave 0.98 blocks/s and a longest height of 1.4 s, against 0.72 and 7.1 s. The other
runs under 3 include both too: they range from 0.82 to 0.98, and no height took over 3.9 s. *Throttle* gave 1.00 blocks/s before and after 1 and 2.

## 3. Healthy nodes count as congested: not fixed

| Variant, in *cut* | Nodes ever congested | Blocks/s | Worst key | Refusals |
|---|---|---|---|---|
| Before 1 and 2 | 21 | 0.88 | 100% | 15,770 |
| Unchanged detector | 20 | 0.98 | 77% | 9,570 |
| A: a link is saturated from 90% of the interval, not 30% | 0 | 0.98 | 100% | 574 |
| Delete the late-block rule and the relays' fast rule | 5 | 0.98 | 98% | 2,066 |
| B: a block is late only after its commit | 26 | 0.82 | 98% | 48,143 |
| 90% to enter by late blocks; 30% to stay, and for relays | 20 | 0.86 | 86% | 34,183 |
| C: proposers wait for congested signers too | 21 | 0.82 | 98% | 48,469 |
| B and C | 20 | 0.86 | 100% | 11,914 |

A looks right, and fails at full size. In a 72 s version of `jisoo-internet.json`, its window with four throttled outsiders made 0.43 blocks/s, and only
one of them noticed its congestion. The unchanged detector marks exactly those four in *throttle*, by the relays' fast rule, and keeps 1.00.
The two cases look alike from inside: peaks of 1.3 to 2.4 MB/s on a lossy link of 35 Mbit/s, and 1.4 to 2.1 on one of 10. No threshold separates them.
The detector is needed because relays carry several times the block, so it should go when they do.

## 4. Honest relays count as withholders

With a multiple of 16 usable relays, all chunks of a root fell into one column. The roots are now shuffled (e9fa7a04,
`TestChunksOfOneRootAreInSeveralColumns`). A verdict can still be wrong by chance. The shuffle was measured only together with 5.

Deleting the verdict was tried first:

| Blocks/s | With the verdict | Without |
|---|---|---|
| *Dark*, from 8 s on | 0.91 | 0.86 |
| 24% withhold, 41 nodes | 0.98 | 0.98 |
| Four large validators withhold, 260 nodes, 8 to 28 s | 0.60 | 0.60 |

The last run is too short for a verdict or for the timeouts to shrink. [An earlier one](chunk-dissemination.md) gained 0.22 blocks/s from the verdict, so it stays.

## 5. Decided blocks wait at the commit gate

In *dark*, height 6 had its precommits after 3.25 s and committed after 7.04. We inferred the cause from the code, without a trace.
A partial poll asked the heaviest connected validators up to
75% of the power, and after a power loss, connections stay open for seconds. Those that leave a poll unanswered no longer count toward the 75%
(a3b51700, `TestPartialPollReplacesValidatorsThatDoNotAnswer`). The gate's rule and bounds are unchanged.

| *Dark* | With 1 and 2 | And the deletion under 4 | a3b51700 |
|---|---|---|---|
| Height 6, from precommits to commit, s | 3.79 | 0.70 | 0.10 |
| Blocks/s, whole run; from 8 s on | 0.77; 0.91 | 0.77; 0.86 | 0.90; 1.00 |
| Transfer p99, s | 10.5 | 8.6 | 7.2 |
| Deferred commits, all nodes | 243 | 539 | 462 |

Commits are still deferred after a slow height, for the duration of a poll. Waits that come from busy cores alone were not addressed.
Polling the signers of the commit was rejected without a run: a fresh commit has barely two thirds, so nearly every poll would become a full one.

## 6. A flood of challenges on a live chain: cause only

We had blamed forwarding. In `flood-on-live-chain.json`, the node with the median CPU goes from 4% to 20%, and receives 13.8 Mbit/s instead of 0.4, while it
sends no more than before. Packets take 15 of those 20 points. That matches the flooders' own 3,700 messages a second, which they send straight to every relay.
The budget lets only 10 a second per validator be verified and forwarded, but a peer that exceeds it keeps its connection and is still read.

The fix is to limit each connection's rate at the receiver, and to disconnect beyond it. Honest senders do not limit themselves yet, so that is a change of the protocol.
Dropping challenges on a live chain is no fix, since a clone's veto answers them.

## 7. Keys miss blocks when their site returns: not reproduced

No key missed a block after a power loss of dc-a, with 260 nodes at 100 Mbit/s, or with 41 at 20 Mbit/s and 80 ms between the sites. In the first,
returning primaries received 16 to 24 Mbit/s, against the usual 8. That fits catch-up traffic as the cause on thinner links, and does not prove it.

## Streams and the transfer latency

Nine nodes, 1,000 transfers/s, 30 s, `--machine server`, seeds 1 to 4:

| Transfer latency, s | Before f85065e7 | With it |
|---|---|---|
| p50 | 1.35, 1.35, 1.42, 1.11 | 0.98, 1.37, 1.43, 1.29 |
| p99 | 2.87, 2.81, 2.91, 2.52 | 2.07, 2.09, 2.92, 2.54 |

Both builds give both of the values that real processes had shown, so these runs show no regression.
