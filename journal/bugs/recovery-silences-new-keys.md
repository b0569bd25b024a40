# A true former height silenced the new keys of a reset

**Found by:** a model that wrote none of the code, checking [an earlier fix](backup-misses-postponed-reset.md).

**Symptom:** `signer recover` asked for the former chain's height because of an old key. A key that was generated for the reset then stayed silent up to it.

**Cause:** One statement applied to every key of the chain ID, and cannot be lowered.

**Fix:** A height above 0 is refused for a key without a recorded signature, unless the command names that key.

**Test:** `TestRecoveryAppliesFormerHeightToUnusedKeyOnlyIfNamed` (real binary).

**Cost:** A home with old and new keys takes two recoveries.
