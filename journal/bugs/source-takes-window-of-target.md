# A live migration misses a block, since the source has the target's window

**Found by:** a model that tested [round windows](../decisions/round-windows.md) on real processes, in three of three migrations.

**Symptom:** the source's last height reached round 2, and the target's first height committed in rounds 3 to 6. The target signed only skips there.

**Cause:** every request for a grant also covered the next height, for the same processes.

**Fix:** a request covers the next height only if the same claim is in force there.

**Test:** `TestRequestDoesNotCoverHeightOfAnotherClaim`. The reproduction on real processes passes.
