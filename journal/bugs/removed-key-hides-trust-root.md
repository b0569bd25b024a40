# A removed key kept an empty node from syncing (signer-4)

**Found by:** a model that tested the signer on real processes.

**Symptom:** On a chain whose `InitChain` had replaced the validators, an empty node stayed at height 0, so its other keys did not sign.

**Cause:** A node asks for its signer's trust root with the first key of its credential, and a replica answered a removed key with an error.

**Fix:** A replica answers for a removed key of a certificate with several keys. Trying each key in turn would also work beside replicas of 0.4.0, but would take one poll for each removed key, and replicas are upgraded before nodes.

**Tests:** `TestNodeReadsTrustRootAfterRemovalOfItsFirstKey`, and [first_key_removed_before_snapshot.py](../../test/known/first_key_removed_before_snapshot.py).
