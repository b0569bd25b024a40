# A rotation halted a chain at a bare quorum

**Found by:** a model that wrote none of the code, testing the fixes of storage and staking.

**Symptom:** Of four validators of power 1, one was stopped, and another rotated to a key without a node.

**Cause:** Trials were compared with the total power, whether or not it voted.

**Fix:** Absent validators and trials together stay under a third, and a trial that waits is considered again in each
block. A first version missed trials after an unjail, and in block 1, which has no votes. The script needed two more
blocks, so that a commit shows the absence before the rotation. [The other order](../limits/key-without-node.md) remains.

**Test:** `TestTrialAfterJailCountsTrialsThatHaveJustBegun`,
`TestTrialWaitsWhileItWouldEndTheQuorum`, `TestTrialAfterJailWaitsWhileItWouldEndTheQuorum`,
`TestNoTrialStartsBeforeTheFirstCommit`.

**Cost:** At a bare quorum a rotation waits.
