# A cluster stopped its key for its own precommits

Found by a model that wrote none of the code, testing stock CometBFT keys. It happened after a restart, with one node's
clock ahead and the other catching up. A second model saw it when a partition healed.

**Cause.** The test for a newer precommit ignored the logs' mark. And a replica that was cut off in an old epoch passed its
stop on to the new one.

**Fix.** A precommit at or below the mark at the epoch's start is not new. An epoch clears another epoch's stop at a height
that it reads itself, under its own lease.

**Tests.** `signer/lease` `TestOwnPrecommitsFromBeforeRestartDoNotStopTheKey`,
`TestPartitionedReplicaDoesNotStopItsSuccessors`.

The reproduction allowed 38 blocks for the claim. Since the [election](034-two-copies-claim.md) the key needs about 70, so a copy
allows 92. It still fails on 2c8fdea.
