# A frozen set held the wrong unbonding stake

**Found by:** a model that wrote none of the code, testing staking, genesis files and upgrades.

**Symptom:** Stake of a validator without power was never paid out while the set was frozen. After the upgrade from
229d78f, stake that still had power was paid out.

**Cause:** The freeze applied by height alone, and its start was set to the height of the upgrade.

**Fix:** Under rules version 3 only entries of validators with power are held. They move to the end of the queue, so
that they block no other. Activation derives the start of the freeze from the stake that each validator lacks for its
power.

**Test:** `TestFrozenSetReleasesStakeWithoutPower`, `TestStakeOfASetFrozenUnderTheFirstRulesStaysBonded`.
