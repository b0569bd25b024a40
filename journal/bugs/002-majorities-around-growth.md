# One replica signed alone beside the other two

**Found by:** a model that wrote none of the code, testing restores and full disks.

**Symptom:** A replica restored from before `signer grow`, or one that could not store the growth, was its own majority while the two new
replicas were another. The validator was tombstoned.

**Cause:** The quorum size came from a registry that can be restored. `grow` accepted any two of three replicas. First claims of {a} and {b,
w} were compatible.

**Fix:** A replica with fewer members than its cluster's claim gets no halt proof and signs no claim, even after `confirm-moved`. Under a
claim of one member only indexes 0 and 1 may sign. A single replica's first claim occupies all three indexes. `grow` checks the new
replicas' member lists, and stores the change on the first replica before the admin home.

**Tests:** spec/growth.pml, replication/growth_test.go, and on the real binary `TestReplicaRestoredFromBeforeGrowthDoesNotSignAlone` and
`TestFailedGrowthChangesNothing`.

**Cost and alternatives:** Requiring equal sizes was rejected: a halt just after a growth could then never end.
