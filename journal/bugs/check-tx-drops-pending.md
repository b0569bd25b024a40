# `check_tx` made a node drop a pending transaction

**Found by.** A model that wrote none of the code, testing an external application with nonces.

**Symptom.** A valid, accepted transaction was `dropped` while a client called `check_tx` with its bytes.

**Cause.** The call reached the application between Commit and the recheck, and used up the nonce in the check state.

**Fix.** It waits for the recheck, as a submission does.

**Test.** `TestCheckOfPendingTransactionDoesNotDropIt`, and `TestCheckTxDropsNoAcceptedTransaction` through the binary.
