# A revoked administrator stopped all keys through a replica that had missed the revocation (operator-4)

**Found by:** a model that wrote none of the code, on real processes of 0.4.0.

**Symptom:** Her forced revocation of both nodes failed, but the returning replica stored it, and its peers adopted it.

**Cause:** Registry entries name no author, so a replica checks only the peer that relays them.

**Fix:** A replica that has no peer's registry holds an administrator's new revocations in memory, and enforces them. After it has merged a peer's registry, it stores them
if that administrator is still valid, and otherwise discards them.

Two other designs were not built. Refusing every change without a peer would end `signer replace` on the last replica, and the revocation of a stolen node on a minority.
An author in each entry needs a new registry format, and a rule for the entries that an administrator made before her revocation.

That fix exempted a change that adds a replica's certificate, so her `signer replace` still held. [A later rule](../decisions/replacement-without-a-peer.md) holds that too.

**Still open:** A replica that knows only one administrator stores that one's replacement at once. Other changes without revocations are stored too; the command line sends those only after a majority has answered.

**Tests:** `TestReplicaWithoutPeerStoresRevocationOnlyOfValidAdministrator`, `TestRevokedAdministratorReplacesNoReplicaThroughIsolatedOne`, and
[revoked_administrator_replaces_replica.py](../../test/known/revoked_administrator_replaces_replica.py).

**Cost:** A revocation that has reached only replicas without peers fails, and is lost if they restart before they hear one. The admin home's next command delivers it again.
