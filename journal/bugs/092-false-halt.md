# B92: the cut-off side of a site reports a halt and serves old state

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** Standbys of over a third of the power were cut off from their primaries and signers. Every node on their side said `halted` and served old balances while the chain ran.

**Cause.** Any statement of any node of a validator counted as proof that its key had not moved on.

**Fix.** A statement counts only with a precommit bound of at most the next height. A node states a bound only for 4 s after the start of a read that an
unfenced majority of its signer answered, or for an interval plus 1 s after a commit. The expiry is checked when it signs, so a pause cannot extend it. Once a
block is half an interval late, the node reads by itself. Receivers accept bounds of the second kind only until those of the first can have arrived.
A signed age in the statement would be more exact, but older relays would drop the field and then refuse the signature.

**Tests.** `TestCutOffStandbysConfirmNoHalt` (real processes),
`TestNodesWithoutCurrentRecordConfirmNoHalt`, `TestOwnBoundNeedsRecentReadOfMajority`, `TestSignExpiredBoundAsUnknown`,
`TestOnlyMajorityRenewsRecord`, `TestUnansweredReadDoesNotRenewRecord`.

**Cost.** In a true halt, nodes refuse latest-state queries and transactions unless a third of the power has a ready signer. One read of the signer per late block.
