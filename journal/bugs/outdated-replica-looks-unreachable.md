# A replica from before a rotation looked unreachable

**Found by:** a model that wrote none of the code.

**Symptom:** A cluster's only replica was restored from before the rotation of its certificate. `node status` said only `unreachable`.
`signer status` had the remedy in a warning, below a critical problem that advised checking the route, or `signer recover`.

**Cause:** A node's status omits connection errors, because they may contain addresses. The critical problem did not distinguish a revoked certificate from no answer.

**Fix:** Both name the revoked certificate and its remedies: a later backup, or `signer replace`.

**Tests:** `admin` `TestOutdatedSingleReplicaNeedsNoRecovery`, `test/signer` `TestNodeRefusesRevokedReplicaEvenAfterRestart`.
