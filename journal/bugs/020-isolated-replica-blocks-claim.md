# A replica that only the nodes reached blocked every claim

**Found by:** a model that wrote none of the code, testing partitions.

**Symptom:** With the witness cut from its peers, a restart of b stopped the key for good.

**Cause:** The node counted two members that could not reach each other as a majority. It also listed a replaced replica in every draft,
which peers that had never heard it refused.

**Fix:** A node claims when commits lack the key and a connected replica is fenced. While the key misses blocks, it leaves out each replaced
replica in turn.

**Tests:** `TestTwoReplicasClaimWhileOnlyNodeReachesThird`.
