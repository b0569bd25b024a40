# Free evidence stalled blocks and payouts

**Found by:** a model that wrote none of the code, testing storage and staking on 0.4.0 (storage-2, storage-3, and half of K71).

**Symptom:** A tombstoned validator that signed one more double vote for each block stopped the payout of every unbonding on the chain. With 32 such keys and
400,000 records of an honest validator, each block took 4 s.

**Cause:** The unbonding queue stopped at an entry that a slash had yet to reach, and a further slash was always pending. Each slash read all delegations
and unbondings, but its budget counted only the offender's.

**Fix:** Under rules version 5, an unbonding is settled against all reported offenses as it is paid, so the queue waits for no slash. Since a delay then
lets no stake escape, the slashes can be slow: 32 reads count as one slashed record, first offenses have the budget of 50,000, and all further ones share
1,000, starting at another offender in each block.

- An index of records by validator would end the reads, but it changes the hashed tables, and a further offense would still visit all of the offender's own records.
- The first version gave the settlement its own 100,000 events, and a block had 150,007. The payouts now share that limit with the block's slashes.
- The same mistake elsewhere: the end of a frozen validator set moved unbondings past the end of a pending slash, and they escaped it. They are now settled before the move.

**Cost:** A further offense of a validator with many delegations takes a block for each 1,000 of them. Until then queries show the stake unslashed.

**Tests:** `TestPendingSlashDelaysNoUnbonding`, `TestFurtherOffensesReadABoundedNumberOfRecords`, `TestEndOfAFrozenSetLetsNoUnbondingEscapeAPendingSlash`.
