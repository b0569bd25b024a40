# B100: nodes that cannot vote say that they can

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** An operator with 12 consecutive turns lost its signer majority, or had left `halt_height` set. One height took 49 s.

**Cause.** `CanVote` needed only one connected replica, and ignored the halt height. Each such proposer then cost a full timeout.

**Fix.** `CanVote` needs a connected majority, and is false at the halt height. So that the others can still commit that height, the gate also counts running
nodes that have committed it. For any other cause, after three silent rounds a proposer without a vote in the last two counts as absent, up to round 64.
The first version asked the signer session for the majority. It has no view before `InitChain`, so a launch with an external application waited 30 s.
It also listed these validators as `missing`; in a halt, status now counts every node that answers without a ready signer as reachable and `not_voting`.

**Tests.** `TestConnectedMajorityIsOfOneClusterAndNeedsNoView`, `TestNodeAtHaltHeightCannotVoteButLetsOthersCommitIt`, `TestVotePastConsecutiveProposersThatStoppedVoting`.

**Cost.** After three silent rounds, a small validator whose votes no bundle carried can lose its turn.
