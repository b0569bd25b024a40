# A recovery applied one former height to two chains

**Found by:** a model that wrote none of the code, checking [an earlier fix](backup-misses-postponed-reset.md).

**Symptom:** One chain was reset, and a pin of another had been undone. The `--former-height` of the first silenced the live key of the second.

**Cause:** `signer recover` applied the height to every key with a former genesis, whatever its chain ID.

**Fix:** A height above 0 is refused if it would apply to more than one chain ID.

**Test:** `TestRecoveryAppliesFormerHeightToOneChain` (real binary).

**Cost:** Such a home takes one recovery for each chain.
