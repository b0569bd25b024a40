# A stock migration from replicas of 2c8fdea stopped the key

**Found by:** a model that wrote none of the code, testing the operator's commands and the rolling upgrade.

**Symptom:** `key migrate` retired the key and then failed, as did each repetition.

**Cause:** That release reports no retirement token, which the command noticed only after the retirement.

**Fix:** An export or migration checks the protocol version of every replica first.

**Test:** `TestExportFromReleasedReplicasIsRefusedWhileKeySigns`.

**Cost and limits:** The rolling upgrade must finish before a stock key leaves.
