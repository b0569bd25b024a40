# `signer grow` could halt the chain for good

**Found by:** a model that wrote none of the code, testing growth.

**Symptom:** Growing a cluster with 70% of the power exited with 0, and the chain never resumed.

**Cause:** The new replicas have no record, so the key needs a claim, which needs a chain that commits without it.

**Fix:** `grow` refuses if the cluster's keys hold a third of a chain, if that chain is halted, or if no node shows its validators. It names
`key migrate`.

**Tests:** `TestGrowthIsRefusedForKeyThatChainNeeds`.

A check by another model found two cases that the guard misses. With other power offline, a smaller key is needed too. Under a claim of one
member the first replica is in every majority, so the second now needs neither a statement nor a record, and such a halt ends by itself
(`TestGrownClusterResumesHaltWithStateOfFirstReplica`). And a growth before the launch left a generated key restored; `grow` now tells the
new replicas that it is new (`TestKeyThatWasGeneratedBeforeGrowthStartsChain`).

A growth in the first second of a halt passes the guard too, and is the same case. With real processes, a key of 30% and 68% online, the chain resumed in 6 s.
