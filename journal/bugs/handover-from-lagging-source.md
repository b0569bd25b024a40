# A handover from a lagging source needed a statement

**Found by:** a model that wrote none of the code, checking [an earlier fix](handover-misses-validator-sets.md).

**Symptom:** A key migrated while its node was cut off, 8 blocks behind a halt. After the partition, 75% stayed halted until `signer confirm-moved`.

**Cause:** The source retired at its node's stale height, and kept that in its confirmation. The target could not cover the heights in between.

**Fix:** A confirmation states the height of its receipt, even if that is higher. It has ended every earlier halt proof.

**Test:** `TestHandoverFromLaggingSourceNeedsNoStatement`.

**Cost:** None.
