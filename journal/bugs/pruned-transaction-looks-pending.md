# A transaction in a pruned block was reported as pending

**Found by.** A model that wrote none of the code, testing clients of an external application.

**How it showed.** `tx broadcast --no-wait` said that a long committed transaction was in the mempool.

**Cause.** The client took any error that contains `tx already exists in cache` for a pending duplicate, also one that goes on to say that it was committed.

**Fix.** Only the bare text means pending. Any other is an `UnknownOutcomeError` with the node's reason, since the result is pruned.

**Test.** `TestBroadcastOfPrunedTransactionIsNotPending`.

**Cost.** None.
