# A stolen witness could point nodes away from both key holders

**Found by:** a model that read the node's side of [revocations](nodes-accept-revoked-replica.md), and then showed it with real replicas.

**Symptom:** A witness started with other addresses and a higher revision in its `registry.json`. A node saved those addresses, reached no key holder, and would have ignored every later correction.

**Cause:** A node adopted the member list with the highest revision, from any one replica.

**Fix:** It adopts and saves a list once a majority has announced it. Until then, it tries an announced address in turn with its own, so that the last replica of a cluster can still lead it to a successor.
Saving an address once a valid certificate answers there would not do: the thief can forward that connection, and stop later.

**Tests:** `TestOneReplicaCannotRedirectNode`, `TestNodeFindsSuccessorThatOnlyLastReplicaAnnounces`.

**Cost:** After the loss of two replicas, a node can take one connect timeout, 2 s, longer to reach a successor. A lying replica can delay a node's next dial of a lost connection by a handshake timeout.
