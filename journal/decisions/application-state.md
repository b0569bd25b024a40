# Application state: flat tables, one hash, checkpoints

## Problem

Each of 260 nodes executes 3,000 transfers a second over up to a million accounts, in 300 MiB, and must restart in
seconds. A key-value store under an authenticated tree writes several nodes to disk per transfer; 260 copies of that
share one disk here.

## Design

The state is five tables of fixed-width records in flat byte slices, with an open-addressing index and a Merkle tree
over record *positions*. Insertion order is deterministic, so the tree needs no keys and no rebalancing. An account
takes 36 bytes, 8 to 16 of index and 6 of tree, none of which the garbage collector scans. A checkpoint is one copy of
the slices, and the application hash is its checksum. The price is that there are no proofs of absence, and queries
return no proofs at all.

Six runs of `go test -bench Block -benchtime 60x ./internal/app` on an otherwise idle virtual machine, in ms:

| Accounts | Execute and hash 3,000 transfers, without signatures | Decode and verify a checkpoint |
|---|---|---|
| 100,000 | 2.3 to 2.5, once 4.3 | 6.8 to 9.3 |
| 1,000,000 | 4.4 to 7.1 | 109 to 169 |

That is a tenth of the signature checks, so no other tree shape was tried.

The 600 allocations a block come from the 200 validator records, which go through `encoding/binary`. Transfers allocate
nothing: results are pointers to one shared value per code.

The load generator sorts its genesis accounts by address. In index order, Zipf's busy accounts would share leaves, and
the hash would look cheaper than on a real chain.

## Checkpoints

The first plan gave each node its own checkpoint heights, so that 260 nodes would not write at once. But then no two
peers serve the same snapshot. Now every node copies the state at the same heights, and only the sync waits a random
0 to 20 blocks. Before it, the application asks the block store to sync, so a checkpoint is never ahead of the blocks.

At first that copy was on the heap. With a million accounts it is 36 MB, and the garbage collector's target grows by
twice that: the largest of 8 nodes peaked at 300 and 287 MiB in two runs at 3,000 transfers a second. Writing straight
to an unsynced file leaves the copy in the page cache. Together with loading a checkpoint's accounts in place, the same
scenario peaked at 237 MiB (one run).

## Staking decisions

- **Amounts, not shares.** Downtime burns nothing and a tombstoned key is slashed once, so a slash can rewrite that
  validator's delegations directly. Rewards then need one 128-bit accumulator per validator and no history of periods.
- **Rewards do not compound.** That would change every validator's power, and so the validator set, in every block.
- **A failed transaction uses up its nonce** if it is authentic, though it moves no funds. Leaving the state untouched
  looked cleaner, but then anybody could replay a failed transfer after the account is funded again.
- **A failure under a staking rule pays its fee.** At first every failure was free, so a sender could fill blocks with
  transactions that pass the mempool and then fail, such as the same undelegation many times. The alternative was to admit
  a staking transaction only at the sender's next nonce. That forbids queueing a transfer and a delegation, and many
  accounts that register the same key would still fail for free. Invalid transactions still move nothing.
- **No proof of possession for a consensus key.** Votes are not aggregated, so registering a foreign key forges nothing.
  It costs the registrant locked stake, and the key's holder a new key. A proof would be a signature by a consensus key
  outside the protection record, which the signer refuses everywhere else. The manual says how to notice and respond.
- **An absent validator's share returns to the reserve.** Dividing it among those present would pay a proposer for
  leaving precommits out.
