# Signer status disagreed with the nodes about a halt

**Found by:** a model that wrote none of the code, checking a record of `signer status` under random faults.

**Symptom:** It reported a halt on a slow chain that every node called live. It omitted a halt for some seconds after a
standby restarted. It counted a key as signing while the key's majority was cut off with the primary.

**Cause:** It showed the condition for halt proofs, which begins after three intervals and needs every node. Across
replicas, any node without a halt outvoted the others, also one that reached only a fenced replica.

**Fix:** A node tells its signer whether it reports the halt itself. One such node suffices, unless the key has passed
its height. Only the nodes of an unfenced replica can contradict it. The metrics and alerts follow the same rule.

**Test:** `TestShowHaltOnceAnyCurrentNodeReportsIt`, `TestLiveNodeOfFencedReplicaHidesNoIsolation`.
