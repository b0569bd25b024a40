# A revoked node still speaks for its validator (K74)

**Found by:** a model that listed the known limits, and showed it on real processes.

**Symptom:** A node with a revoked credential gets no signature. But other nodes give it the validator's rank, accept its statements, and list it in the monitor.

**Cause:** The consensus key's endorsement of a credential never expires, and only that key's signer knows of the revocation.

**Not fixed.** These designs were worked out, and none was built:

| Design | Why not |
|---|---|
| A node withdraws its endorsements when its signer refuses it | It would pass the test and stop no thief, who can keep the node from reaching the signer |
| Endorsements expire at a height | A validator whose signer was down would lose its statements, so a halt could become unprovable |
| The key signs a list of valid credentials | A new node would count for nothing until the list had spread, also in a halt |
| The key signs a growing list of revoked credentials, which peers exchange on connecting | This is the likely fix. It needs a new signature of the consensus key, a message from replicas to nodes, and a protocol of the mesh |

The last has a hazard to solve first. After a migration, two clusters sign lists for one key, and a healthy node can still present the former cluster's endorsement.
Revoking that credential would then void the statements of all the node's keys.

**Test:** [revoked_node_speaks_for_key.py](../../test/known/revoked_node_speaks_for_key.py), an expected failure.
