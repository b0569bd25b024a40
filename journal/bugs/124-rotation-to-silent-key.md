# A rotation completed to a key that had never signed

**Found by:** a model that wrote none of the code, testing staking, genesis files and upgrades.

**Symptom:** At power 1, on jail, and in a full set, the old key lost its power at once. With three equal validators the
chain halted.

**Cause:** `assignPower` completed a rotation whenever it could not run a trial, and `startRotation` did so for any
validator without power.

**Fix:** Under rules version 3 only a vote of the next key completes a rotation; without a trial it waits. A validator
of power 1 gets a second unit, within a thousandth of the total, and an absent key earns nothing. A trial in a full set
displaces the weakest validator, because waiting would let anybody block the rotation of a leaked key. Trials together
stay under a third.

Waiting alone would have given a lost key its power back after a rotation in jail, which halts a relaunched chain if
that validator is large. Such a validator returns with only the next key's unit, until that key signs.
A first version gave the old key its power back after 30 blocks, or when the trial had to wait. A model that wrote none
of the code halted a chain in both ways; `TestLostKeyGetsNoPowerAfterARotationInJail` covers them.

**Test:** `TestRotationCompletesOnlyToAKeyThatSigned` on random blocks, and one test for each trigger in
`app/rotation_test.go`. `TestReleasedRulesKeepTheirHashes` replays random blocks under the earlier rules.

**Cost:** A rotation in jail takes effect three blocks after the unjail. On a chain with a total power of 3 or less, a
trial can wait for more stake.
