# An external application executed the same bytes twice

**Found by.** A model that wrote none of the code, testing restarts and pauses with kvstore.

**Symptom.** A repeated broadcast, a paused node or a stale backup committed a transaction again, and turned `failed` into `committed`.

**Cause.** The only filter was the last 65,536 commits, in memory.

**Fix.** The accepting node searches its stored blocks. Each batch between nodes then states up to which height its transactions are
uncommitted, and the receiver takes it only if its filter covers the later blocks. After a restart or a snapshot, pending transactions wait
until the node has read the blocks in between.

**Test.** `TestCommitFromBeforeTheStartIsNotAcceptedAgain`, `TestLaggingPeerCannotRepeatACommit`,
`TestPendingTransactionsWaitForSkippedBlocks`, and `TestExternalApplicationExecutesRepeatedBytesOnce` through the binary.

**Cost.** One index read per 16 MiB of retained blocks for each submitted transaction, and no submissions during a backfill. A node cannot
know bytes from below its lowest block, since an ABCI snapshot has no list of transactions.

**Rejected.** Searching the store at each proposer, which sees every transaction of the chain.
