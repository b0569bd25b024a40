# A node without a block's record executed its bytes again, or dropped accepted transactions

**Found by.** The model that fixed the replay of pruned bytes, and models that wrote none of the code, testing snapshots and restores.

**Symptom.** With an external application, a committed transaction was resent to a node that had restored a snapshot or lost its `data/`,
and executed twice. Transactions that such a node had accepted stayed `dropped`, unless a proposer's filter covered the skipped blocks.

**Cause.** The database of hashes did not know which blocks it lacked, and nothing filled them in. A submission took unknown for
uncommitted, and a pending transaction could never be cleared.

**Fix.** Each write stores its range of heights, and the hashes of each block. At a start the ranges are joined, so a lost journal or a
restored backup shows as a gap. A repair discards all ranges, since it may drop any hash. The node copies each gap from its own blocks or
its peers, and refuses submissions until none is left. A pending transaction needs only the blocks since its last check. Pruning does not
wait for a gap. For blocks that no node knows, the operator sets `mempool.replay_check_height`.

**Test.** `TestExternalApplicationExecutesBytesOnceAfterASnapshot` and `TestAcceptedTransactionsExecuteOnceAfterASnapshot` through the binary,
and `internal/mempool/hash_transfer_test.go`. `TestUnobtainableBlocksRefuseSubmissionsUntilExcluded` replaces a test which asserted that
an old gap ends the refusals.

**Cost.** An estimated 20 more bytes of disk for each transaction. A new node downloads 16 for each of the chain's before it accepts any.
A chain whose nodes all pruned under an earlier release needs the setting. The transaction channel has two new messages, which
2c8fdea ignores.

**Rejected.** Voters that refuse a repeating block: validity would depend on each node's records, so a third with other records could halt
the chain, and an application may repeat bytes in `PrepareProposal`. Asking peers at each submission: the record would vanish as nodes are
replaced. Verifying the copy: the headers are pruned with the blocks, and a commitment in the state could cover no block before the upgrade.
So the node asks validators first, which could as well repeat bytes in their own blocks.
