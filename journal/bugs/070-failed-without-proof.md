# `failed` was given without proof

**Found by.** A model that wrote none of the code, testing relaunches, upgrades and the exchange guide.

**Symptom.** A paid withdrawal was `failed` after a relaunch, or when its file was empty. A set-owner was `failed` before rules version 2,
and then committed.

**Cause.** Codes 1 to 3 counted as final, but say only that this chain, under its current rules, does not take these bytes. Reading every
path to a final status showed three more cases. CheckTx tests the nonce before the signature, so an altered copy of a committed transfer
looked replaced. Under rules version 1, a sender without an account fails in a block and keeps its nonce. The Go client read an external
application's codes as its own.

**Fix.** `failed` needs a valid signature for this chain and a used nonce. Another chain's transaction is `unknown`. Damaged bytes get
`ErrInvalidTransaction` and no status.

**Test.** `TestDamagedCopyOfCommittedTransactionHasNoStatus`, `TestTransactionOfAnotherChainIsUnknown`,
`TestResultThatLeavesNonceUnusedIsNoFailure`, and `TestCommandsGiveNoFalseOutcome` through the binary. Four older tests took malformed bytes
for a final failure; they now use an overdraft or expect the error.

**Cost.** One signature check for each `tx_status` with `tx`. `tx_search` and subscriptions omit results with codes 1 to 3.

The two reproductions with a relaunch needed `signer confirm-launch`.
