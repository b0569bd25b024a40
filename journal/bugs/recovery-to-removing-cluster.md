# `signer recover --prepare` reported a key that the cluster had removed

**Found by:** a model that wrote none of the code, checking the fixes of the commands.

**Symptom:** From a restored home to the same cluster, it exited with 0, and no replica had the key.

**Cause:** With equal cluster IDs, only the restored home was read.

**Fix:** The target's home and replicas are read too, and a removed key is refused with the remedy.

**Tests:** `TestStatementRecoversRemovedKey`.

**Cost and alternatives:** One more exchange.
