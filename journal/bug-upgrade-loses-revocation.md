# A replica of 2c8fdea learned no revocation from upgraded peers

**Found by:** a model that wrote none of the code, testing the operator's commands and the rolling upgrade.

**Symptom:** A key holder that was down during `credential revoke` returned on 2c8fdea, and the revoked node voted in every block.

**Cause:** Peers sent registry format 3, which that release rejects.

**Fix:** The signing protocol has version 3. A peer that negotiates version 2 receives format 2.

**Test:** `TestReleasedReplicaLearnsRevocationFromUpgradedPeer`.

**Cost and limits:** Each change is encoded twice. A witness cannot convert the signed copy that it relays, so by reading, a key holder of
2c8fdea learns the change only from the other key holder or a command. In one run with the other key holder down, the revoked node did not
vote.
