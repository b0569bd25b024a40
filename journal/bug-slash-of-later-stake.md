# A slash burns unbonding stake that was delegated after the offense

**Found by:** a model that wrote none of the code, testing staking.

**Symptom:** An account delegated and undelegated between a double vote and its evidence, and lost 5%.

**Cause:** An unbonding records when its stake stopped voting, but not when it began. The Cosmos SDK does the same, and
the stake would be slashed had it stayed delegated.

**Fix:** Open. One start height per delegation would miss every top-up, or else let a small one exempt old stake. An
exact answer needs each deposit's height for the whole evidence period, an order in which undelegations consume
deposits, and a second slash for a later offense. That was designed but not built: any error in it would let stake
escape.

**Test:** `test/known/slash_of_later_stake.py`.
