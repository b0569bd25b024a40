# Two copies signed one precommit with two timestamps

Found by a model that wrote none of the code, reproducing a failed seed of the random administration test. Two clusters
without a lease claimed at the same height. The test had been given an exemption for it.

**Cause.** A claim carried its copy's tag, and nothing can tell a copy of another before the next commit.

**Fix.** An election comes first (`lease/election.go`, modeled in `spec/lease.pml`). Its votes are byte-identical for all
copies: the timestamp and the choice of nil come from verified commits. Each epoch votes at one height of each pair, and
drops out on a vote at the other. After 20 votes the survivor claims with its tag, at a height that has no election vote. A
lease now starts two heights after its commit. The last holder needs no election for 50 heights, because none can end
sooner.

**Tests.** `signer/lease` `TestOneOfSeveralCopiesWinsTheElection`, `TestCopyDoesNotVoteBesideResumeAfterStall`. Every test
there now fails on a second timestamp, and the random test has lost its exemption. `test/stock` `TestMockChain`:
`TwoCopiesSignOneMessagePerSlot`.

**Cost.** A cold start or an import takes 60 to 80 blocks instead of 12 to 16, and the key precommits about 20 of them. With
a tenth of the precommits lost and a tenth nil, 600 simulated runs with one to three copies took a median of about 70
blocks, and at most 248. The tests that asserted the old length were changed to the new one.

| Option | Result |
|---|---|
| A claim waits for the operator | Rejected: no automatic recovery, and two imports are two statements |
| Tagged claims at heights that the tag chooses | Rejected: one in n still collides |
| A loser stops | Rejected: two rivals can eliminate each other. Only the first vote of a pair counts instead |
| Ten commits without a vote restart the count, and a vote needs the latest commit | Failed on real nodes that precommit nil at about half of the heights: no lease in 249 blocks. The count now survives a gap, and a node may lag three blocks |
| A tag in the signature's nonce, over an identical message | Not built. It would keep the 12 to 16 blocks, but still gives one slot two signatures |
| A timestamp before the block's | Rejected: CometBFT's median takes the earlier of two, which can make the next block invalid |

**Beside a resume.** That takes a [false statement](../limits/false-statement.md) that no other copy runs. The copy skips the two
heights after a stall that it has seen. One that was stopped or behind skips them if the halt has lasted over about 30 s, because its node's
timestamp is then too late (`TestCopyThatMissedTheStallDoesNotVoteBesideResume`). No rule can do without such timeouts: the copy may have
precommitted the block before the halt, while the resumed key needs nil.
