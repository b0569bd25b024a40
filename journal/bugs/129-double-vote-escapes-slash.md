# A double vote escaped its slash

**Found by:** a model that wrote none of the code, testing staking, genesis files and upgrades.

**Symptom:** An unjail after the upgrade from 229d78f acquitted an earlier offense. Evidence of a later offense shielded
stake that had voted at an earlier one.

**Cause:** A returning key's series of powers began with zero for all earlier heights, including those before the
history existed. The pool, the engine and the application each ignored all evidence after the first item.

**Fix:** Under rules version 3 the series starts from the key's evidence subject. The engine and the application record
the earliest punished offense, and an earlier one slashes only the unbonding stake that was spared. The pool keeps a
key's earliest offense. Changing the pool alone would not do: the offender can let the later item commit first.

**Test:** `TestReturnDoesNotAcquitAnOffenseUnderTheFirstRules`, `TestOffenseOutsideThePunishedRangeStaysPunishable`,
`TestLaterOffenseDoesNotShieldStakeOfAnEarlierOne`. `TestSlashDelegatorsAndUnbondingStake` had asserted the shield, and
now repeats one offense.
