# Pending rotations halted a chain with small powers

**Found by:** a model that wrote none of the code, testing the chain's rules.

**Symptom:** Three validators of power 3 each rotated to a key that did not sign, which left six of nine units online.

**Cause:** Nothing bounded the sum of the power on trial.

**Fix:** Under rules version 3 a trial waits unless all trials together stay under a third.

**Test:** `TestTrialNeverTakesAThirdOfThePower`, `TestRotationAtPowerOneKeepsTheOldKey`.
