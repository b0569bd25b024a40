# A replica of 2c8fdea learned no revocation from upgraded peers

**Found by:** a model that wrote none of the code, testing the operator's commands and the rolling upgrade.

**Symptom:** A key holder that was down during `credential revoke` returned on 2c8fdea, and the revoked node voted in every block.

**Cause:** Peers sent registry format 3, which that release rejects.

**Fix:** The signing protocol has version 3. A peer that negotiates version 2 receives format 2. The witness cannot sign a conversion, so the
author of its copy signs both formats, and the witness rebuilds the older one from the newer.

**Tests:** `TestReleasedReplicaLearnsRevocationFromUpgradedPeer`, `TestReleasedKeyHolderLearnsRevocationFromUpgradedWitness`.

**Cost:** Each change is encoded and signed twice. A second whole document would have doubled the frames.
