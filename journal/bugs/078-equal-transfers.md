# Two equal transfers both succeeded and paid once

**Found by.** A model that wrote none of the code, testing the client commands.

**Symptom.** `tx transfer --no-wait`, then the same command within one block: both reported success.

**Cause.** Both read the same nonce, and signing is deterministic, so they were one transaction.

**Fix.** When a command or `Client.Send` chooses the nonce, the signature is randomized. The second payment is then another transaction, and
fails. An explicit `--nonce` and `Key.Sign` stay deterministic, so lost bytes can be signed again.

**Test.** `TestEqualPaymentsAreDistinctTransactions`, `TestCommandsGiveNoFalseOutcome`.

**Rejected.** Failing on "already exists". Two commands at two nodes never see that answer.
