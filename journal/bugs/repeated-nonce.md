# A paid transfer that was signed again was reported as failed

**Found by.** The model that fixed the other false failures, reading every path to a final status.

**Symptom.** A withdrawal was paid, and then signed again with its nonce. After a change of the record fee, or with another `--fee`, the
bytes differ. They were `failed`, on which the exchange guide signs with the next nonce and pays twice.

**Cause.** `failed` proved only that these bytes never execute. The node did not know which transaction had used the nonce.

**Fix.** The segment index has a second entry for each transaction, of its sender and nonce. `failed` needs the transaction that used the
nonce, which must have failed or be another operation. If it differs only in fee or signature, the status is `superseded`, and
broadcasts give an error instead of code 4. If the node lacks it, the outcome is unknown, whatever `since_height` says. The Go client
returns an `UnknownOutcomeError` with `ErrSuperseded`, so that older callers do not sign again.

**Test.** `TestPaidOperationSignedAgainIsNoFailure`, `TestResultThatLeavesNonceToEqualOperationIsNoFailure`,
`TestFindNoncesBehindIndexOfFormatVersionOne`, `TestNonceUsedInGenesisIsNoFailure` for a launch entry, which another model found,
and `TestCommandsGiveNoFalseOutcome` through the binary. That test,
`TestEqualPaymentsAreDistinctTransactions` and `TestDamageBelowSinceHeightHidesNoOutcome` had expected `failed` without this proof.

**Cost.** Index format version 2, with 16 instead of 8 bytes and one more short hash for each transaction. An index of version 1 is rebuilt
when a search for a nonce first reaches it. A nonce that was used below a node's lowest block needs an archive for a final status.

**Rejected.** `committed`: two equal payments that read the same nonce would both succeed and pay once. Refusing to sign a used
nonce: the first bytes may be pending at that time. Scanning blocks without an index: one request could read a whole archive.
