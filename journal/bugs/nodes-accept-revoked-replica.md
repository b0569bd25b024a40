# Nodes connected to a revoked replica (K74)

**Found by:** a model that listed the known limits, and showed it on real processes.

**Symptom:** The former home of a replaced key holder started at its address, and nodes connected to it. It could announce other addresses for the cluster, which a node saves.

**Cause:** A node checked only the authority and the name in a replica's certificate.

**Fix:** A replica's hello lists the revoked certificates of replicas. A node refuses one that a majority of that cluster has listed, and stores it in `config/signers/revoked-replicas.json`.
The word of one replica would have let a stolen witness disconnect a node from both key holders. A list that an administrator signs would need a rule for revoked administrators, of which a node knows nothing.
The list is not in the credential file, since each write of that file makes the node dial again, and can race with the operator's.

**Tests:** `TestNodeRefusesRevokedReplicaEvenAfterRestart`, `TestRevocationNeedsMajorityOfItsOwnCluster`, and [revoked_replica_serves_nodes.py](../../test/known/revoked_replica_serves_nodes.py).

**Cost:** After `signer credential rotate` of a replica, nodes dial it again, as its peers already did. A node that has not heard two upgraded replicas since the revocation still accepts the revoked one.
