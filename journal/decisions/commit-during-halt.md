# Old precommits, and old disks

Two promises depend on what a node knows about the present: that nothing commits during an outage, and that a node with an old
disk does not answer from it. Signatures cannot supply that, since they have no age. Both fixes build on gossip's reports of who was heard when.

## A block committed in the middle of an outage

Generated scenario 207 kills 70% of the power just after it has precommitted, and returns 30%. The survivors hold some precommits of
the dead, the returning signers hand back the rest, and a block commits with 40% down. We first reworded the promise. On 1f34f18 the
scenario still failed: height 52 committed at 68.1 s, in a window from 65 to 75 s.

| Option | Verdict |
|---|---|
| Do not read old precommits back | Not built. After a power loss they can be the only proof of a commit that a client has seen |
| Require a new round | Not built. A commit in any round decides, and a peer may have applied it |
| Defer only after a halt period or a start | Not built. A node that catches up restarts that clock, and then takes the next old commit for a new one. The halt period is also 31 s at the longest block interval |
| **Check reachability at every decision** | Chosen. One pass over the validators, and no state about how the votes arrived |

The rule is in `internal/node`, between the machine's decision and its execution. The machine is unchanged and keeps spreading the
commit, so to consensus a deferral is a slow execution. The simulator therefore does not run the rule.

The existing reachability was only a hint, and was wrong in both directions for this use. These were found by reading. Each row
but the second has a case in `gossip/confirmation_test.go`.

| Flaw | Would have | Now |
|---|---|---|
| Everyone is presumed reachable for 2.5 s after a start or pause | Committed at every restart | The presumption is no evidence |
| A node said that it votes for its first 1.2 s, signer or not | Counted nodes whose signers are down | It says so once it has a connection |
| A paused node marks the senders of buffered messages as just heard | Committed on the word of dead nodes | They are ignored for 300 ms |
| A report is always stale over a path slower than 2.5 s | Stalled a chain that works | Reports that keep arriving, and postdate the first, suffice. Their range is 16 s instead of 5 |
| Relays ask only relays | Stalled if only ordinary nodes link two groups of relays | A deferring node exchanges reports with random peers |
| A validator that leaves the set may stop after its last precommit | Stalled for good | A quorum of the next set counts too |

Liveness follows from the last three: the next block needs a quorum that can exchange votes, and that quorum releases the commit.
Byzantine validators below a third can withhold only their own presence. They can release a commit early by lying, which the manual states.

`TestOldPrecommitsCommitNothingDuringOutage` scripts the schedule with three validators and a slow signer disk. It fails before the change
and passes after it. Scenario 207 passed afterwards, once, with an unchanged checker. Its first commit came 4.45 s after the return;
before, the longest gap in that window was 4.5 s. In six runs of 52 nodes through two failovers, on a host with a load average
above 100, none of 12,749 commits was deferred.

## A rolled-back third vouched for itself

A restarted node took its state for the latest if it reached more than a third of the power with nobody ahead. Three validators of five,
restored and cut off together, passed that test for each other, and served old balances.

| Option | Verdict |
|---|---|
| Require two thirds | Not built. Then no restarted node answers in any halt |
| Look for signs of a restore on the node's disk | Not built. A silent restore has none |
| Refuse while the own signer's mark is ahead | Kept, but not enough: the signer may be restored too, and some nodes have none |
| **Count only validators whose unfenced signer shows no precommit above the state** | Chosen |

A commit needs more than two thirds, so more than a third that has not precommitted excludes it. A restored signer is fenced until it has a
proof, so the node needs no detection of its own. `TestRolledBackMajorityGivesNoStaleAnswer` fails before the change, with and without restored
signers. Its first version, with two validators of four, passed on the old code: that rule left out the node's own power.

The cost is that a restarted node refuses queries through a halt in which most keys are locked. That is right, since the absent
validators may have committed the block. In exchange its own key now counts: with half of four validators down, a restarted node answers,
which it did not before. [docs/operating/node.md](../../docs/operating/node.md) lists what remains.

## Six keys missed a block in `seventy-return.json`

We assumed that they missed it after the return. A copy of the last episode with 20 validators reproduced it in one run of three, also with six keys.
The block was the last one *before* the halt. The six precommits were signed 1.4 ms before the power loss, never left the operator's machines, and
were erased by the restore, while the others committed without them. Signing that slot again is what a restored signer must refuse. The full-size
run's history was not examined, so we infer the same cause from its height, 110, which is about the number of live seconds before that fault.
Later full-size runs confirmed that cause, and showed two more: see [resume-after-halt.md](resume-after-halt.md).
