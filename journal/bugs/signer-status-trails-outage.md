# Signer status counted a key as signing for five heights of its outage

**Found by.** A model that wrote none of the code, checking a record of `signer status` under random faults.

**How it showed.** A key that was in none of six commits counted as signing, once. That run's logs were not kept, and its seed did not repeat it.

**Cause.** By reading: a key's mark may trail the chain by five heights, because replies differ in age. That also applied when only a fenced replica had a
node that followed the chain. If the other replicas' node was cut off, the status called that a halt.

**Fix.** The limit is one height if no unfenced key holder has a node. Nodes that report a halt two heights below another replica's count as isolated.

**Test.** `TestFencedReplicaShowsThatChainContinuesWithoutKey`.

**Rejected.** A lower limit for every key would report outages when blocks come in a burst between two replies.

**Cost.** None.
