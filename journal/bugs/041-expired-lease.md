# An expired lease halted the chain

Found by a model that wrote none of the code, testing stock CometBFT keys. A generated key that joined with over a third
halted the chain with no fault. So did a second failure while a key's lease had expired.

**Cause.** Only a precommit renewed a lease, and a claim cannot prevote.

**Fix.** A commit in which the key is no validator renews a lease that covers it, and counts towards no claim (`lease.pml`,
`ABSENT_BEFORE_JOIN`).

**Tests.** `signer/lease` `TestLeaseLastsUntilTheKeyJoinsTheValidators`.

A model that checked the fix found that a new node's block sync still ended the first lease. That lease now begins only once
an RPC has caught up (`TestMockChain`, `FirstLeaseBeginsAfterSync`).

A lease that has expired still [needs `signer resume --height`](../limits/stock-expired-lease.md) in a halt.
