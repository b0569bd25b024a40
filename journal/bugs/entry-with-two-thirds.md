# A new validator with over two thirds halted a live chain

**Found by:** a model that wrote none of the code, checking fixes of the validator set.

**Symptom:** A key entered with 90% while 0.9% was offline. No block followed until that validator returned.

**Cause:** Power applies one height before a first claim can, so the key needs a halt proof. The threshold for an intact
operator of that size asked for every other validator.

**Fix:** Unclaimed, intact keys of one operator with over two thirds need only over two thirds of the other power. The
fault model never covered the rollback of such an operator, and the randomized check of the thresholds against it now
draws unclaimed keys too.

Between a half and two thirds the model does cover it, so [the threshold](../limits/resumption-threshold.md) stays: the
others that answer must hold over a third.

**Test:** `TestThresholds`, `TestValidatorEntersWithOverTwoThirdsWhileAnotherIsOffline` (real binary).
