# `signer recover` to a former cluster recovered nothing

**Found by:** a model that wrote none of the code, testing recovery.

**Symptom:** The command exited with 0 at once, and the key never signed.

**Cause:** A cluster that was cut off is still a member under its obsolete claim, and the command trusted that.

**Fix:** It returns only when the key's mark rises under a claim of the target. For a key without power, a new proven height counts.

**Tests:** `TestRecoveryToClusterWithObsoleteClaimWaitsForSignature`.

**Cost and alternatives:** One more block.
