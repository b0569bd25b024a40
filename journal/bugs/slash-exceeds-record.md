# The slash of millions of records could not be stored

**Found by:** the model that fixed the paging of block results, by reading; it was not run at full size.

**Symptom:** By the sizes, the slash of about 7.2 million unbondings has over 1 GiB of results, which no node can store,
so the chain stops at that block. One account can create them in four days at the minimum fee. Results over 32 MiB could
not be repaired from peers either.

**Cause:** A slash rewrote all records of the offender in one block, with events for each.

**Fix:** Under rules version 3 a block slashes at most 50,000 records, and the state keeps a cursor. An undelegation
that the cursor has not reached is slashed as it leaves, and such an unbonding is not paid out. Payouts are bounded too.

A limit on the records of one validator was rejected: several offenders fit one block, and anybody could fill an honest
validator's quota.

A model that wrote none of the code found that an export then dropped the rest of a pending slash. It now completes it
(`TestExportCompletesAPendingSlash`).

**Test:** `TestLargeSlashHasBoundedResultsAndMissesNoStake`.

**Cost:** A slash of a million records takes 20 blocks, and can delay payouts by as many.
