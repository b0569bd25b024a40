# A recovery refused a true `--former-height 0`

**Found by:** a model that wrote none of the code, testing recoveries across a reset.

**Symptom:** `signer recover` demanded the former chain's height for a key that had never signed for it. Stating that height silenced the key up to it.

**Cause:** The lower bound from the lost home's trust root also applied to 0, which `signer pin` exempts.

**Fix:** The recovery exempts it too, and its error names that choice.

**Test:** `TestRecoveryAcceptsFormerHeightZeroBelowTrustRoot`.

**Cost:** None.
