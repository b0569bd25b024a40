# A nonce claim shortens the election of a CometBFT key

**Problem.** Small incidents cost a CometBFT key dozens of blocks, because each lost lease needed an election of 20 votes.
The table has the commits without any precommit of the key, on CometBFT v0.38.27 with 700 ms between blocks, on one busy machine.

| Incident | 0.3.0 | Now | What gains it |
|---|---|---|---|
| The RPC takes 1 s | 88 | 0 | Concurrent requests |
| The RPC takes 3 s | not measured | 1, and 4 in a starved run | The same |
| The only RPC hangs for 60 blocks | 94, and the node freezes | 53, and the node stays current | A refusal in place of a held request, and the longer incumbency |
| The same with a second RPC | 0 | 0 | |
| The node returns 60 blocks late, counted after it has caught up | 36 | 1 and 2; 1 to 4 in 40 simulated runs | The longer incumbency |
| An import or a cold start, after a precommit at an odd height | 51 | 12; 12 or 13 simulated | The nonce claim |
| The same after one at an even height | 47 to 51 | 30; 25 to 30 simulated | The nonce claim |

The first figure for 0.3.0 was measured on the commit before this work. The others come from the runs of a prototype on 0.3.0.

## The prototype was not safe beside earlier releases

It deleted the election. Any copy could claim at any odd height after ten commits without the key, with one message and its own
nonce. That costs 2 blocks for the late node and 12 for every import. `spec/nonceclaim.pml` has each option beside forgotten copies.

| Option | Result |
|---|---|
| A claim at any odd height | 0.2.0 claims at the even height before, and then signs either kind: a slashable double vote (`ANY_ODD_HEIGHT`). Today that copy causes only a second timestamp |
| A claim at even heights, with the kind of 0.2.0 | Harmless beside 0.2.0, but 0.3.0 casts its first election vote there: two messages, where today there is one (`EVEN_HEIGHT`) |
| The claim is byte for byte that first vote | Not built: 0.3.0 counts it as an absence, and goes on voting inside the winner's lease |
| Read the undecided block, to see that the commit before has no claim of 0.2.0 | Not built: a later round can decide another block |
| Vote at every height, and claim once no incumbent of 0.3.0 can exist | Not built: about 21 blocks missed, but no prevote or proposal for 55 |
| A claim only at an odd height, 12 above the key's last precommit | Chosen |

There, 0.3.0 is silent because no vote is recent, and 0.2.0 cannot have claimed the height before, because it has counted only nine
absent commits. After a precommit at an even height no such height follows, so the key makes one: a first vote, a vote at an odd height,
and 11 heights of silence. **So half of all imports miss the goal of 15 blocks.** The prototype's rule becomes possible once a copy on 0.2.0 is outside the fault model.

The election stays whole for a cluster in mid-upgrade, whose replicas on 0.3.0 would stop the key for a nonce claim.

This reverses [bug 34](../bugs/034-two-copies-claim.md), which rejected a second signature for one slot. The promise is one message for a slot, and
CometBFT creates no evidence from two signatures of one. Two clusters that both signed the claim ran on v0.37.18, v0.38.27, v0.40.1 and v1.0.1: the chain went on, and one of them got the lease.

## What else the model requires

- **The commit after the claim must lack a tag too** (`IGNORE_NEXT_COMMIT`). A copy on 0.2.0 may claim there, and need not stop for ours. The lease starts one height later than in the prototype.
- **The winner is not the incumbent for 50 heights** (`WINNER_IS_INCUMBENT`). The last incumbent may skip the winner's commits. `IncumbentHeight` is positive evidence, so a
  replica that has missed a message errs towards a nonce claim. A migration passes no such lease to 0.3.0.
- **A tagged claim at an odd height needs a vote that also covers the next height** (`ODD_CLAIM_AT_END_OF_VOTE`). 0.3.0 lacks that rule, and can cause a double vote beside 0.2.0 there.
- **A reference RPC resumes no lease from a nonce claim** (`REFERENCE_ACCEPTS_CLAIM`), since the loser's log has that height too.

## The late node needs no nonce

An election needs 20 committed votes. So the incumbent stays one for as long as it has read every commit and counted fewer. A poll now
verifies up to 128 missed blocks instead of the last 11, and the incumbent votes at every height until its claim commits.

## Lossy chains

Blocks until a lease after a cold start: median and 99th percentile of 300 simulated runs.

| Precommits | Whole election | Nonce claim |
|---|---|---|
| All committed | 69, 78 | 28, 34 |
| 15% late | 79, 103 | 28, 68 |
| 70% late | 347, 583 | 90, 461 |
| 75% nil | 102, 170 | 41, 134 |
| 60% nil, 20% late | 175, 295 | 56, 276 |
| All nil | 75, 89 | 35, 49 |

**A wrong first version** cast no further even votes, so it could never end beside two proposers of which one always omits the key. After two
even votes in a row, a copy now also votes by the whole election's rule.

**Slower than before, in rare cases.** If one of eight proposers always omits the key, the median falls from 78 to 28, but the worst of 100 runs rises
from 92 to 220: a claim can meet that proposer repeatedly. For 50 heights after a reference RPC has resumed a key, a lost lease needs a nonce claim, where the key was the incumbent before.

## Not built

One replica could vouch for a restarted peer, which would save the cold start when the witness restarts during a drain. A memory snapshot of that replica
would then sign slots twice, which is safe today.

## Where the rules are tested

The lock rules have moved from `replication` and `admin` into `safety`, and the mutation test now covers the lease too. At first about 290 of the lease's 748 mutants survived its
quick tests. Direct tests of each rule leave nine, which change no result. `TestElectionRulesEqualEarlierRelease` compares the schedule with a digest from the source of 0.3.0.
`haltsafe simulate` still has no CometBFT keys: the seeded `TestSimulation` and `TestSlotSimulation` run the production replica in its place.

**A wrong bound.** The first manual promised a lease within 35 blocks, from 40 consecutive heights. Seed 1097 of `TestSimulation` needed more, because heights for nil and for
tagged claims can follow each other. Over 200,000 starting heights, the slow case takes 29 to 34 blocks in 94%, and at most 42.

## Imports on real processes

A test had seen 53 to 72 missed blocks after imports, where the manual said at most 38. We imported a key file into three replicas, on CometBFT 0.38.27 with blocks of 0.5 or 1 s, and kept the node down for 0 to 31 further blocks.

| The key's node | Caught up after | Runs | Missed blocks |
|---|---|---|---|
| Gets each block in time | 7 to 10 blocks | 4 | 12, 12, 26, 26 |
| The same | 20 to 37 blocks | 4 | 34, 40, 51, 55: 14 to 19 after it had caught up |
| Races one validator with 99.9% of the power, and so precommits nil at many heights | 1 to 40 blocks | 20 | 25 to 137, with a median of 52 |

The code follows its rules, and the manual had omitted two conditions. The node's downtime counts. And a nonce claim must be for nil exactly if the vote before it was, so a node that alternates between the two often loses it.
That rule guards against a forgotten copy on 0.2.0, so it stays.
