# An expired lease halted the chain

Found by a model that wrote none of the code, testing stock CometBFT keys. A generated key that joined with over a third
halted the chain with no fault. So did a second failure while a key's lease had expired.

**Cause.** Only a precommit renewed a lease, and a claim cannot prevote.

**Fix.** A commit in which the key is no validator renews a lease that covers it, and counts towards no claim (`lease.pml`,
`ABSENT_BEFORE_JOIN`).

**Tests.** `signer/lease` `TestLeaseLastsUntilTheKeyJoinsTheValidators`.

**Still open.** A lease that has expired, also because the RPC skipped heights while its node synced, needs `signer resume
--height` in a halt. Another copy may then precommit the block at that height, while this one may need nil to end the round.
A silent holder looks like a lost one, so only giving up automatic claims would make the grant safe. Granting it beside a
reference RPC would trade a stall for a double vote.

A model that checked the fix found that a new node's block sync still ended the first lease. That lease now begins only once
an RPC has caught up (`TestMockChain`, `FirstLeaseBeginsAfterSync`).
