# A change between the two steps of `signer grow` ended the new replicas

**Found by:** the seeded test that runs each command on a chain under faults.

**Symptom:** After `set-operator`, the second step made both prepared replicas exit. From another admin home it grew the cluster, and then
blamed another command.

**Cause:** The changed cluster of one had the revision of the prepared cluster of three, and won the tie. The preparation stored its
certificates only in its own admin home.

**Fix:** At equal revisions more members win. The check of a prepared replica sends no revision, and the preparation registers its
certificates with the running replica.

**Tests:** `TestChangeOfOperatorKeepsPreparedGrowth`, `TestEveryChainCommandKeepsItsRulesUnderFaults`.

**Cost and alternatives:** None.
