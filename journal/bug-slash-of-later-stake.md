# A slash burns unbonding stake that was delegated after the offense

**Found by:** a model that wrote none of the code, testing staking.

**Symptom:** An account delegated and undelegated between a double vote and its evidence, and lost 5%.

**Cause:** An unbonding records when its stake stopped voting, but not when it began. The Cosmos SDK does the same, and
the stake would be slashed had it stayed delegated.

**Fix:** Open. One start height per delegation would miss every top-up, or else let a small one exempt old stake.

**Failed attempt:** Exact accounting was built: a queue of recent deposits, undelegations that take the newest stake first, and a
further slash for each later offense. It matched a model of every unit of stake in 200 random histories, and was undone because it
lets a real offender escape. The engine keeps and commits only a key's earliest offense, which covers all heights up to its block.
An offender can sign a double vote for a height before its deposit, after which the evidence of its real offense is stale. That cut
a slash from 5,000 to 50. So all stake that voted in the covered heights must pay, and the chain cannot tell whose it was.

The exemption therefore needs evidence for each height. That is a change of protocol: the pool and the state would hold up to
100,000 offenses a key instead of one, decoys would compete with the real one for blocks, and external applications would be told of each.

**Test:** `test/known/slash_of_later_stake.py`. `TestEarlierOffenseDoesNotShieldStakeOfALaterOne` fails with the attempt.
